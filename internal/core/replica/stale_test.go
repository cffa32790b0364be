package replica

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// drop loses the messages that match, until the returned function is called.
func (c *cluster) drop(matches func(to string, topic machine.Topic, body []byte) bool) (mend func()) {
	usual, matched := c.Blocked, false
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		matched = matches(to.Address, topic, body)
	}
	c.Blocked = func(from, to machine.Peer) bool { return matched || usual(from, to) }
	return func() { c.Sent, c.Blocked = nil, usual }
}

// The group drops c and changes its leader, and c hears of neither. The old leader's node stays up.
func TestAReplicaThatBelievesInAnOldLeaderCanBeAddedAgain(t *testing.T) {
	c := running(t, 4, 1)
	c.settle()
	stale := c.node("c").lists[0]
	mend := c.drop(func(to string, topic machine.Topic, _ []byte) bool { return to == "c" && topic == machine.TopicRaft })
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
