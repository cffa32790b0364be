package replica

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

func (n *node) mount() vfs.FS {
	return n.sized(n.disk.Faulty(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && n.unreadable != nil && n.unreadable(op.Path) {
			return syscall.EIO
		}
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
			return n.logSyncError
		}
		return nil
	}))
}

// spoil flips a bit wherever the files of a folder hold a text, and reports whether any does.
func (n *node) spoil(dir, text string) (found bool) {
	names, _ := n.disk.List("/data/" + dir)
	for _, name := range names {
		_ = n.disk.Spoil("/data/"+dir+"/"+name, func(data []byte) { // a failure finds nothing
			for i := range data {
				// A value begins with its number, and 12 must not be found in 112.
				if bytes.HasPrefix(data[i:], []byte(text)) && (i == 0 || data[i-1] < '0' || data[i-1] > '9') {
					data[i+len(text)-1] ^= 0x40
					found = true
				}
			}
		})
	}
	return found
}

// valuesAmong is a list's Config.Rebuild: its values are its proposals.
func valuesAmong(_ GroupID, _ storage.Reader, damage []*engine.Damage, proposals iter.Seq[[]byte]) [][]byte {
	values := make([][]byte, len(damage))
	for proposal := range proposals {
		for i, d := range damage {
			if engine.ChecksumOf(proposal) == d.Checksum {
				values[i] = proposal
			}
		}
	}
	return values
}

// checkpoint has every replica save all that it has applied.
func (c *cluster) checkpoint() {
	c.settle()
	for _, n := range c.nodes {
		for _, g := range n.host.sorted {
			n.m.Post(func() { n.host.save(g) })
		}
	}
	c.Run(time.Second)
}

// large returns the places of a group's values that are too large to lie in the index.
func (c *cluster) large(id GroupID) (places []int) {
	for place, value := range c.history[id] {
		if len(value) > 100 {
			places = append(places, place)
		}
	}
	return places
}

func (c *cluster) spoilValue(n *node, dir string, id GroupID, place int) {
	c.t.Helper()
	if !n.spoil(dir, c.history[id][place]) {
		c.t.Fatalf("%s has no value %d in %s", n.name, place, dir)
	}
}

// mended waits until every replica can read all its values, and checks them.
func (c *cluster) mended() {
	c.t.Helper()
	c.await("all damage to be repaired", time.Minute, func() bool {
		c.Run(100 * time.Millisecond)
		return !slices.ContainsFunc(c.nodes, func(n *node) bool {
			return n.host == nil || slices.ContainsFunc(n.host.sorted, func(g *Group) bool {
				_, err := n.lists[g.id].read()
				return err != nil || len(g.keys.Damage()) > 0
			})
		})
	})
	c.settle()
}

// stored returns a cluster whose values are in the store, and no longer in the log.
func stored(t *testing.T, groups int) *cluster {
	c := running(t, 3, groups)
	c.write(200)
	c.checkpoint()
	return c
}

func TestThreeReplicasThatAreDamagedInDifferentValuesMendEachOther(t *testing.T) {
	for _, restart := range []bool{false, true} {
		c := stored(t, 1)
		for i, n := range c.nodes {
			c.spoilValue(n, folder.Store, 0, c.large(0)[i])
		}
		if restart { // each then fails to load, so there is no leader
			c.powerCycle(func() {})
		}
		c.mended()
		c.write(1)
	}
}

func TestAReplicaThatCannotApplyHoldsOnlyItsOwnGroup(t *testing.T) {
	c := stored(t, 2)
	c.rereads = true
	for _, n := range c.nodes {
		n.unreadable = func(path string) bool { return strings.Contains(path, "/1-") }
	}
	c.await("every replica to be held", time.Minute, func() bool {
		if l := c.leader(1); l != nil {
			_ = l.propose()
		}
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.lists[1].group.holder.held == nil })
	})
	both := c.placements
	c.placements = both[:1]
	c.write(300) // for which the log is cut back several times
	c.placements = both
	for _, n := range c.nodes {
		n.unreadable = nil
	}
	c.mended()
	c.powerCycle(func() {})
	c.mended()
}

