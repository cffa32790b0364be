package replica

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// dropRaftTo loses Raft's messages and the reports that are sent to a node, but not the pulses, until
// the returned function is called.
func (c *cluster) dropRaftTo(n *node) (mend func()) {
	usual, drop := c.Blocked, false
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, _ []byte) {
		drop = to.Address == n.name && topic == machine.TopicRaft
	}
	c.Blocked = func(from, to machine.Peer) bool { return drop || usual(from, to) }
	return func() { c.Sent, c.Blocked = nil, usual }
}

// The group drops c and changes its leader, and c hears of neither. The old leader's node stays up.
func TestAReplicaThatBelievesInAnOldLeaderCanBeAddedAgain(t *testing.T) {
	c := running(t, 4, 1)
	c.settle()
	stale := c.node("c").lists[0]
	mend := c.dropRaftTo(stale.node)
	for _, name := range []string{"a", "b", "d"} {
		c.node(name).host.Place(0, []string{"b", "a", "d"})
	}
	c.await("the move", 10*time.Second, func() bool { l := c.leader(0); return l != nil && l.node.name == "b" && l.group.settled() })
	if stale.status.Leader != "a" {
		t.Fatalf("c was to go on believing in a, but has %+v", stale.status)
	}
	mend()
	c.place(0, "b", "a", "c")
	c.settle()
}
