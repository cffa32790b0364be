package requests

import (
	"testing"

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
