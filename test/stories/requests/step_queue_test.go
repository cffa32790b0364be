package requests

import (
	"testing"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The loop takes callers' events in the order in which they came. Only the router's step queue lets a later caller pass a flood.
func TestARequestDoesNotWaitBehindAnotherCallersFlood(t *testing.T) {
	c := NewCluster(t)
	n := c.Next(East)
	routes := func(count int) (requests []*pb.Request) {
		for range count {
			requests = append(requests, &pb.Request{Body: &pb.Request_Routes{Routes: &pb.RoutesRequest{}}})
		}
		return requests
	}
	const batches = 8
	answered, ahead := 0, -1
	for range batches {
		n.Core.Submit("flood", routes(limits.BatchRequests), func(*pb.Response) { answered++ })
	}
	n.Core.Submit("bystander", routes(1), func(*pb.Response) { ahead = answered })
	c.Eventually("every request is answered", func() bool { return ahead >= 0 && answered == batches*limits.BatchRequests })
	if t.Logf("%d of the flood's %d requests went first", ahead, answered); ahead > limits.BatchRequests {
		t.Error("the bystander waited for more than one batch of the flood")
	}
}

// Commits take no turns at the loop. Admission lets a later one pass, even under the flood's own credential.
func TestACommitDoesNotWaitBehindAnotherTenantsFlood(t *testing.T) {
	c := NewClusterOf(t, 3, func(config *core.Config) { config.Shards = 1 })
	c.Create("flood", East)
	c.Create("bystander", East)
	n, _ := c.LeaderOf(East, "flood")
	const writes = 2000
	answered, ahead := 0, -1
	for range writes {
		n.Core.Submit("shop", []*pb.Request{Put("flood", "a", "1", "")}, func(*pb.Response) { answered++ })
	}
	n.Core.Submit("shop", []*pb.Request{Put("bystander", "a", "1", "")}, func(r *pb.Response) {
		Equal(c, "the bystander's refusal", r.GetError(), nil)
		ahead = answered
	})
	c.Eventually("every write is answered", func() bool { return ahead >= 0 && answered == writes })
	if ahead > writes/4 {
		t.Errorf("%d of the flood's %d writes went first", ahead, writes)
	}
}
