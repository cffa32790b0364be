package replica

import (
	"testing"
	"time"
)

// The replica was being sent a snapshot when it was elected, and its group then fell idle. A node takes only two at a time.
func TestAnIdleLeaderGivesUpASnapshotThatItWasBeingSent(t *testing.T) {
	c := running(t, 3, 1)
	leader := c.leader(0)
	h, g := leader.node.host, leader.group
	leader.node.m.Post(func() {
		h.receiving++
		g.snapshotter.incoming = &incoming{from: h.peer("b"), deadline: h.now + transferTimeout}
		g.wake()
	})
	c.Run(10 * time.Second)
	if h.receiving != 0 {
		t.Fatal("the snapshot still takes up a place")
	}
}
