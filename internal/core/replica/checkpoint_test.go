package replica

import (
	"testing"
	"time"
)

// burst proposes n values to a group at once.
func (c *cluster) burst(id GroupID, n int) (done func() bool) {
	want := len(c.history[id]) + n
	for range n {
		if err := c.leader(id).propose(); err != nil {
			c.t.Fatal(err)
		}
	}
	return func() bool { return c.acknowledged[id] >= want }
}

func TestAQuietGroupIsSavedBeforeItsLogIsCutBack(t *testing.T) {
	c := running(t, 3, 2)
	quiet := c.node("a").lists[1].group
	for last := quiet.applied.Index; quiet.log.head.BaseIndex < last; {
		c.await("the busy group's writes", time.Second, c.burst(0, 10))
		c.Run(tick)
	}
	c.Run(time.Second)
	c.kill(c.nodes...)
	c.start(c.nodes...)
	c.settle()
}

func TestAQuietGroupIsSavedInTime(t *testing.T) {
	c := running(t, 1, 1)
	store := c.node("a").host.store
	if store.Unsaved() == 0 {
		t.Fatal("there is nothing to save")
	}
	c.await("a checkpoint", time.Duration(longestUnsaved+2*second)*tick, func() bool { return store.Unsaved() == 0 })
}

func TestApplyingWaitsForCheckpointsThatFallBehind(t *testing.T) {
	c := running(t, 1, 1)
	h := c.node("a").host
	most := mostUnsavedShares * unsavedShare(h.config.MemoryBytes)
	done := c.burst(0, most/20)
	c.RunUntil(time.Second, func() bool { return done() || h.store.Unsaved() > most })
	if !done() || h.store.Unsaved() > most {
		t.Fatalf("%d bytes are unsaved between turns; at most %d may be", h.store.Unsaved(), most)
	}
}

func TestASnapshotHasWhatWasKeptInMemory(t *testing.T) {
	c := running(t, 4, 1)
	c.lazy = true
	c.write(1)
	c.place(0, "a", "b", "d")
	c.settle()
}
