package budgets

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// No sender's window covers these batches, which are sent as they are written. West is slow to apply them, so they wait there.
// Its beats show only those that it has yet to propose.
func TestANodeHoldsFewOfTheLargeBatchesThatItIsSent(t *testing.T) {
	const shards = 16
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.HandoverBytes = shards, 4<<20 })
	tenants := make([]string, shards)
	for i := 0; slices.Contains(tenants, ""); i++ {
		tenant := fmt.Sprint("shop-", i)
		if id := pb.ShardOf(tenant, shards); tenants[id] == "" {
			tenants[id] = tenant
			c.Create(tenant, East)
		}
	}
	for _, n := range c.Nodes[West] {
		n.Machine.ComputeTime = time.Second
	}
	holding, most := map[uint32]bool{}, 0
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		if e := (&mirrorpb.Envelope{}); from.Site == machine.West && (topic == machine.TopicMirror || topic == machine.TopicMirrorBeat) && e.UnmarshalVT(body) == nil {
			for _, beat := range e.Beats {
				if delete(holding, beat.Shard); beat.Holding {
					holding[beat.Shard] = true
				}
			}
			most = max(most, len(holding))
		}
	}
	document := c.Noise(700_000)
	for _, tenant := range tenants {
		c.Must(East, Put(tenant, "a", document, ""))
	}
	for end := c.Now() + 20*time.Second; c.Now() < end; c.Run(time.Second) {
		Equal(c, "that a shard is taken for stalled", c.HasAlarm(West, "stalled") || c.HasAlarm(East, "stalled"), false)
	}
	c.Converge()
	if most > 3 {
		t.Fatalf("a node with a window of 1 MiB held %d batches of nearly that size", most)
	}
}
