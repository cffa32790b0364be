package requests

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestTheOtherRegionIsShownWhileItAnswers(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Converge()
	status := &pb.Request{Far: true, Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	remote := c.Must(West, status).GetStatus()
	Equal(c, "region", remote.Region, East)
	Equal(c, "tenants owned", remote.TenantsOwned, 1)

	c.Cut()
	c.Expect(pb.Code_CODE_UNAVAILABLE, West, status)
	c.Heal()
	c.Eventually("east answers again", func() bool { return c.Do(West, status).GetStatus() != nil })
}

func TestTheOtherRegionIsShownWhileAnyOfItsNodesAnswers(t *testing.T) {
	status := &pb.Request{Far: true, Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	nodes := &pb.Request{Far: true, Body: &pb.Request_ListNodes{ListNodes: &pb.ListNodesRequest{}}}
	c := NewSteadyCluster(t)
	c.Converge()
	c.Nodes[East][0].Kill()
	c.Nodes[East][1].Kill()
	for range 10 {
		c.Run(time.Second)
		answer := c.DoAt(c.Nodes[West][0], status.CloneVT())
		Equal(c, "the region that answers", answer.GetStatus().GetRegion(), East)
		c.DoAt(c.Nodes[West][0], nodes.CloneVT()) // It times out, since East has no directory.
	}
}

// The API refuses these too, but the receiver does not rely on that.
func TestNoOrderCrossesTheLinkAsAQuestion(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Converge()
	c.Expect(pb.Code_CODE_INVALID, West, &pb.Request{Far: true, Body: &pb.Request_Move{Move: &pb.MoveRequest{To: West, Tenants: []string{"acme"}}}})
}