func TestAnIndexThatIsDamagedOnEveryNodeCostsNothing(t *testing.T) {
	for name, spoiled := range map[string]func(group int, path string) bool{
		"a manifest":     func(group int, path string) bool { return strings.HasSuffix(path, fmt.Sprint("MANIFEST-", group)) },
		"both manifests": func(group int, path string) bool { return strings.Contains(path, fmt.Sprint("MANIFEST-", group)) },
		"every segment":  func(group int, path string) bool { return strings.Contains(path, fmt.Sprintf("/%d-", group)) },
		"all but mirrors": func(g int, p string) bool {
			return strings.Contains(p, fmt.Sprintf("/%d-", g)) && strings.HasSuffix(p, ".seg")
		},
		"one manifest each": func(_ int, path string) bool {
			return strings.HasSuffix(path, ".mirror") && strings.Contains(path, "MANIFEST")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := stored(t, 3)
			c.powerCycle(func() {
				for group, n := range c.nodes {
					for _, path := range n.files(t, folder.Store, "") {
						if spoiled(group, path) {
							clear(n.file(t, path))
						}
					}
				}
			})
			c.mended()
			c.write(1)
		})
	}
}

func TestThreeLogsThatAreDamagedInDifferentEntriesMendEachOther(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, seed, 3, 1)
		c.start(c.nodes...)
		c.checkpoint()
		for len(c.large(0)) < 5 {
			c.write(1)
		}
		c.settle()
		c.powerCycle(func() {
			for i, n := range c.nodes {
				c.spoilValue(n, folder.Log, 0, c.large(0)[(i+int(seed))%3])
			}
		})
		c.mended()
		c.powerCycle(func() {}) // the damage is still on the disks
		c.mended()
	}
}

// b alone is left with the last entry. It lies beyond a gap, whose entry the others have only in their stores.
func TestEntriesBeyondAGapThatCannotBeFilledAreNotLost(t *testing.T) {
	c := running(t, 3, 1)
	a, b, behind := c.node("a"), c.node("b"), c.node("c")
	c.checkpoint()
	for c.write(1); len(c.history[0][len(c.history[0])-1]) < 100; {
		c.write(1)
	}
	gap := len(c.history[0]) - 1
	c.write(1)
	c.settle()
	for _, n := range []*node{a, behind} {
		g := n.lists[0].group
		n.m.Post(func() { n.host.save(g) })
		c.Run(time.Second)
		g.log.restartAt(&replicapb.Applied{Index: g.log.last().index, Term: g.log.last().term, Membership: g.applied.Membership, Lineage: g.applied.Lineage})
	}
	c.write(1)
	c.settle()
	old := a.copyOfDisk()
	c.isolate(behind)
	c.write(1)
	c.powerCycle(func() {
		a.disk = old
		c.spoilValue(b, folder.Log, 0, gap)
	})
	c.mended()
}

// The log has entries 2 and 3 of term 1, then loses the record by which term 2 replaced the third, and has the fourth.
func TestAGapIsNotClosedWithAnEntryThatWasReplacedInIt(t *testing.T) {
	fs := memfs.New()
	s, _ := openTestLog(t, fs)
	write := func(term, index, termBefore uint64) wal.Location {
		return s.WriteEntry(1, entryAt(term, index), termBefore)
	}
	for index := range uint64(3) {
		write(1, index+1, min(index, 1))
	}
	lost := write(2, 3, 1)
	write(2, 4, 2)
	l := newRaftLog(1, s)
	l.head.Term, l.head.Commit = 2, 4
	l.saveHead()
	syncTestLog(t, s)
	data, _ := fs.UnsafeGetFileDataBuffer(s.Path(lost.Segment))
	data[lost.Offset] ^= 1

	_, logs := openTestLog(t, fs)
	l = logs[1]
	if l.alignWith(&replicapb.Applied{}); l.last() != (position{1, 3}) || l.head.Commit >= 3 || !l.hasGap() {
		t.Fatalf("the log ends at %v, is committed to %d, and has a gap: %v", l.last(), l.head.Commit, l.hasGap())
	}
}

