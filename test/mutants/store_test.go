package mutants

var storeFaults = catcher{"internal/core/storage/segments", "TestFaults"}

// storeMutants are in the files that hold the replicas' keys, which P1 and P6 rest on.
var storeMutants = []mutant{
	{
		"store: name a segment before its bytes are synced",
		[]edit{{"storage/segments/stream.go", "err = file.SyncData()", "_ = file"}},
		storeFaults,
	},
	{
		"store: switch manifests before the new segments' names are synced",
		[]edit{{"storage/segments/manifest.go", "if err := durable.SyncFolder(s.store.fs, s.store.dir); err != nil {", "if err := error(nil); err != nil {"}},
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
		[]edit{{"storage/segments/space.go", "stageManifest(d.next); err != nil {\n\t\treturn errors.Join(err, d.discard())", "stageManifest(d.next); err != nil {\n\t\treturn err"}},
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
	{
		"store: let a snapshot share an era with the keys that it replaces",
		[]edit{{"storage/segments/cachedvalues.go", "uint64(v.space.forgettings.Load())<<32 | uint64(v.eras[sectionSlot(key)])",
			"max(uint64(v.space.forgettings.Load())<<32, uint64(v.eras[sectionSlot(key)]))"}},
		cachedValues,
	},
	{
		"store: leave an overwritten value in the cache",
		[]edit{{"storage/segments/cachedvalues.go", "if pairs != nil {", "if false {"}},
		cachedValues,
	},
	{
		"store: leave a dropped range in the cache",
		[]edit{{"storage/segments/save.go", "c.next.beginEra(dropped)", "_ = dropped"}},
		cachedValues,
	},
	{
		"store: let an old version add to the cache",
		[]edit{{"storage/valuecache/valuecache.go", "if current.Load() {", "if true {"}},
		cachedValues,
	},
	{
		"store: prefetch a value without checking it",
		[]edit{{"storage/segments/prefetch.go", " && w.at.holds(value)", ""}},
		catcher{"internal/core/storage/segments", "TestAPrefetchLeavesDamageForTheReadToMeet"},
	},
	{
		"store: let the cache hide damage for good",
		[]edit{{"storage/segments/cachedvalues.go", "st.checks.Store(checksAtATime)", "_ = checksAtATime"}},
		catcher{"internal/core/storage/segments", "TestTheCacheDoesNotHideDamageFromItsChecks"},
	},
}

var cachedValues = catcher{"internal/core/storage/segments", "TestNoChangeLeavesAnOldValueInTheCache"}

func init() { mutants = append(mutants, storeMutants...) }
