package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

func (c *cluster) wantRestarts(whole ...bool) {
	c.t.Helper()
	if got := c.restarts(0); !slices.Equal(got, whole) {
		c.t.Fatalf("the Restarts were whole: %v, want %v", got, whole)
	}
}

// wantWaiting checks that for a good while nobody leads, and these nodes are not ready.
func (c *cluster) wantWaiting(nodes ...*node) {
	c.t.Helper()
	c.Run(10 * time.Second)
	if c.leader(0) != nil || slices.ContainsFunc(nodes, func(n *node) bool { return n.host.Ready() }) {
		c.t.Fatalf("the group went on\n%s", c)
	}
}

func TestAGroupFormsOnlyWithAllItsNodes(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.start(c.nodes[:2]...)
	c.wantWaiting(c.nodes[:2]...)
	c.start(c.nodes[2])
	c.settle()
	c.wantRestarts(true)
}

func TestAGroupThatIsKilledAsItFormsNeedsNoPlacement(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.start(c.nodes...)
	c.await("every replica to compare", time.Second, func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.host.syncer.durable == 0 })
	})
	if c.node("b").lists[0].group.log.last().index != 0 {
		t.Fatal("only the founder was to have an entry yet")
	}
	c.kill(c.nodes...)
	c.withheld = true
	c.start(c.nodes...)
	c.write(1)
}

func TestSmallGroups(t *testing.T) {
	for nodes := 1; nodes <= 2; nodes++ {
		c := running(t, nodes, 1)
		c.kill(c.nodes[0])
		c.start(c.nodes[0])
		c.write(1)
		c.settle()
	}
}

func TestOneWipedNodeNeedsNoRestart(t *testing.T) {
	c := running(t, 3, 1)
	term := c.leader(0).status.RaftTerm
	c.write(200)
	c.wipe(c.node("b"))
	c.start(c.node("b"))
	c.write(200)
	c.settle()
	c.wantRestarts(true)
	if got := c.leader(0).status.RaftTerm; got != term {
		t.Fatalf("the term went from %d to %d", term, got)
	}
}

func TestAWholeRestartIsSaidOnce(t *testing.T) {
	c := running(t, 3, 1)
	c.kill(c.nodes...)
	c.start(c.nodes...)
	c.settle()
	c.wantRestarts(true, true)
}

func TestTwoEmptyReplicasRecoverFromTheThird(t *testing.T) {
	c := running(t, 3, 1)
	c.write(200)
	c.settle()
	c.wipe(c.nodes[:2]...)
	c.start(c.nodes[:2]...)
	c.write(1)
	c.settle()
	c.wantRestarts(true, true) // the third may have been behind
}

// strandWrite leaves a write on a alone, which is down: c never had it, and b is back from an older disk.
func strandWrite(t *testing.T) (c *cluster, before int) {
	c = running(t, 3, 1)
	c.settle()
	a, b := c.node("a"), c.node("b")
	old, before := b.copyOfDisk(), len(c.history[0])
	c.isolate(c.node("c"))
	c.write(3)
	c.Run(10 * time.Millisecond)
	c.kill(a, b)
	b.disk = old
	c.heal()
	c.start(b)
	c.wantWaiting(b)
	return c, before
}

func TestAnOldDiskWaitsForTheOnlyOtherHolder(t *testing.T) {
	c, _ := strandWrite(t)
	c.start(c.node("a"))
	c.write(1)
	c.settle()
}

func TestVouchingGoesOnWithoutTheThird(t *testing.T) {
	c, before := strandWrite(t)
	c.forget(0, before)
	c.node("b").owed[0] = before
	c.node("b").host.VouchDisks(everyHistory)
	c.write(5)
	c.wantRestarts(true, true)

	// It returns after all, with entries that it applied and the others replaced.
	c.start(c.node("a"))
	c.settle()
}

func TestVouchingGoesOnWithoutAVoterThatReportedAndDied(t *testing.T) {
	c, before := strandWrite(t)
	a, b := c.node("a"), c.node("b")
	c.start(a)
	c.await("b to compare logs", time.Second, func() bool { return b.lists[0].group.verifier.compared })
	c.kill(a)
	c.wantWaiting(b)
	c.forget(0, before)
	b.owed[0] = before
	b.host.VouchDisks(everyHistory)
	c.write(5)
}

func TestVouchingKeepsAVoterThatJoinedWhileTheReplicaWasAway(t *testing.T) {
	c := running(t, 4, 1)
	c.settle()
	a, b := c.node("a"), c.node("b")
	c.kill(b)
	c.place(0, "a", "b", "d")
	c.await("the move", 10*time.Second, func() bool { return !c.node("c").lists[0].status.Ready })
	c.wipe(c.node("c"))
	c.start(c.node("c"))
	c.write(3)
	c.kill(a)

	// Only d has those writes. All that b knows is a, which is gone, and c, which has no replica.
	c.placements[0] = []string{"a", "b", "c"}
	c.start(b)
	c.Run(2 * time.Second)
	b.host.VouchDisks(everyHistory)
	c.write(1)
	c.place(0, "b", "c", "d")
	c.settle()
}

func TestADeposedLeaderCannotCommitWithAnOldDisk(t *testing.T) {
	c := running(t, 3, 1)
	c.settle()
	a, b := c.node("a"), c.node("b")
	old := b.copyOfDisk()
	a.m.Pause()
	c.isolate(a)
	c.await("a new leader", 2*time.Second, func() bool { return c.leader(0).node != a })
	c.write(3)

	c.kill(b)
	b.disk = old
	c.heal()
	c.cut(a, c.node("c"))
	c.start(b)
	a.m.Resume()
	if err := a.lists[0].propose(); err != nil {
		t.Fatal("the deposed leader was to believe that it still leads:", err)
	}
	a.lists[0].barrier()
	c.Run(3 * time.Second)
	c.heal()
	c.write(1)
	c.settle()
}

