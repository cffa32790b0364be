package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// forkedCluster has gone back to older disks and written on. It also returns a's disk from the history
// that was forgotten, which is longer and has reached a higher term.
func forkedCluster(t *testing.T) (c *cluster, rival *memfs.FS) {
	c = running(t, 3, 1)
	c.settle()
	before := len(c.history[0])
	old := []*memfs.FS{c.nodes[0].copyOfDisk(), c.nodes[1].copyOfDisk(), c.nodes[2].copyOfDisk()}
	for range 3 {
		c.kill(c.nodes...)
		c.start(c.nodes...)
		c.write(20)
	}
	c.kill(c.nodes...)
	rival = c.node("a").disk

	c.forget(0, before)
	for i, n := range c.nodes {
		n.disk = old[i]
	}
	c.start(c.nodes...)
	c.write(5)
	c.settle()
	return c, rival
}

func TestARivalHistoryYieldsToTheRunningOne(t *testing.T) {
	c, rival := forkedCluster(t)
	c.kill(c.node("a"))
	c.node("a").disk = rival
	c.start(c.node("a"))
	c.write(1)
	c.settle()
}

func TestARivalHistoryYieldsToTheMajority(t *testing.T) {
	c, rival := forkedCluster(t)
	c.kill(c.nodes...)
	c.node("a").disk = rival
	c.start(c.nodes...)
	c.write(1)
	c.settle()
}

// b and c are back on disks from before a Restart. All that a can still read is that the Restart happened.
func TestAReplicaThatHasOnlyItsLineageLeftErasesNobody(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.start(c.nodes...)
	c.write(3)
	c.settle()
	a, before := c.node("a"), len(c.history[0])
	old := []*memfs.FS{c.node("b").copyOfDisk(), c.node("c").copyOfDisk()}
	c.powerCycle(func() {})
	c.settle()
	g := a.lists[0].group
	a.host.save(g)
	c.Run(time.Second)
	g.log.saveHeadWith(g.applied)
	c.write(1)
	c.settle()
	first, path := g.log.slot(foundingIndex).At, a.host.logs.Path
	c.powerCycle(func() {
		a.file(t, path(first.Segment))[first.Offset+first.Size-1] ^= 1
		a.spoilFooters(t)
		for _, manifest := range a.files(t, folder.Store, "MANIFEST-") {
			clear(a.file(t, manifest))
		}
		c.node("b").disk, c.node("c").disk = old[0], old[1]
		c.forget(0, before)
	})
	c.write(1)
	c.settle()
}

// The rival shares the group's first Restart. The group then goes through the rival's terms, with more entries in each.
func TestARivalsEntriesAreRescuedThoughTheGroupHasUsedTheirTerms(t *testing.T) {
	for _, restarts := range []int{0, 1, 3} {
		t.Run(fmt.Sprint("restarts of the rival: ", restarts), func(t *testing.T) {
			c := running(t, 3, 1)
			c.settle()
			before := len(c.history[0])
			old := []*memfs.FS{c.nodes[0].copyOfDisk(), c.nodes[1].copyOfDisk(), c.nodes[2].copyOfDisk()}
			for range restarts {
				c.powerCycle(func() {})
				c.write(1)
			}
			for _, n := range c.nodes { // which changes the term, and needs no Restart
				c.kill(n)
				c.Run(3 * time.Second)
				c.start(n)
				c.settle()
			}
			c.write(2)
			c.settle()
			last, term := c.history[0][len(c.history[0])-1], c.leader(0).group.term()
			c.kill(c.nodes...)
			rival := c.node("a").disk

			c.forget(0, before)
			for i, n := range c.nodes {
				n.disk = old[i]
			}
			c.start(c.nodes...)
			for c.write(40); c.leader(0).group.term() < term; c.write(40) {
				n := c.leader(0).node
				c.kill(n)
				c.Run(3 * time.Second)
				c.start(n)
				c.settle()
			}
			c.kill(c.node("a"))
			c.node("a").disk = rival
			c.start(c.node("a"))
			c.write(1)
			c.settle()
			c.Run(5 * time.Second)
			if !slices.Contains(c.rescued, last) {
				t.Fatalf("the rival's last write is not among the %d that were rescued", len(c.rescued))
			}
			if slices.ContainsFunc(c.history[0], func(value string) bool { return slices.Contains(c.rescued, value) }) {
				t.Fatal("a write that the group has was rescued")
			}
		})
	}
}

// a's own voters have left the group, so they can never outvote it.
func TestARivalWhoseVotersHaveLeftGivesWayToTheGroup(t *testing.T) {
	c := rivalOnFormerVoters(t)
	c.heal()
	c.place(0, "d", "a", "e")
	c.settle()
}

