package directory

import (
	"testing"
	"time"
)

func TestACrowdedLoopIsRelievedOnlyIfCoresAreSpareAndOnlyWhileItMustBe(t *testing.T) {
	r := settledRegion(t, "...", 12)
	loop, busy := 0.9, 0.9 // of a node that led every shard
	for _, n := range r.nodes {
		used, at := Usage{}, r.world.Now()
		n.SetUsage(func() Usage {
			share := float64(r.world.Now()-at) * float64(shardsLed(n)) / 12
			used.Loop, used.Busy, at = used.Loop+time.Duration(loop*share), used.Busy+time.Duration(busy*share), r.world.Now()
			return used
		})
	}
	expectMost := func(after time.Duration, want int) {
		t.Helper()
		r.world.Run(after)
		if most := max(shardsLed(r.nodes[0]), shardsLed(r.nodes[1]), shardsLed(r.nodes[2])); most != want {
			t.Fatalf("a node leads %d shards, not %d", most, want)
		}
	}
	expectMost(time.Minute, 12)
	busy = 0.2
	expectMost(25*time.Second, 4)
	expectMost(longestPatience+time.Minute, 4)
	loop = 0.3
	expectMost(longestPatience+time.Minute, 12)
}

func shardsLed(n *node) (led int) {
	for _, c := range n.host.Copies() {
		if c.Status.Leading && int(c.ID) < n.config.Shards {
			led++
		}
	}
	return led
}