func TestAReplicaGivesNoSecondVoteInATermItMayHaveVotedIn(t *testing.T) {
	c := running(t, 3, 1)
	b := c.node("b")
	c.wipe(b)
	c.start(b)
	c.await("it to compare", time.Second, func() bool { return b.lists[0] != nil && b.lists[0].group.verifier.compared })

	g := b.lists[0].group
	g.elector.forgetLeader()
	best := c.leader(0).group.log.last()
	g.receive(b.host.peer("c"), envelope{message: &raftpb.Message{
		Type: raftpb.MsgVote.Enum(), Term: new(g.term()), LogTerm: &best.term, Index: &best.index,
	}})
	if g.node.BasicStatus().GetVote() == raftID("c") {
		t.Fatal("it voted for c in the term that a won")
	}
}

// The wiped replica may have acknowledged the very entry that the candidate lacks.
func TestAReplicaVotesOnlyForALogThatReachesItsFloor(t *testing.T) {
	c := running(t, 3, 1)
	c.write(3)
	c.settle()
	b, best := c.node("b"), c.leader(0).group.log.last()
	c.wipe(b)
	c.start(b)
	c.await("it to compare", time.Second, func() bool { return b.lists[0] != nil && b.lists[0].group.verifier.compared })

	g, short := b.lists[0].group, position{best.term, best.index - 1}
	if short.before(g.log.last()) {
		t.Fatal("it has caught up already, so Raft itself would refuse")
	}
	g.elector.forgetLeader()
	votesFor := func(last position) bool {
		g.receive(b.host.peer("c"), envelope{message: &raftpb.Message{
			Type: raftpb.MsgVote.Enum(), Term: new(g.term() + 1), LogTerm: &last.term, Index: &last.index,
		}})
		return g.node.BasicStatus().GetVote() == raftID("c")
	}
	if votesFor(short) {
		t.Fatal("it voted for a log that lacks a committed entry")
	}
	if !votesFor(best) {
		t.Fatal("it refused a log that has them all")
	}
}

// A voter whose promotion is in a log may already have made a quorum with the replica that was wiped.
func TestAVoterThatMayHaveBeenAddedIsWaitedFor(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.placements[0] = []string{"b", "a"}
	c.start(c.nodes...)
	c.settle()
	a, b := c.node("a"), c.node("b")
	c.place(0, "b", "a", "c")
	promoted := func(r *replicapb.Membership) bool { return len(r.Voters) == 3 }
	if !c.RunUntil(5*time.Second, func() bool { return promoted(b.lists[0].group.membership()) }) {
		t.Fatal("c was not promoted")
	}
	c.isolate(a) // before it hears that the promotion is committed
	c.write(3)

	c.wipe(b)
	c.kill(c.node("c"))
	c.heal()
	c.start(b)
	c.wantWaiting(b)
	c.start(c.node("c"))
	c.write(1)
	c.settle()
}

// A leader sends entries before it has synced them, so a learner that took them all could have the longest log after a power loss.
func TestALearnerThatWasSentUnsyncedEntriesDoesNotStopTheElection(t *testing.T) {
	c := running(t, 4, 1)
	a, d := c.node("a"), c.node("d")
	c.place(0, "a", "b", "d")
	promoting := func(r *replicapb.Membership) bool { return len(r.Voters) == 4 }
	if !c.RunUntil(5*time.Second, func() bool { return slices.ContainsFunc(a.lists[0].group.log.memberships, promoting) }) {
		t.Fatal("d was not promoted")
	}
	c.cut(a, c.node("b"))
	c.cut(a, c.node("c"))
	a.syncTime = time.Hour
	_ = a.lists[0].propose()
	c.Run(100 * time.Millisecond)
	c.kill(c.nodes...)
	c.heal()
	a.syncTime = 0
	c.start(c.nodes...)
	if a.lists[0].group.log.last().before(d.lists[0].group.log.last()) {
		t.Fatal("d's log is the longest")
	}
	c.write(1)
	c.settle()
}

// One learner is sent the promotion of another, which has yet to hear of it.
func TestTwoLearnersDoNotStopTheElection(t *testing.T) {
	c := running(t, 5, 1)
	a, d, e := c.node("a"), c.node("d"), c.node("e")
	leader := a.lists[0].group
	c.isolate(d)
	c.place(0, "a", "d", "e")
	c.isolate(e)
	c.await("two learners", 5*time.Second, func() bool { return len(leader.membership().Learners) == 2 })
	placement := leader.placement
	leader.placement = nil // holds the membership still
	c.heal()
	c.await("them to catch up", 5*time.Second, func() bool { return leader.replicator.caughtUp("d") && leader.replicator.caughtUp("e") })
	c.Run(time.Second)

	c.cut(a, c.node("b"))
	c.cut(a, c.node("c"))
	a.syncTime = time.Hour
	_ = a.lists[0].propose()
	c.Run(20 * time.Millisecond)
	c.cut(a, d)
	a.host.Place(0, placement)
	c.await("d's promotion to be proposed", time.Second, func() bool { return len(leader.log.memberships) == 1 })
	c.Run(200 * time.Millisecond)
	c.kill(c.nodes...)
	c.heal()
	a.syncTime = 0
	c.start(c.nodes...)
	for _, learner := range []*node{d, e} {
		if a.lists[0].group.log.last().before(learner.lists[0].group.log.last()) {
			t.Fatalf("%s's log is longer than the voters'", learner.name)
		}
	}
	c.write(1)
	c.settle()
}