// Of a's own voters one has left the group and one follows it, which makes no majority against a either.
func TestARivalWhoseVotersHaveLeftOrGoneOverGivesWayToTheGroup(t *testing.T) {
	c := rivalOnFormerVoters(t)
	a, b, third := c.nodes[0], c.nodes[1], c.nodes[2]
	c.wipe(b, third)
	c.heal()
	c.isolate(a)
	c.place(0, "d", "a", "b")
	c.start(b, third)
	c.await("b's return", time.Minute, func() bool { return b.lists[0] != nil && b.lists[0].group.Status().Ready })
	c.heal()
	c.settle()
}

// a's last voters raised its term as they compared logs, and then left. The group never hears of that term.
func TestARivalWhoseVotersHaveLeftGivesWayThoughItsTermIsLater(t *testing.T) {
	c := rivalOnFormerVoters(t)
	left, rival := c.nodes[1:3], c.node("a").lists[0].group
	c.wipe(left...)
	rival.stopRaft()
	rival.log.adoptTerm(rival.term() + 1<<20)
	rival.startRaft()
	c.heal()
	c.place(0, "d", "a", "e")
	c.start(left...)
	c.settle()
}

// rivalOnFormerVoters moves a group from a, b and c to d, a and e. The first three, cut off, then restart it on old disks.
func rivalOnFormerVoters(t *testing.T) *cluster {
	c := newCluster(t, 1, 5, 1)
	a, b, third, d, e := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3], c.nodes[4]
	c.place(0, "a", "b", "c")
	c.start(c.nodes...)
	c.write(3)
	c.settle()
	oldA, oldThird := a.copyOfDisk(), third.copyOfDisk()
	c.place(0, "d", "a", "e")
	c.settle()
	for range 3 { // so that the group's term is the higher
		c.killProcess(a, d, e)
		c.start(a, d, e)
		c.write(1)
		c.settle()
	}

	c.kill(a, third)
	c.mayForget = true
	a.disk, third.disk = oldA, oldThird
	for _, former := range []*node{a, b, third} {
		c.cut(former, d)
		c.cut(former, e)
	}
	c.placements[0] = []string{"a", "b", "c"} // as the two had last heard
	c.start(a, third)
	c.await("a rival history", time.Minute, func() bool { return len(a.lists[0].group.Lineage()) == 2 })
	return c
}

// Copies of a group's nodes can lead the very terms that the originals do. A replica's last entry may then have the
// index and term of one of its leader's, though it lacks the leader's Restart (bug 392).
func TestAReplicaWhoseLogOnlySeemsToMatchIsErased(t *testing.T) { wantFalseMatchErased(t, 1) }

// Release 0.1.0 recorded no index for a Restart (bug 501).
func TestAnUpgradedReplicaWhoseLogOnlySeemsToMatchIsErased(t *testing.T) { wantFalseMatchErased(t, 0) }

func wantFalseMatchErased(t *testing.T, recordedIndexes int) {
	c := running(t, 3, 1)
	c.kill(c.nodes...)
	c.start(c.nodes...)
	c.write(3)
	c.settle()
	leader, rival := c.leader(0).group, c.node("c")
	if leader.host == rival.host {
		rival = c.node("b")
	}
	applied := rival.lists[0].group.applied
	applied.Lineage = applied.Lineage[:1]
	applied.LineageIndexes = applied.LineageIndexes[:recordedIndexes]

	c.write(3)
	c.settle()
	if got := rival.lists[0].group.History(); got != leader.History() {
		t.Fatalf("it follows its leader in history %x, want %x", got, leader.History())
	}
}

// A rival is elected by voters that have no report of it yet. It heeds none of their answers, so it commits nothing.
// They must give it up, though it never says that it is Leading (bug 393).
func TestARivalThatIsElectedUnawaresIsGivenUp(t *testing.T) {
	c := running(t, 3, 1)
	c.settle()
	a := c.node("a")
	rival := a.lists[0].group
	history := rival.History()
	c.isolate(a)
	_ = rival.node.Propose(nil) // so that its log is the best
	rival.pipeline.touch()
	c.Run(10 * time.Millisecond)
	rival.applied.Lineage = []uint64{history + 2}
	rival.replicator.yieldToTerm(rival.term() + 1)
	c.Run(10 * time.Millisecond)
	clear(c.node("b").lists[0].group.verifier.reports)
	clear(c.node("c").lists[0].group.verifier.reports)
	c.heal()
	_ = rival.node.Campaign()
	rival.pipeline.touch()
	c.await("the rival's election", time.Second, func() bool { return rival.lead != nil })

	c.write(1)
	if !slices.Contains(c.leader(0).group.Lineage(), history) {
		t.Fatal("the group went on in the rival's history")
	}
}