// Entry 2 is damaged. Entries 3 and 4 of term 1 were replaced by term 2, whose third is damaged too. The checkpoint is of entry 6.
func TestALogKeepsTheEntriesBetweenAGapAndItsCheckpoint(t *testing.T) {
	fs := memfs.New()
	s, _ := openTestLog(t, fs)
	write := func(term, index, termBefore uint64) wal.Location {
		return s.WriteEntry(1, entryAt(term, index), termBefore)
	}
	write(1, 1, 0)
	lost := []wal.Location{write(1, 2, 1)}
	replaced := write(1, 3, 1)
	write(1, 4, 1)
	lost = append(lost, write(2, 3, 1))
	write(2, 4, 2)
	lost = append(lost, s.WriteEntry(2, entryAt(1, 1), 0)) // another group's
	write(2, 5, 2)
	write(2, 6, 2)
	write(2, 7, 2)
	l := newRaftLog(1, s)
	l.head.Term, l.head.Commit = 2, 7
	l.saveHead()
	syncTestLog(t, s)
	for _, at := range lost {
		data, _ := fs.UnsafeGetFileDataBuffer(s.Path(at.Segment))
		data[at.Offset] ^= 1
	}

	for start := range 2 {
		s, logs := openTestLog(t, fs)
		l := logs[1]
		l.alignWith(&replicapb.Applied{Term: 2, Index: 6})
		entries, err := l.Entries(4, 8, 1<<20)
		if len(entries) != 4 || slices.ContainsFunc(entries, func(e *raftpb.Entry) bool { return e.GetTerm() != 2 }) || !l.holds(position{2, 3}) {
			t.Fatalf("start %d: a follower that has entry 3 would be sent %v, %v", start, entries, err)
		}
		var kept []wal.Slot
		for _, found := range l.keptEntries(replicapb.Kept_REPLACED) {
			for _, f := range found {
				kept = append(kept, f.Slots...)
			}
		}
		if !slices.Contains(kept, wal.Slot{Term: 1, At: replaced}) {
			t.Errorf("start %d: a search would not find the entries before the gap", start)
		}
		syncTestLog(t, s)
	}
}

func entryAt(term, index uint64) *raftpb.Entry { return &raftpb.Entry{Term: &term, Index: &index} }

// skim returns what a replica can read, with "" for a value that is damaged.
func (l *list) skim() (values []string, err error) {
	id := l.group.id
	err = storage.ScanPastDamage(l.group.keys, id.Prefix(), id.prefixEnd(), func(_, value []byte, _ *engine.Damage) bool {
		values = append(values, string(value))
		return true
	})
	return values, err
}

func valuesOf(t *testing.T, l *list) []string {
	values, err := l.skim()
	if err != nil {
		t.Fatal(err)
	}
	return values
}

// c is behind, and has the only sound copy of one value. Its leader has lost that and another, which c never had.
func TestASnapshotCarriesDamageAndTakesNothingSoundAway(t *testing.T) {
	c := stored(t, 1)
	a, b, behind := c.node("a"), c.node("b"), c.node("c")
	c.tolerant = true
	had := len(c.history[0])
	c.isolate(behind)
	c.write(300)
	large := c.large(0)
	kept, lost := large[0], large[slices.IndexFunc(large, func(place int) bool { return place > had })]
	for _, n := range []*node{a, b} {
		c.spoilValue(n, folder.Store, 0, kept)
		c.spoilValue(n, folder.Store, 0, lost)
	}
	behind.host.m.Handle(machine.TopicRepair, func(machine.Sender, []byte) {}) // so that only the snapshot can save it
	c.heal()
	c.await("the snapshot", 2*time.Minute, func() bool { return behind.lists[0].length == len(c.history[0]) })
	want := slices.Clone(c.history[0])
	if want[lost] = ""; !slices.Equal(valuesOf(t, behind.lists[0]), want) {
		t.Fatal("the snapshot cost more than the one value that nobody has")
	}

	c.kill(behind)
	c.start(behind)
	c.await("the start to find the damage again", 5*time.Second, func() bool { return len(behind.lists[0].group.keys.Damage()) == 1 })
	c.write(100)
	c.Run(time.Minute)
	for _, n := range c.nodes {
		if got := valuesOf(t, n.lists[0]); !n.host.Ready() || !slices.Equal(got[:len(want)], want) {
			t.Fatalf("one value that nobody has cost %s more than itself\n%s", n.name, c)
		}
	}
}

