package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// loseAnEntry damages one entry in all three logs, and returns the acknowledged values from there on once the group has gone on.
// The damage is to the entry's last byte, which is no part of its value.
func loseAnEntry(c *cluster, whileDown func()) (later []string) {
	c.start(c.nodes...)
	c.checkpoint()
	c.write(1)
	c.settle()
	lost, before := c.leader(0).group.log.last().index, len(c.history[0])
	c.write(3)
	c.settle()
	later = slices.Clone(c.history[0][before-1:])
	store, places := c.node("a").host.logs, map[*node]wal.Location{}
	for _, n := range c.nodes {
		places[n] = n.lists[0].group.log.slot(lost).At
	}
	c.powerCycle(func() {
		for n, at := range places {
			n.file(c.t, store.Path(at.Segment))[at.Offset+at.Size-1] ^= 1
		}
		c.forget(0, before-1)
		whileDown()
	})
	c.write(300) // for which the log is cut back several times
	return later
}

// wantRescued checks that the group has taken in exactly these values, and that no node then keeps a retired segment for them.
func (c *cluster) wantRescued(want []string) {
	c.t.Helper()
	c.settle()
	c.Run(5 * time.Second)
	if !slices.Equal(c.rescued, want) {
		c.t.Fatalf("the group has rescued %q, want %q", c.rescued, want)
	}
	for _, n := range c.nodes {
		if files, logs := len(n.files(c.t, folder.Log, ".log")), n.host.logs; files > segmentCount(logs)+wal.SpareSegments || logs.RetiredCount() > 0 {
			c.t.Fatalf("%s has %d files for %d segments", n.name, files, segmentCount(logs))
		}
	}
}

func TestEntriesAfterOneThatIsLostEverywhereAreRescued(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.wantRescued(loseAnEntry(c, func() {}))
}

func TestEntriesThatAreGivenUpStayOnDiskUntilTheyAreRescued(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	later := loseAnEntry(c, func() { c.rescuesWait = true })
	for range 2 {
		c.powerCycle(func() {})
		c.write(300)
	}
	for _, n := range c.nodes {
		if logs := n.host.logs; logs.AtOpen.LastGap != 0 || logs.RetiredCount() == 0 || logs.RetiredCount() > 3 {
			t.Fatalf("%s finds a gap in segment %d, and keeps %d segments", n.name, logs.AtOpen.LastGap, logs.RetiredCount())
		}
	}
	c.rescuesWait = false
	c.wantRescued(later)
}

func TestEntriesThatAreGivenUpAreRescuedBeforeTheirReplicasMoveAway(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	later := loseAnEntry(c, func() { c.rescuesWait = true })
	for _, name := range []string{"d", "e", "f"} {
		c.nodes = append(c.nodes, &node{name: name, disk: memfs.NewCrashable()})
		c.start(c.node(name))
	}
	for _, placement := range [][]string{{"d", "b", "c"}, {"d", "e", "c"}, {"d", "e", "f"}} {
		c.place(0, placement...)
		c.Run(10 * time.Second)
	}
	c.rescuesWait = false
	c.wantRescued(later)
}

// a's log cannot be filled, since the others have trimmed the entry. But they have all that came after it.
func TestEntriesThatAreGivenUpAreNotRescuedIfTheGroupHasThem(t *testing.T) {
	c := running(t, 3, 1)
	a := c.node("a")
	c.checkpoint()
	c.write(1)
	at, path := a.lists[0].group.log.slot(a.lists[0].group.log.last().index).At, a.host.logs.Path
	c.write(3)
	c.settle()
	c.kill(a)
	a.file(t, path(at.Segment))[at.Offset+at.Size-1] ^= 1
	c.write(300)
	c.powerCycle(func() {})
	c.wantRescued(nil)
}

