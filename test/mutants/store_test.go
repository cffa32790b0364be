package mutants

var storeFaults = catcher{"internal/core/storage/segments", "TestFaults"}

var churn = catcher{"internal/core/storage/segments", "TestChurnAndCompactionKeepEveryKeyAndCountEveryByte"}

// storeMutants are in the files that hold the replicas' keys, which P1 and P6 rest on.
var storeMutants = []mutant{
	{
		"store: name a segment before its bytes are synced",
		[]edit{{"storage/segments/unsynced.go", "err := f.SyncData()", "var err error"}},
		storeFaults,
	},
	{
		"store: switch manifests before the new segments' names are synced",
		[]edit{{"storage/segments/manifest.go", "{func() error { return durable.SyncFolder(files, s.store.dir) }}", "{}"}},
		storeFaults,
	},
	{
		"store: switch to a manifest whose bytes are not synced",
		[]edit{{"storage/durable/durable.go", "errors.Join(err, file.Sync(), file.Close())", "errors.Join(err, file.Close())"}},
		storeFaults,
	},
	{
		"store: delete segments before the switch of manifests is synced",
		[]edit{{"storage/durable/durable.go", "return SyncFolder(fs, filepath.Dir(paths[0]))", "return nil"}},
		storeFaults,
	},
	{
		"store: build on a manifest that a dead process never synced",
		[]edit{{"storage/segments/store.go", "if err := durable.SyncFolder(c.FS, c.Dir); err != nil {", "if _ = durable.SyncFolder; false {\n\t\tvar err error"}},
		storeFaults,
	},
	{
		"store: erase a space without a sync",
		[]edit{{"storage/segments/manifest.go", "return durable.SyncFolder(files, s.store.dir)", "return nil"}},
		catcher{"internal/core/storage/segments", "TestAnErasedSpaceStaysErasedAfterAPowerLoss"},
	},
	{
		"store: remove a draft's segments though the disk may have its manifest",
		[]edit{{"storage/segments/space.go", "d.created = nil\n\tif err := s.switchManifest(d.next); err != nil {\n\t\treturn err", "if err := s.switchManifest(d.next); err != nil {\n\t\treturn errors.Join(err, d.discard())"}},
		storeFaults,
	},
	{
		"store: leave a compaction's segments on a full disk",
		[]edit{{"storage/segments/space.go", "stageManifest(d); err != nil {\n\t\treturn errors.Join(err, d.discard())", "stageManifest(d); err != nil {\n\t\treturn err"}},
		storeFaults,
	},
	{
		"store: ignore a short write to a segment",
		[]edit{{"storage/segments/stream.go", "_, err := file.Write(stride)", "_, _ = file.Write(stride)\n\tvar err error"}},
		storeFaults,
	},
	{
		"store: forget a segment that cannot be opened",
		[]edit{{"storage/segments/manifest.go", "seg.file = unopened{s.store.fs, s.segmentPath(number)}", "seg.file = nil"}},
		storeFaults,
	},
	{
		"store: answer from a segment without its checksum",
		[]edit{{"storage/segments/segment.go", "if !at.holds(buffer) {", "if false {"}},
		storeFaults,
	},
	{
		"store: believe a manifest without its checksum",
		[]edit{{"storage/segments/manifest.go", "!= binary.LittleEndian.Uint32(b[end:])) {", "!= binary.LittleEndian.Uint32(b[end:]) && false) {"}},
		catcher{"internal/core/storage/segments", "TestDamageToAnyByteOfAManifestIsNoticed"},
	},
	{
		"store: compact a damaged value away",
		[]edit{{"storage/segments/compact.go", "if !st.readable(err) {", "if _ = err; false {"}},
		storeFaults,
	},
	{
		"store: close a deleted segment under a view",
		[]edit{{"storage/segments/space.go", "return v.readers.Load() == 0 }", "return true }"}},
		storeFaults,
	},
	oneEdit("store: copy a stretch of a block past a key that has changed",
		"storage/segments/block.go", "suffix[0] < bound[matched]", "suffix[0] <= bound[matched]", churn),
	oneEdit("store: copy a stretch of a block past a value that is to move",
		"storage/segments/draft.go", "keys.copyFollowing(&d.pending, moves)", "_ = moves\nkeys.copyFollowing(&d.pending, nil)", churn),
	oneEdit("store: have a sweep pass over values that are to move",
		"storage/segments/sieve.go", "segment |= int(p[1]) << 7", "", churn),
	oneEdit("store: have a leader's clients wait while it reads their old records",
		"raft/replica/propose.go", "pl.noteProposed(l.proposals)", "",
		catcher{"internal/core/shard", "TestALeaderReadsWhatAWriteReplacesBeforeThatIsCommitted"}),
	oneEdit("store: leave an overwritten value in the hot table",
		"storage/cached.go", "s.refresh(some)", "s.refresh(some[:0])", staleValues),
	oneEdit("store: leave a dropped range in the hot table", "storage/cached.go", "\t\ts.endEras(r)", "\t\t_ = r", staleValues),
	oneEdit("store: leave what was rewound in the hot table", "storage/damage.go", "\ts.forgetCached()\n", "", staleValues),
	oneEdit("store: leave what was replaced in the hot table",
		"storage/save.go", "\t}\n\ts.forgetCached()\n}", "\t}\n}", staleValues),
	oneEdit("store: let two spaces of one ID share an era",
		"storage/cached.go", "era.Store(s.store.lastEra.Add(1))", "era.Store(1)", staleValues),
	oneEdit("store: let a slow read add an overwritten value",
		"storage/cached.go", " && s.open().lastCommitted(key) <= since.last()", "", overtakenRead),
	oneEdit("store: let a slow read add a value across a checkpoint",
		"storage/cached.go", "now.count() == since.count() && ", "", overtakenRead),
	oneEdit("store: let a slow read add a dropped value",
		"storage/cached.go", "s.revise(len(c.dropped) == 0)", "s.revise(true)",
		catcher{"internal/core/storage", "TestAReadOfASavedKeyThatADropOvertakesBringsNothingBack"}),
	oneEdit("store: show a scan a value from after its moment",
		"storage/cached.go", "if to == nil || !s.unchanged(key, at) {", "if to == nil {",
		catcher{"internal/core/storage", "TestAScanShowsNoValueThatWasCachedSinceItBegan"}),
	oneEdit("store: stage a value that a memtable has overwritten",
		"storage/prefetch.go", "if !decided && from.Latest()", "if (decided || !decided) && from.Latest()", overtakenPrefetch),
	oneEdit("store: stage a value that a checkpoint has overwritten",
		"storage/prefetch.go", " && from.Latest()", "", overtakenPrefetch),
	oneEdit("store: prefetch a value without checking it", "storage/segments/prefetch.go", " && w.at.holds(value)", "",
		catcher{"internal/core/storage", "TestAPrefetchLeavesDamageForTheReadToMeet"}),
	oneEdit("store: let the hot table hide damage for good",
		"storage/cached.go", "s.checks.Store(checksAtATime)", "_ = checksAtATime",
		catcher{"internal/core/storage", "TestMemoryDoesNotHideDamageFromItsChecks"}),
	oneEdit("store: let the hot table hide a value that is known to be damaged",
		"storage/segments/damage.go", "if s.damage.values[string(key)] == nil {", "if false {",
		catcher{"internal/core/storage", "TestMemoryDoesNotHideFurtherDamageFromItsChecks"}),
}

var (
	staleValues       = catcher{"internal/core/storage", "TestNoChangeLeavesAnOldValueInMemory"}
	overtakenRead     = catcher{"internal/core/storage", "TestAReadThatIsOvertakenBringsNothingBack"}
	overtakenPrefetch = catcher{"internal/core/storage", "TestAPrefetchThatIsOvertakenBringsNothingBack"}
)

func init() { mutants = append(mutants, storeMutants...) }