// The last value is acknowledged, and lies only in the logs. To apply it again takes a value that no disk will read.
func TestAWriteThatWasEverAppliedIsNeverMadeVoid(t *testing.T) {
	c := stored(t, 1)
	c.write(1)
	c.settle()
	for _, n := range c.nodes {
		n.lists[0].needs = n.lists[0].key(c.large(0)[0])
		c.spoilValue(n, folder.Store, 0, c.large(0)[0])
		n.m.Post(func() { n.lists[0].group.holder.hold(&engine.Damage{Key: []byte("gone")}) }) // which has it apply its log again
	}
	c.tolerant = true
	c.Run(30 * time.Second)
	for _, n := range c.nodes {
		if g := n.lists[0].group; g.holder.held == nil || g.holder.failedOn.index == 0 || len(g.log.voids) > 0 {
			t.Fatalf("%s is held for %v, on %v, and has the voids %v", n.name, g.holder.held, g.holder.failedOn, g.log.voids)
		}
	}
}

func TestAnErasedReplicaKeepsItsValuesUntilItIsReplaced(t *testing.T) {
	c := stored(t, 1)
	last := c.node("c")
	c.isolate(last)
	for _, n := range c.nodes[:2] {
		c.spoilValue(n, folder.Store, 0, c.large(0)[0])
	}
	last.m.Post(func() { last.lists[0].group.eraser.erase("the test says so") })
	c.Run(time.Second)
	c.kill(last)
	c.start(last)
	c.heal()
	c.mended()
}

// The value is in no checkpoint of c's, and the others have trimmed its entry. So only the log that c gives up has it.
func TestAnErasedReplicaKeepsItsEntriesUntilItIsReplaced(t *testing.T) {
	for _, restart := range []bool{false, true} {
		c := stored(t, 1)
		last := c.node("c")
		for c.write(1); len(c.history[0][len(c.history[0])-1]) < 100; {
			c.write(1)
		}
		c.settle()
		c.isolate(last)
		place := len(c.history[0]) - 1
		last.m.Post(func() { last.lists[0].group.eraser.erase("the test says so") })
		c.write(300)
		c.turnOverLog(last)
		for _, n := range c.nodes[:2] {
			c.spoilValue(n, folder.Store, 0, place)
			n.spoil(folder.Log, c.history[0][place])
		}
		if restart {
			c.kill(last)
			c.start(last)
		}
		c.heal()
		c.mended()
	}
}

// turnOverLog fills a node's log, as its other groups would, until its present segments have been retired and could have been used again.
func (c *cluster) turnOverLog(n *node) {
	h := n.host
	beyond := h.logs.Written().Segment + 2*wal.KeptSegments
	c.await("the log to turn over", time.Minute, func() bool {
		n.m.Post(func() {
			for range 10 {
				h.sorted[0].log.saveHeadWith(h.sorted[0].applied)
			}
			h.syncer.request()
			h.turnSoon()
		})
		c.Run(10 * time.Millisecond)
		return h.logs.FirstSegment() > beyond
	})
}

func TestAValueThatIsDamagedInEveryStoreComesFromTheLog(t *testing.T) {
	c := stored(t, 1)
	for _, n := range c.nodes {
		c.spoilValue(n, folder.Store, 0, slices.Max(c.large(0)))
	}
	c.mended()
}

// A power loss can leave a segment in place whose entries have all been trimmed.
func TestAValueComesFromAnEntryThatIsTrimmedAndStillOnTheDisk(t *testing.T) {
	c := stored(t, 1)
	for _, n := range c.nodes {
		g := n.lists[0].group
		n.m.Post(func() { g.log.truncateThrough(n.host.logs.Written().Segment) })
		c.spoilValue(n, folder.Store, 0, slices.Max(c.large(0)))
	}
	c.mended()
}

