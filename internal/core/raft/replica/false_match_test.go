package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// a has writes that were never committed. A leader among copies of the nodes begins a term after them, and a gets only
// that empty entry. The group's own leader begins the same term at the same index.
func TestLogsThatShareOnlyATermsEmptyEntryDoNotMatch(t *testing.T) {
	c := running(t, 3, 1)
	c.settle()
	stale := c.node("a").lists[0].group
	c.isolate(c.node("a"))
	for range 10 {
		c.burst(0, 1)
		c.Run(10 * time.Millisecond)
	}
	c.Run(5 * time.Second)
	electAgain := func() {
		leader := c.leader(0).group
		leader.replicator.yieldToTerm(leader.term() + 1)
		c.Run(5 * time.Second)
	}
	last := position{stale.log.last().term, c.leader(0).group.log.last().index}
	electAgain()
	begun := position{c.leader(0).group.term(), last.index + 1}
	if !stale.log.holds(last) || !c.leader(0).group.log.holds(begun) {
		t.Fatalf("the logs do not have %v and %v", last, begun)
	}
	c.leader(0).group.BeginHistory()
	stale.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(raftID("b")), To: new(raftID("a")),
		Term: &begun.term, LogTerm: &last.term, Index: &last.index,
		Entries: []*raftpb.Entry{{Term: &begun.term, Index: &begun.index}},
	})
	c.write(1)
	electAgain()

	c.heal()
	c.write(1)
	c.settle()
}

func TestALogThatIsTrimmedAtATermsEmptyEntryStillHasItsAnchor(t *testing.T) {
	c := running(t, 3, 1)
	c.write(3)
	c.settle()
	former := c.leader(0).group
	anchor := former.log.last()
	former.replicator.yieldToTerm(former.term() + 1)
	c.Run(5 * time.Second)

	g := c.leader(0).group
	begun, _ := g.log.Term(anchor.index + 1)
	trimmed := historian{&Group{
		applied: g.applied,
		log:     &raftLog{head: &replicapb.Head{BaseTerm: begun, BaseIndex: anchor.index + 1}},
	}}
	if got := trimmed.anchorOf(anchor.index + 1); got != anchor {
		t.Errorf("as a leader it names %v, want %v", got, anchor)
	}
	if trimmed.lacksAnchor(anchor) || !trimmed.lacksAnchor(position{anchor.term - 1, anchor.index}) {
		t.Error("as a follower it does not tell its own anchor from another")
	}
}