// restartUntilRetired starts a node by itself so often that it retires all the segments that it has now. Each start begins one.
func (c *cluster) restartUntilRetired(n *node) {
	c.t.Helper()
	var last, oldest uint32
	for range 2 * wal.MostSegments {
		c.start(n)
		n.m.Post(func() { n.host.syncer.request(); n.host.turnSoon() })
		c.Run(300 * time.Millisecond)
		last, oldest = cmp.Or(last, n.host.logs.Written().Segment), n.host.logs.FirstSegment()
		c.kill(n)
	}
	if oldest <= last+wal.SpareSegments {
		c.t.Fatalf("the log still begins at segment %d", oldest)
	}
}

// Only a has the last entries. They lie beyond a gap that only b can fill, and b is away while a's segments are retired.
func TestEntriesBeyondAGapOutliveTheirSegmentsAndTheirProcess(t *testing.T) {
	c := running(t, 3, 1)
	a, b, behind := c.node("a"), c.node("b"), c.node("c")
	c.checkpoint()
	c.kill(behind)
	c.write(1)
	at, path := a.lists[0].group.log.slot(a.lists[0].group.log.last().index).At, a.host.logs.Path
	c.Run(time.Second)
	old := b.copyOfDisk()
	c.write(3)
	c.kill(a, b)
	b.disk = old
	a.file(t, path(at.Segment))[at.Offset+at.Size-1] ^= 1
	c.restartUntilRetired(a)
	c.start(c.nodes...)
	c.mended()
}

// Only a's log has one of the entries, its store is gone, and it restarts many times before b asks.
func TestALogThatItsStoreIsTooOldForFillsGapsAfterARestart(t *testing.T) {
	c := stored(t, 1)
	a := c.node("a")
	c.isolate(c.node("c"))
	for c.write(1); len(c.history[0][len(c.history[0])-1]) < 100; {
		c.write(1)
	}
	place := len(c.history[0]) - 1
	c.write(1)
	c.powerCycle(func() {
		if err := a.disk.RemoveAll("/data/" + folder.Store); err != nil {
			t.Fatal(err)
		}
		c.spoilValue(c.node("b"), folder.Log, 0, place)
		c.restartUntilRetired(a)
	})
	c.heal()
	c.mended()
}

func TestAnEntryThatIsDamagedDifferentlyInEveryLogIsPutTogether(t *testing.T) {
	for name, offsets := range map[string][3]uint32{
		"the data":             {wal.RecordHeader + 6, wal.RecordHeader + 7, wal.RecordHeader + 8},
		"what names the entry": {wal.RecordHeader, wal.RecordHeader + 1, wal.RecordHeader + 2},
		"the header":           {0, 8, wal.RecordHeader + 6},
	} {
		t.Run(name, func(t *testing.T) {
			c := running(t, 3, 1)
			c.checkpoint()
			c.write(1)
			c.settle()
			index, store, places := c.leader(0).group.log.last().index, c.node("a").host.logs, map[*node]wal.Location{}
			c.write(3)
			c.settle()
			for _, n := range c.nodes {
				places[n] = n.lists[0].group.log.slot(index).At
			}
			c.powerCycle(func() {
				for i, n := range c.nodes {
					n.file(t, store.Path(places[n].Segment))[places[n].Offset+offsets[i]] ^= 1
				}
			})
			c.mended()
			c.powerCycle(func() {})
			c.mended()
		})
	}
}

// The damaged record is whole again with another replica's replica, but a later leader had replaced its entry.
func TestAnEntryThatIsPutTogetherMustBeTheOneThatIsMissing(t *testing.T) {
	fs := memfs.New()
	s, l := appendAtAStart(t, fs, 1, 1, 3)
	at := l.slot(2).At
	data, _ := fs.UnsafeGetFileDataBuffer(s.Path(at.Segment))
	other := slices.Clone(data[at.Offset+wal.RecordHeader : at.Offset+at.Size])
	other[100] ^= 1
	data[at.Offset+200] ^= 1
	_, l = restartTestLog(t, fs)
	found := func(id GroupID, want position) bool { return entryAmong(l.scraps, [][]byte{other}, id, want) != nil }
	if !found(1, position{1, 2}) {
		t.Fatal("the entry was not put together")
	}
	if found(1, position{2, 2}) || found(1, position{1, 3}) || found(2, position{1, 2}) {
		t.Fatal("it passed for the entry of another term, index or group")
	}
}

