package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Each shard has one stranded commit that deleted 1.4 MB. A node has memory for only a few of those, in its jobs or on the link.
// test/hostile measures the same on real processes.
func TestTheShardsOfARejoinTakeTurnsWithTheirLargeCommits(t *testing.T) {
	const shards, recordBytes, commitBytes = 16, 700_000, 1_400_000
	c := newCluster(t, func(config *core.Config) { config.Shards, config.HandoverBytes = shards, 4<<20 })
	document, deletes := c.noise(recordBytes), make([]*pb.Request, shards)
	for i := 0; slices.Contains(deletes, nil); i++ {
		tenant := fmt.Sprint("shop-", i)
		if id := pb.ShardOf(tenant, shards); deletes[id] == nil {
			c.create(tenant, east)
			c.must(east, put(tenant, "a", document, ""))
			c.must(east, put(tenant, "b", document, ""))
			deletes[id] = put(tenant, "a", "", "")
			deletes[id].GetCommit().Ops = append(deletes[id].GetCommit().Ops, &pb.Op{Key: "b"})
		}
	}
	c.converge()
	c.strand(deletes[0].GetCommit().Tenant, deletes...)
	c.Run(5 * time.Second)

	// The link is slow, so what a node sends within half a second is all in flight at once, and those that wait do so for long.
	const delay = 500 * time.Millisecond
	usual, large, sent, mostInFlight := c.Delay, false, map[string][]time.Duration{}, 0
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		if large = topic == machine.TopicMirror && len(body) > commitBytes; large {
			sent[from.Name] = append(slices.DeleteFunc(sent[from.Name], func(at time.Duration) bool { return c.Now()-at >= delay }), c.Now())
			mostInFlight = max(mostInFlight, len(sent[from.Name]))
		}
	}
	c.Delay = func(from, to machine.Peer) time.Duration {
		if large {
			return delay
		}
		return usual(from, to)
	}
	c.heal()
	c.start(east)
	mostUnsaved := 0
	for _, n := range c.nodes[east] {
		n.machine.Slowness = 20 * time.Millisecond // so that checkpoints fall behind
	}
	for until := c.Now() + 20*time.Second; c.Now() < until; c.Run(2 * time.Millisecond) {
		for _, n := range c.nodes[east] {
			mostUnsaved = max(mostUnsaved, n.core.Pressure().Debt*int(c.config.MemoryBytes)/256) // A unit of debt is a sixteenth of a sixteenth of that.
		}
	}
	c.converge()
	equal(c, "the items of the ledger", c.status(west).StrandedOpen, shards)
	equal(c, "the most large batches that a node had in flight", mostInFlight, 1)
	if mostUnsaved > 8*commitBytes {
		t.Errorf("a node held %d MiB that it had not saved", mostUnsaved>>20)
	}
}
