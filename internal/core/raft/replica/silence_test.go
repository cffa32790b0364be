package replica

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/peers"
)

// stall pauses the leader of group 0 for a while, and reports whether that cost an election.
func (c *cluster) stall(lasts time.Duration) (elected bool) {
	leader := c.leader(0)
	term := leader.status.RaftTerm
	leader.node.m.Pause()
	c.Run(lasts)
	leader.node.m.Resume()
	c.Run(5 * time.Second)
	c.settle()
	return c.leader(0).status.RaftTerm != term
}

func TestOnlyASteadyNodeIsGivenUpQuickly(t *testing.T) {
	const hiccup = 550 * time.Millisecond
	c := running(t, 3, 1)
	if !c.stall(hiccup) {
		t.Fatal("a node that had never been late was waited for")
	}
	for range 20 {
		if c.stall(hiccup) {
			t.Fatal("a node that often stalls lost its lead")
		}
	}
	if !c.stall(time.Second) {
		t.Fatal("a node that often stalls was waited for too long")
	}
	c.Run(time.Duration(peers.UnsteadyFor) * tick)
	if !c.stall(hiccup) {
		t.Fatal("a node that has long been steady again was waited for")
	}
}
