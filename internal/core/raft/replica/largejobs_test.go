package replica

import (
	"testing"
	"time"
)

func TestLargeJobsTakeTurnsAndSmallOnesNeverWait(t *testing.T) {
	const large, small = 6, GroupID(6)
	c := newCluster(t, 1, 3, large+1)
	c.memory, c.jobBytes = 1<<20, 4<<20
	c.start(c.nodes...)
	c.settle()
	slow := c.node("c")
	slow.syncTime = 10 * time.Second // so nothing is saved meanwhile
	for id := range GroupID(large) {
		slow.lists[id].group.SetJobBytes(1 << 20)
	}
	c.ballast = make([]byte, 1<<20)
	for id := range GroupID(large) {
		c.burst(id, 1)
	}
	c.Run(time.Second)
	if unsaved := slow.host.store.Unsaved(); unsaved < 1<<20 || unsaved > c.jobBytes {
		t.Errorf("%d bytes are unsaved; at most %d may be", unsaved, c.jobBytes)
	}

	c.ballast = nil
	c.await("the small group's write", time.Second, c.burst(small, 1))
	c.await("the slow node to apply it", time.Second, func() bool { return slow.lists[small].length == len(c.history[small]) })

	slow.syncTime = 0
	c.Run(10 * time.Second)
	c.settle()
}
