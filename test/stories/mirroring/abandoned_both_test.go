package mirroring

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	. "tidewell.dev/homeport/test/stories"
)

// West has taken over, and abandons its log for East. Under the shard's next leader a write is repeated, and asks for both regions.
func TestAnAbandonedLogDoesNotCountAsDelivered(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) {
		config.Shards, config.LogRetention, config.LogBudgetBytes = 1, 2*time.Second, 1000
	})
	c.Create("acme", East)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Must(West, Put("acme", "order", "1", "once"))
	c.Overspend(West, "acme")

	leader := c.Leader(West, 0)
	leader.Crash()
	c.StartNode(West, leader, leader.Disk)
	c.Run(10 * time.Second)
	repeat := Put("acme", "order", "1", "once")
	repeat.GetCommit().Both = true
	if c.Do(West, repeat).GetError() == nil {
		t.Fatal("a write was acknowledged as being in both regions, though East has been dead since before it")
	}

	c.BringBack(East)
	c.Must(West, repeat)
	Equal(c, "West's backlog", c.Status(West).Link.BacklogEvents, 0)
	c.Converge()
}