// The others are slow to say that they lack the value, and meanwhile there are writes enough to trim the log several times.
func TestALogIsKeptUntilItHasBeenSearched(t *testing.T) {
	c := stored(t, 1)
	a, place := c.node("a"), slices.Max(c.large(0))
	c.spoilValue(a, folder.Store, 0, place)
	for _, n := range c.nodes[1:] {
		n.host.m.Handle(machine.TopicRepair, func(machine.Sender, []byte) {})
	}
	read := func() bool { _, err := a.lists[0].group.keys.Get(a.lists[0].key(place)); return err == nil }
	if read() {
		t.Fatal("the value is not damaged")
	}
	c.write(60)
	c.await("the value", 10*time.Second, read)
}

// No replica has a state to send. The only one that was sound is erased, and has been sent the log from its first entry.
func TestAnErasedReplicaThatNobodyCanSendASnapshotAppliesTheWholeLog(t *testing.T) {
	c := running(t, 3, 1)
	c.checkpoint()
	last := c.node("c")
	c.isolate(last)
	last.m.Post(func() { last.lists[0].group.eraser.erase("the test says so") })
	c.Run(time.Second)
	c.powerCycle(func() {
		for _, n := range c.nodes[:2] {
			for _, path := range n.files(t, folder.Store, "") {
				clear(n.file(t, path))
			}
		}
	})
	c.heal()
	c.mended()
	c.write(1)
	c.powerCycle(func() {})
	c.mended()
}

// One node has the last entry of a term, and the others have the first of the next. No log has both.
func TestAGapIsFilledAcrossAChangeOfTerm(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.memory = 1 << 20 // so that no checkpoint has the entries
	c.start(c.nodes...)
	c.settle()
	c.write(5)
	c.settle()
	old := c.leader(0).group.log.last().index
	c.place(0, "b", "a", "c")
	c.settle()
	c.write(3)
	c.settle()
	places := map[*node][]wal.Location{}
	for _, n := range c.nodes {
		l := n.lists[0].group.log
		if places[n] = []wal.Location{l.slot(old).At}; n.name == "a" {
			head := l.slot(old - 2).At // Damage to the head after it makes the node forget what is committed.
			head.Offset += head.Size
			places[n] = []wal.Location{head, l.slot(old + 1).At}
		}
	}
	store := c.node("a").host.logs
	c.powerCycle(func() {
		for n, places := range places {
			for _, at := range places {
				n.file(t, store.Path(at.Segment))[at.Offset+wal.RecordHeader] ^= 1
			}
		}
	})
	c.mended()
}

// c is behind, and b's log is damaged. So only a's log has one of the entries.
func TestAReplicaWhoseManifestsAreGoneKeepsItsLog(t *testing.T) {
	c := stored(t, 1)
	a := c.node("a")
	c.isolate(c.node("c"))
	for c.write(1); len(c.history[0][len(c.history[0])-1]) < 100; {
		c.write(1)
	}
	place := len(c.history[0]) - 1
	c.write(1)
	c.powerCycle(func() {
		a.spoilFooters(t)
		for _, path := range a.files(t, folder.Store, "MANIFEST") {
			if err := a.disk.Remove(path); err != nil {
				t.Fatal(err)
			}
		}
		c.spoilValue(c.node("b"), folder.Log, 0, place)
	})
	c.heal()
	c.mended()
}

// A start that meets a gap moves the log's base up to the checkpoint. If the next cannot read the store, the log alone
// must say whose it is. Otherwise the others would ignore it, however long it is, and have it erased.
func TestALogWhoseBaseMovedAtAStartStillKnowsItsHistory(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.memory = 1 << 20 // so that no segment is retired
	c.start(c.nodes...)
	c.settle()
	c.write(20)
	c.checkpoint()
	b := c.node("b")
	want := b.host.groups[0].verifier.report()
	c.killProcess(c.nodes...)
	c.spoilValue(b, folder.Log, 0, c.large(0)[0])
	c.start(b)
	c.Run(time.Second)
	c.killProcess(b)
	b.unreadable = func(path string) bool { return strings.Contains(path, ".seg") }
	c.start(b)
	g := b.host.groups[0]
	if !g.holder.unread() || g.log.head.BaseIndex <= foundingIndex {
		t.Fatal("the store was read, or the base did not move")
	}
	if got := g.verifier.report(); !slices.Equal(got.Lineage, want.Lineage) || !slices.Equal(got.Membership.GetVoters(), want.Membership.Voters) {
		t.Fatalf("it reports %v, and before it reported %v", got, want)
	}
	b.unreadable = nil
	c.start(c.node("a"), c.node("c"))
	c.mended()
}