// TestRandomLostEntries damages the same entries in every log, amid other faults. Only the values that were hit may be gone.
func TestRandomLostEntries(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			s.mayForget, s.rereads = true, true
			damaged := map[string]bool{}
			loseEntry := func(n *node) { s.loseEntry(n, damaged) }
			delayRescues := func(*node) {
				s.rescuesWait = true
				s.later(func() { s.rescuesWait = false })
			}
			s.rage(loseEntry, loseEntry, delayRescues, s.crash, s.crashAll, s.pause, s.partition, s.failReads, s.move)
			s.Run(5 * time.Second)
			t.Log(len(s.rescued), "values were rescued")
			for id, told := range s.told {
				for value := range told {
					inForce, rescued := slices.Contains(s.history[id], value), slices.Contains(s.rescued, value)
					if !inForce && !rescued && !damaged[value] && !strings.HasSuffix(value, lossySuffix) {
						t.Fatalf("group %d acknowledged %.20q at %v, and has lost it\n%s", id, value, told[value], s)
					}
					if inForce && rescued {
						t.Fatalf("group %d has %.20q, and has rescued it too\n%s", id, value, s)
					}
				}
			}
		})
	}
}

// loseEntry flips the same bit in every copy of one of a node's last entries, and notes the value that it hit.
func (s *storm) loseEntry(n *node, damaged map[string]bool) {
	l := n.lists[GroupID(s.Rand.IntN(len(s.placements)))]
	if l == nil || len(l.group.log.slots) == 0 {
		return
	}
	slots := l.group.log.slots
	e := n.host.logs.Reader().ReadAll([]wal.Location{slots[len(slots)-1-s.Rand.IntN(min(len(slots), 10))].At})
	if len(e) == 0 || len(e[0].GetData()) < 100 {
		return
	}
	var last []byte
	wal.YieldProposals(e[0], func(value []byte) bool { last = value; return true })
	damaged[string(last)] = true
	for _, n := range s.nodes {
		n.spoil(folder.Log, string(codec.AppendBytes(nil, last)))
	}
	if s.Rand.IntN(2) == 0 {
		s.crashAll(n)
	} else {
		for _, n := range s.nodes {
			s.failReads(n) // so that each is held, and reads its log back
		}
	}
}

// After a restart no node has a placement until the directory's group is back, and that waits for every voter's report.
// b has lost all that names the other voters, and may not report while its log has a gap.
func TestAReplicaThatHasLostItsMembershipAsksThoseThatWaitForItToFillItsGap(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.memory = 1 << 20 // so that the log keeps every entry
	c.start(c.nodes...)
	c.settle()
	c.write(20)
	c.settle()
	b := c.node("b")
	l, path := b.lists[0].group.log, b.host.logs.Path
	intact := l.slot(l.last().index - 3).At
	c.kill(c.nodes...)
	clear(b.file(t, path(intact.Segment))[:intact.Offset])
	c.withheld = true
	c.start(b)
	c.Run(time.Second)
	if g := b.host.groups[0]; !g.log.hasGap() || len(g.repairer.fellows()) > 0 {
		t.Fatalf("b has a gap: %v, and knows of %v", g.log.hasGap(), g.repairer.fellows())
	}
	c.start(c.node("a"), c.node("c"))
	c.await("a leader", 10*time.Second, func() bool { return c.leader(0) != nil })
	c.place(0, "a", "b", "c") // as the directory now can
	c.mended()
}
