package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// alike is one of many documents that a dictionary compresses well.
func alike(kind string, n int) string {
	return fmt.Sprintf(`{"kind":%q,"n":%d,"status":"confirmed","lines":[{"item":"arabica beans","quantity":12},{"item":"olive oil"}]}`, kind, n)
}

// The dictionary is made during the cut, so the survivor can only have it from stranded entries.
func TestCompressedWritesAreStrandedAndReplayed(t *testing.T) {
	for name, budget := range map[string]uint64{"rejoin": 1 << 30, "re-seed": 1000} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, func(config *core.Config) { config.LogRetention, config.LogBudgetBytes = 2*time.Second, budget })
			c.create("acme", east)
			c.converge()
			c.cut()
			const writes = 80
			for n := range writes {
				c.must(east, put("acme", "a", alike("east", n), fmt.Sprint("east", n)))
			}
			c.kill(east)
			c.awaitOwner("acme", west)
			for n := range writes {
				c.must(west, put("acme", "b", alike("west", n), fmt.Sprint("west", n)))
			}
			c.Run(5 * time.Second)
			c.heal()
			c.start(east)
			c.converge()

			for _, region := range []pb.Region{east, west} {
				last := c.ledger(region)[writes-1].Ops[0]
				equal(c, "what the last write found", string(last.Before), alike("east", writes-2))
				equal(c, "what it wrote", string(last.Value), alike("east", writes-1))
			}
			for _, item := range c.ledger(west) {
				c.must(west, resolve(item.Id, false))
			}
			c.converge()
			for _, region := range []pb.Region{east, west} {
				equal(c, "the replayed record", string(c.must(region, get("acme", "a", "")).GetGet().Value), alike("east", writes-1))
				equal(c, "the survivor's record", string(c.must(region, get("acme", "b", "")).GetGet().Value), alike("west", writes-1))
			}
			// The first was sent before there was a dictionary.
			equal(c, "the seq of a repeat", c.must(west, put("acme", "b", alike("west", 0), "west0")).GetCommit().Seq, 1)
		})
	}
}