// Only a's log has one of the entries, and nothing shows that its store is damaged: the whole folder is gone.
func TestALogThatItsStoreIsTooOldForStillFillsGaps(t *testing.T) {
	c := stored(t, 1)
	a := c.node("a")
	c.isolate(c.node("c"))
	for c.write(1); len(c.history[0][len(c.history[0])-1]) < 100; {
		c.write(1)
	}
	place := len(c.history[0]) - 1
	c.write(1)
	if a.lists[0].group.log.head.BaseIndex == 0 {
		t.Fatal("the log has not been trimmed, so it needs no store")
	}
	c.powerCycle(func() {
		if err := a.disk.RemoveAll("/data/" + folder.Store); err != nil {
			t.Fatal(err)
		}
		c.spoilValue(c.node("b"), folder.Log, 0, place)
	})
	c.heal()
	c.mended()
}

// c is behind, and b is down. The watermarks are kept, so a and c would go on alone if a's disk passed for current.
func TestALogWhoseOldestFileIsGoneIsNotCurrent(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.memory = 1 << 20 // so that no checkpoint has the entries
	c.start(c.nodes...)
	c.settle()
	a, behind := c.node("a"), c.node("c")
	c.killProcess(a)
	c.start(a) // which begins a second file
	c.settle()
	c.Run(time.Second)
	c.killProcess(behind)
	c.write(5)
	c.killProcess(c.nodes...)
	if err := a.disk.Remove(a.files(t, folder.Log, ".log")[0]); err != nil {
		t.Fatal(err)
	}
	c.start(a, behind)
	c.Run(10 * time.Second)
	c.start(c.node("b"))
	c.mended()
}

func TestRandomDamage(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			s.rereads = true
			s.rage(s.crash, s.crashAll, s.pause, s.partition, s.slowDown, s.spoilValues, s.spoilValues, s.spoilEntry, s.failReads, s.failReads)
		})
	}
}

// spoilValues damages some values on a node. Each value has one node on which it is never damaged.
func (s *storm) spoilValues(n *node) { s.spoilSome(n, folder.Store, 10, 1000) }

func (s *storm) spoilEntry(n *node) { s.spoilSome(n, folder.Log, 1, 20) }

func (s *storm) spoilSome(n *node, dir string, count, ofTheLast int) {
	id := GroupID(s.Rand.IntN(len(s.placements)))
	large := s.large(id)
	large = large[max(0, len(large)-ofTheLast):]
	first := -1 // of the values that this fault damages in the store
	for range min(count, len(large)) {
		place := large[s.Rand.IntN(len(large))]
		value, spared := s.history[id][place], s.node(s.placements[id][place%3])
		switch {
		case n == spared:
		case n.name != s.placements[id][(place+1)%3] || spared.holds(value):
			if dir == folder.Store || s.soleInLog(id, place) {
				if n.spoil(dir, value) && first < 0 {
					first = place
				}
			}
		case dir == folder.Store && n.logs(id, value):
			// The spared node is behind and has never had the value, so this log may have the last sound copy. A log is trimmed in
			// time, and no system could save a value from damage that nobody has noticed by then. So the node reads the first
			// value that was damaged. That is often another, and the node must then find this one by itself.
			n.spoil(dir, value)
			if first >= 0 && !n.lists[id].group.keys.Damaged(n.lists[id].key(first)) {
				if _, err := n.lists[id].group.keys.Get(n.lists[id].key(first)); err != nil {
					continue
				}
			}
			_, _ = n.lists[id].group.keys.Get(n.lists[id].key(place))
		case dir == folder.Store:
			// The same goes for the log of the node whose store may have been damaged first.
			if other := s.node(s.placements[id][(place+2)%3]); other.logs(id, value) && n.spoil(dir, value) {
				_, _ = other.lists[id].group.keys.Get(other.lists[id].key(place))
				if n.lists[id] != nil {
					_, _ = n.lists[id].group.keys.Get(n.lists[id].key(place))
				}
			}
		}
	}
}

