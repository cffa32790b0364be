package retries

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// keysKeptAfter overwrites one record for some hours, each time under a new idempotency key, and counts the keys that West still keeps.
func keysKeptAfter(c *Cluster, hours int) (kept, sent int) {
	for ; sent < hours*12; sent++ {
		c.Must(West, Put("acme", "a", "1", fmt.Sprint("key-", sent)))
		c.Run(5 * time.Minute)
	}
	for i := range sent {
		if c.Do(West, Put("acme", "a", "2", fmt.Sprint("key-", i))).GetError().GetCode() == pb.Code_CODE_IDEMPOTENCY_MISMATCH {
			kept++
		}
	}
	return kept, sent
}

// A survivor's disk is meant to be bounded by --log-budget. Retries of stranded writes are promised for an hour, so
// the keys of the first 80 minutes may be needed, and those of the last 80. The Go client and the gateway give every write a key.
func TestASurvivorHoldsOnlyTheKeysOfTheHourAfterItsTakeover(t *testing.T) {
	t.Parallel()
	for name, deposed := range map[string]bool{"control": false, "while East is deposed": true} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) { config.Shards, config.LogBudgetBytes = 1, 1000 })
			c.Create("acme", West)
			if deposed {
				c.Kill(East)
				c.Eventually("West takes over", func() bool { return c.Status(West).Deposed == East })
			}
			if kept, sent := keysKeptAfter(c, 4); kept > 2*80/5 {
				t.Fatalf("West keeps %d of the %d keys of four hours", kept, sent)
			}
		})
	}
}

func TestARetryClosesItsItemThoughTheDeposedRegionReturnsHoursLater(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Strand("acme", Put("acme", "a", "1", "once"))
	c.Run(59 * time.Minute)
	c.Must(West, Put("acme", "a", "1", "once"))
	c.Run(100 * time.Minute)
	c.BringBack(East)
	Equal(c, "the ledger", c.Outline(), "superseded")
}
