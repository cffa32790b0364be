package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
)

// West has taken over, and abandons its log for East. Under the shard's next leader a write is repeated, and asks for both regions.
func TestAnAbandonedLogDoesNotCountAsDelivered(t *testing.T) {
	c := newCluster(t, func(config *core.Config) {
		config.Shards, config.LogRetention, config.LogBudgetBytes = 1, 2*time.Second, 1000
	})
	c.create("acme", east)
	c.kill(east)
	c.awaitOwner("acme", west)
	c.must(west, put("acme", "order", "1", "once"))
	c.overspend(west, "acme")

	leader := c.leader(west, 0)
	leader.crash()
	c.startNode(west, leader, leader.disk)
	c.Run(10 * time.Second)
	repeat := put("acme", "order", "1", "once")
	repeat.GetCommit().Both = true
	if c.do(west, repeat).GetError() == nil {
		t.Fatal("a write was acknowledged as being in both regions, though East has been dead since before it")
	}

	c.bringBack(east)
	c.must(west, repeat)
	equal(c, "West's backlog", c.status(west).Link.BacklogEvents, 0)
	c.converge()
}
