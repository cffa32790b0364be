package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/test/knownissue"
)

// a has writes that were never committed. A leader among copies of the nodes begins a term after them, and a gets only
// that empty entry. The group's own leader begins the same term at the same index.
func TestLogsThatShareOnlyATermsEmptyEntryDoNotMatch(t *testing.T) {
	knownissue.Expect(t, 500, "a applied .* against the others")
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
