package replica

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
)

// In these stories two histories have entries of one term at the same indexes, and the log of the one that was forgotten has a gap.

func (c *cluster) copiesOfDisks() (disks []*memfs.FS) {
	for _, n := range c.nodes {
		disks = append(disks, n.copyOfDisk())
	}
	return disks
}

// goBackTo gives the stopped nodes other disks, which have that history.
func (c *cluster) goBackTo(disks []*memfs.FS, history []string) {
	c.history[0], c.acknowledged[0] = slices.Clone(history), len(history)
	for i, n := range c.nodes {
		n.disk = disks[i]
	}
}

// elect has the group go on in a later term, with no Restart.
func (c *cluster) elect() {
	a := c.node("a")
	c.kill(a)
	c.Run(3 * time.Second)
	c.start(a)
	c.settle()
}

// rivalWithAGap returns a's disk from a history that the group has lost, and the last value of that. The gap, and any more entries that are lost, are given as
// counts of entries since the two parted. The group has gone on, in the same term, for so many writes.
func rivalWithAGap(t *testing.T, gapFrom, gapTo uint64, writes int, more ...uint64) (c *cluster, rival *memfs.FS, last string) {
	c = newCluster(t, 1, 3, 1)
	c.memory = 64 << 20 // so that no checkpoint covers the gap
	c.start(c.nodes...)
	c.write(3)
	c.settle()
	c.checkpoint()
	a := c.node("a")
	old, history, parted := c.copiesOfDisks(), slices.Clone(c.history[0]), c.leader(0).group.log.last().index
	c.elect()
	c.write(20)
	c.settle()
	last, log, path := c.history[0][len(c.history[0])-1], a.lists[0].group.log, a.host.logs.Path
	c.kill(c.nodes...)
	for i := gapFrom; i <= gapTo; i++ {
		more = append(more, i)
	}
	for _, i := range more {
		at := log.slot(parted + i).At
		clear(a.file(t, path(at.Segment))[at.Offset:][:at.Size])
	}
	rival = a.disk

	for range 20 { // The term depends on who is elected first.
		c.goBackTo(old, history)
		old = c.copiesOfDisks()
		c.start(c.nodes...)
		if c.settle(); c.leader(0).group.term() == log.last().term {
			break
		}
		c.kill(c.nodes...)
	}
	c.write(writes)
	c.settle()
	if next := parted + gapTo + 1; !c.leader(0).group.log.holds(position{log.slot(next).Term, next}) {
		t.Fatalf("the group has not used term %d at index %d\n%s", log.slot(next).Term, next, c)
	}
	return c, rival, last
}

func (c *cluster) wantOnlyRivalsRescued(last string) {
	c.t.Helper()
	c.write(1)
	c.settle()
	c.Run(5 * time.Second)
	if !slices.Contains(c.rescued, last) {
		c.t.Fatalf("the rival's last write is not among the %d that were rescued", len(c.rescued))
	}
	if slices.ContainsFunc(c.history[0], func(value string) bool { return slices.Contains(c.rescued, value) }) {
		c.t.Fatal("a write that the group has was rescued")
	}
}

// With the group's Restart in its gap, the rival's later entries would pass for the group's.
func TestTheGroupFillsNoGapInARivalsLog(t *testing.T) {
	for name, stopped := range map[string]int{"the others run": 1, "the others have just started": 3} {
		t.Run(name, func(t *testing.T) {
			c, rival, last := rivalWithAGap(t, 1, 12, 30)
			c.kill(c.nodes[:stopped]...)
			c.node("a").disk = rival
			c.start(c.nodes[:stopped]...)
			c.wantOnlyRivalsRescued(last)
		})
	}
}

func TestAReplicaThatHasJustStartedTakesNoEntriesFromARival(t *testing.T) {
	c, rival, last := rivalWithAGap(t, 12, 12, 12)
	c.kill(c.nodes...)
	c.node("a").disk = rival
	c.start(c.nodes...)
	c.wantOnlyRivalsRescued(last)
}

// The group is put back on the disks that it had before the rival's Restart, and which have used the rival's term.
func TestARivalsEntriesAreRescuedThoughItNeverAppliedItsRestartAndHasLostIt(t *testing.T) {
	c := running(t, 3, 1)
	c.settle()
	c.checkpoint()
	a, held := c.node("a"), c.node("c")
	old, shared := c.copiesOfDisks(), slices.Clone(c.history[0])
	for range 2 {
		c.write(30)
		c.elect()
	}
	c.write(30)
	c.settle()
	c.kill(c.nodes...)
	first, history := c.copiesOfDisks(), slices.Clone(c.history[0])

	c.goBackTo(old, shared)
	c.start(c.nodes...)
	c.await("the replica to open", time.Second, func() bool { return held.lists[0] != nil })
	held.lists[0].group.occupy(func(_, _ func()) {}, nil, nil) // Its worker never returns.
	c.write(3)
	c.Run(100 * time.Millisecond)
	last, log, path := c.history[0][len(c.history[0])-1], held.lists[0].group.log, a.host.logs.Path
	if len(log.restarts) != 1 {
		t.Fatalf("the replica has %d Restarts to apply", len(log.restarts))
	}
	if log.head.RestartId != log.restarts[0].restartID {
		t.Error("the log's heads do not name its last Restart, so another history could fill the gap")
	}
	at := log.slot(log.restarts[0].index).At
	c.kill(c.nodes...)
	held.file(t, path(at.Segment))[at.Offset+at.Size-1] ^= 1
	rival := held.disk

	c.goBackTo(first, history)
	c.start(c.nodes...)
	c.write(300) // after which no log can fill the gap
	c.settle()
	c.kill(held)
	held.disk = rival
	c.start(held)
	c.wantOnlyRivalsRescued(last)
}

// To ask for each gap in turn would keep the replica out for long, and the answer is the same for all.
func TestARivalGivesUpAllItsFragmentsAtOnce(t *testing.T) {
	c, rival, last := rivalWithAGap(t, 1, 12, 30, 14, 16, 18, 20)
	a := c.node("a")
	c.kill(a)
	a.disk = rival
	c.start(a)
	fragments := func() int { return len(a.lists[0].group.log.fragments) }
	c.await("the fragments", time.Second, func() bool { return a.lists[0] != nil && fragments() == 5 })
	c.await("one to be given up", 5*time.Second, func() bool { return fragments() < 5 })
	if fragments() > 0 {
		t.Fatalf("%d fragments are left", fragments())
	}
	c.wantOnlyRivalsRescued(last)
}
