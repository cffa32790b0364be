package requests

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestStatusOfALargeRegionDoesNotConnectEveryPair(t *testing.T) {
	c := NewClusterOf(t, 18, func(config *core.Config) { config.Shards = 18 })
	asker, peers := c.Nodes[East][17], map[machine.Peer]bool{}
	status := func() (status *pb.StatusResponse) {
		asker.Core.Submit("test", []*pb.Request{{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: true}}}},
			func(r *pb.Response) { status = r.GetStatus() })
		c.RunUntil(time.Minute, func() bool { return status != nil })
		return status
	}
	c.Blocked = func(from, to machine.Peer) bool {
		if from == asker.Peer && to.Site == from.Site {
			peers[to] = true
		}
		return false
	}
	if s := status(); len(s.GetShards()) != 18 || len(peers) > 4 {
		t.Errorf("it sent to %v and learnt %v", peers, s)
	}

	// Without the directory's nodes, which hold three shards, it must ask the rest itself.
	for _, n := range c.Nodes[East][:3] {
		n.Machine.Pause()
	}
	if s := status(); len(s.GetShards()) != 15 || s.ShardsSilent != 3 {
		t.Errorf("it learnt %v", s)
	}
}
