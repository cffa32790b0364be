package damage

import (
	"testing"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Two nodes have a write that West lacks. Damage takes it from one, and the other is down.
func TestADamagedLogDoesNotStandInForAnAbsentNode(t *testing.T) {
	c := NewCluster(t, TwoSites, StandingWord, func(c *core.Config) { c.Shards, c.MemoryBytes = 1, 64<<20 })
	damaged, absent, behind := c.WithAFollower()
	behind.Kill()
	c.Cut()
	token := c.Must(East, Put("acme", "b", Scrambled("b"), "")).GetCommit().Token
	written := c.Now()
	absent.Kill()
	damaged.Kill()
	spoiled := c.SpoilIn(damaged, "data/copies/log/", "b", func([]byte) bool { return true })
	Equal(c, "the count of damaged entries", spoiled, 1)
	c.StartNode(East, damaged, damaged.Disk)
	c.StartNode(East, behind, behind.Disk)
	c.Heal()

	c.Run(2 * c.Config.VouchAfter)
	if since := c.Now() - written; c.Status(West).Link.LagSeconds < since.Seconds() {
		t.Fatalf("the standing word let East go on without the write: %v", c.Status(West).Link)
	}

	c.Recover() // whose word, that no later disk will come back, is false
	c.Expect(pb.Code_CODE_LOST, West, Get("acme", "b", token))
	Equal(c, "whether a loss is listed", len(c.Losses(West)) > 0, true)
	c.StartNode(East, absent, absent.Disk)
	c.WantLedger("b:open")
}
