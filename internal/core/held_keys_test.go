package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// keysKeptAfter overwrites one record for some hours, each time under a new idempotency key, and counts the keys that West still keeps.
func keysKeptAfter(c *cluster, hours int) (kept, sent int) {
	for ; sent < hours*12; sent++ {
		c.must(west, put("acme", "a", "1", fmt.Sprint("key-", sent)))
		c.Run(5 * time.Minute)
	}
	for i := range sent {
		if c.do(west, put("acme", "a", "2", fmt.Sprint("key-", i))).GetError().GetCode() == pb.Code_CODE_IDEMPOTENCY_MISMATCH {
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
			c := newCluster(t, func(config *core.Config) { config.Shards, config.LogBudgetBytes = 1, 1000 })
			c.create("acme", west)
			if deposed {
				c.kill(east)
				c.eventually("West takes over", func() bool { return c.status(west).Deposed == east })
			}
			if kept, sent := keysKeptAfter(c, 4); kept > 2*80/5 {
				t.Fatalf("West keeps %d of the %d keys of four hours", kept, sent)
			}
		})
	}
}

func TestARetryClosesItsItemThoughTheDeposedRegionReturnsHoursLater(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.create("acme", east)
	c.strand("acme", put("acme", "a", "1", "once"))
	c.Run(59 * time.Minute)
	c.must(west, put("acme", "a", "1", "once"))
	c.Run(100 * time.Minute)
	c.bringBack(east)
	equal(c, "the ledger", c.outline(), "superseded")
}
