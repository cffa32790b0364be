package budgets

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Each shard has one stranded commit that deleted 1.4 MB. A node has memory for only a few of those, in its jobs or on the link.
// test/hostile measures the same on real processes.
func TestTheShardsOfARejoinTakeTurnsWithTheirLargeCommits(t *testing.T) {
	const shards, recordBytes, commitBytes = 16, 700_000, 1_400_000
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.HandoverBytes = shards, 4<<20 })
	document, deletes := c.Noise(recordBytes), make([]*pb.Request, shards)
	for i := 0; slices.Contains(deletes, nil); i++ {
		tenant := fmt.Sprint("shop-", i)
		if id := pb.ShardOf(tenant, shards); deletes[id] == nil {
			c.Create(tenant, East)
			c.Must(East, Put(tenant, "a", document, ""))
			c.Must(East, Put(tenant, "b", document, ""))
			deletes[id] = Put(tenant, "a", "", "")
			deletes[id].GetCommit().Ops = append(deletes[id].GetCommit().Ops, &pb.Op{Key: "b"})
		}
	}
	c.Converge()
	c.Strand(deletes[0].GetCommit().Tenant, deletes...)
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
	c.Heal()
	c.StartRegion(East)
	mostUnsaved := 0
	for _, n := range c.Nodes[East] {
		n.Machine.Slowness = 20 * time.Millisecond // so that checkpoints fall behind
	}
	for until := c.Now() + 20*time.Second; c.Now() < until; c.Run(2 * time.Millisecond) {
		for _, n := range c.Nodes[East] {
			mostUnsaved = max(mostUnsaved, n.Core.Pressure().Debt*int(c.Config.MemoryBytes)/256) // A unit of debt is a sixteenth of a sixteenth of that.
		}
	}
	c.Converge()
	Equal(c, "the items of the ledger", c.Status(West).StrandedOpen, shards)
	Equal(c, "the most large batches that a node had in flight", mostInFlight, 1)
	if mostUnsaved > 8*commitBytes {
		t.Errorf("a node held %d MiB that it had not saved", mostUnsaved>>20)
	}
}
