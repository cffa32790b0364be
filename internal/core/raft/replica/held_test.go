package replica

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// b is erased, and takes the whole log before any snapshot comes. Then its leader dies, and c is behind (bug 395).
func TestAnErasedReplicaThatHasTheLongestLogStands(t *testing.T) {
	c := running(t, 3, 1)
	c.settle()
	a, b, behind := c.node("a"), c.node("b"), c.node("c")
	sent, blocked, isSnapshot := c.Sent, c.Blocked, false
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		isSnapshot = topic == machine.TopicSnapshot
	}
	c.Blocked = func(from, to machine.Peer) bool { return isSnapshot || blocked(from, to) }
	c.await("a checkpoint", 10*time.Minute, func() bool { return b.lists[0].group.checkpointer.saved > 0 })
	b.lists[0].group.eraser.erase("the test says so")
	c.Run(time.Second)
	c.isolate(behind)
	c.write(3)
	if g := b.lists[0].group; g.holder.held == nil || g.membership() != nil {
		t.Fatal("b was to have applied nothing")
	}

	c.kill(a)
	c.heal()
	c.Sent, c.Blocked = sent, blocked
	c.Run(time.Minute)
	c.write(1)
	c.start(a)
	c.settle()
}
