package moves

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

// Each shard is without a leader only for its own handover, but at most moments some shard is.
func TestOneHandoverAfterAnotherRaisesNoAlarm(t *testing.T) {
	c := NewClusterOf(t, 6, func(c *core.Config) { c.Shards, c.MemoryBytes = 48, 64<<20 })
	c.Converge()
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration { return usual(from, to) + 15*time.Millisecond }
	founders, asked := c.Nodes[East][:3], c.Nodes[East][5]
	for _, n := range founders {
		c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.Name, Change: "drain"}}})
	}
	var silent []string
	for end := c.Now() + time.Minute; slices.ContainsFunc(founders, func(n *Node) bool { return len(n.Core.Vitals().Replicas) > 0 }); {
		if c.Now() > end {
			t.Fatal("the founders still hold replicas")
		}
		asked.Core.Submit("admin", []*pb.Request{{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}}, func(r *pb.Response) {
			if count := r.GetStatus().GetShardsSilent(); count > 0 {
				silent = append(silent, fmt.Sprint(count, " at ", c.Now()))
			}
		})
		c.Run(10 * time.Millisecond)
	}
	if len(silent) > 0 {
		t.Errorf("statuses counted shards with no leader: %v", silent)
	}
}