// holds reports whether a node's disk has a value, if only in an entry that is not applied or was erased.
func (n *node) holds(value string) bool {
	disk := n.copyOfDisk()
	return slices.ContainsFunc([]string{folder.Store, folder.Log}, func(dir string) bool {
		names, _ := disk.List("/data/" + dir)
		return slices.ContainsFunc(names, func(name string) bool {
			data, _ := disk.UnsafeGetFileDataBuffer("/data/" + dir + "/" + name)
			return bytes.Contains(data, []byte(value))
		})
	})
}

// logs reports whether a node is up, and has a value in its log and has not begun to trim that.
func (n *node) logs(id GroupID, value string) bool {
	return n.lists[id] != nil && !n.host.retiring &&
		slices.ContainsFunc(slices.Collect(n.lists[id].group.repairer.proposals()), func(p []byte) bool { return string(p) == value })
}

// soleInLog reports whether this is the first time that an entry near a value is damaged. An entry may hold several
// values, and may be on only two nodes.
func (s *storm) soleInLog(id GroupID, place int) bool {
	near := func(other [2]int) bool { return other[0] == int(id) && max(place-other[1], other[1]-place) < 8 }
	if slices.ContainsFunc(s.spoiledEntries, near) {
		return false
	}
	s.spoiledEntries = append(s.spoiledEntries, [2]int{int(id), place})
	return true
}

// failReads has all of a node's store be unreadable for a while.
func (s *storm) failReads(n *node) {
	n.unreadable = func(path string) bool { return strings.Contains(path, ".seg") }
	s.later(func() { n.unreadable = nil })
}

// A snapshot leaves zeros in the place of a value that its sender cannot read. So only one disk has failed here, and not three.
func TestZerosFromASnapshotDoNotHastenAWriteOff(t *testing.T) {
	c := stored(t, 1)
	place := c.large(0)[0]
	c.powerCycle(func() {
		for _, n := range c.nodes {
			c.spoilValue(n, folder.Store, 0, place)
			for n.spoil(folder.Log, c.history[0][place]) {
			}
		}
	})
	for _, n := range c.nodes[1:] {
		c.Run(5 * time.Second)
		c.kill(n)
		c.wipe(n)
		c.start(n)
	}
	c.Run(5 * time.Second)
	c.powerCycle(func() {})
	c.Run(10 * time.Second)
	l := c.node("a").lists[0]
	if d, writtenOff := l.group.LostValue(l.key(place)); d == nil || writtenOff {
		t.Fatalf("the value has the damage %v, and is written off: %v", d, writtenOff)
	}
}

// A donor's checkpoint may be of an entry that this replica has in its log, and does not yet know to be committed.
func TestKeysFromAnotherReplicasCheckpointRaiseTheCommitIndex(t *testing.T) {
	c := stored(t, 1)
	g := c.node("a").lists[0].group
	c.write(1)
	c.checkpoint()
	c.node("a").m.Post(func() {
		with := g.keys.NewBuilder()
		err := storage.ScanSaved(g.repairer.savedKeys(), g.id.Prefix(), g.id.prefixEnd(), func(key, value []byte) bool { with.Set(key, value); return true })
		if err = errors.Join(err, with.Finish()); err != nil {
			t.Error(err)
		}
		g.stopRaft()
		g.log.head.Commit--
		g.eraser.replaceKeys(with, g.applied)
	})
	c.Run(time.Second)
	c.write(1)
	c.settle()
}

// spoilFooters keeps the node's segments from standing in for its manifests.
func (n *node) spoilFooters(t *testing.T) {
	for _, mirror := range n.files(t, folder.Store, ".seg.mirror") {
		for _, path := range []string{mirror, strings.TrimSuffix(mirror, ".mirror")} {
			data := n.file(t, path)
			data[len(data)-1] ^= 1
		}
	}
}
