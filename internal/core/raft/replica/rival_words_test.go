package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
)

// In a whole story the order of the messages decides which rule meets a rival first, and others then make up for one that is missing.
// So these tests hand a replica one message at a time.

// hearOfAnotherHistory gives a replica a node's report of a history that lacks the last Restart, in a later term.
func hearOfAnotherHistory(g *Group, from *node, lastTerm uint64) *replicapb.Report {
	r := &replicapb.Report{
		Echo: g.verifier.nonce, Term: g.term() + 1, LastTerm: lastTerm, LastIndex: 1, Lineage: []uint64{wal.LastRestartID(g.applied.Lineage) + 1},
		Membership: g.membership(), RecoveryGeneration: g.log.head.RecoveryGeneration,
	}
	g.verifier.reports[from.name] = r
	return r
}

func TestARivalsWordThatItLeadsErasesNobodyUntilMostVotersFollowIt(t *testing.T) {
	_, a, b, third := armed(t, 0)
	g := b.lists[0].group
	word := hearOfAnotherHistory(g, a, g.term()+1)
	if g.verifier.hearLeader(b.host.peer(a.name), word); g.eraser.erasing {
		t.Fatal("b gave way to a rival that may only have been paused")
	}
	hearOfAnotherHistory(g, third, g.term()+1)
	if g.verifier.hearLeader(b.host.peer(a.name), word); !g.eraser.erasing || !g.log.head.Forked {
		t.Fatal("b has been outvoted, and should give way and report that")
	}
}

// The new leader's last report is from before its Restart. With a's, it passed for a majority against that (bug 470).
func TestALeaderThatSleptThroughARestartErasesNobody(t *testing.T) {
	c, a, b, third := armed(t, 0)
	c.isolate(a)
	a.m.Pause()
	replaced := func() bool { return c.leader(0).node != a }
	c.await("another leader", 5*time.Second, replaced)
	c.killProcess(b)
	c.start(b)
	c.await("a Restart", time.Minute, replaced)
	c.wantLossy(1)
	c.write(3)
	c.Run(time.Second)

	leader, follower := b, third
	if c.leader(0).node == third {
		leader, follower = third, b
	}
	kept := follower.lists[0]
	c.killProcess(leader)
	c.heal()
	c.Run(time.Second)
	a.m.Resume()
	c.Run(3 * time.Second)
	if follower.lists[0] != kept || kept.group.eraser.erasing {
		t.Fatal("a voter gave up acknowledged writes for a leader that had only been paused")
	}
	c.start(leader)
	c.settle()
	c.write(1)
}

func TestAReplicaWhoseCommittedEntryIsContradictedNotesTheFork(t *testing.T) {
	_, a, b, _ := armed(t, 0)
	g := b.lists[0].group
	term := hearOfAnotherHistory(g, a, 1).Term
	contradiction := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: &term, Index: new(g.applied.Index), LogTerm: &term}
	if g.screen(b.host.peer(a.name), envelope{message: contradiction}) || !g.eraser.erasing || !g.log.head.Forked {
		t.Fatalf("b should be erased, and owe the report of a loss; it has %v", g.log.head)
	}
}

func TestAVoterOfAnotherHistoryProvesNoReplicaCurrent(t *testing.T) {
	_, a, b, _ := armed(t, 0)
	g := a.lists[0].group
	standing, _ := g.prover.standingOf(b.name)
	if standing == nil {
		t.Fatal("a does not know where b stands")
	}
	standing.RestartId++
	if standing, _ = g.prover.standingOf(b.name); standing != nil {
		t.Fatal("b's term is taken to say something of a history that it has left")
	}
}
