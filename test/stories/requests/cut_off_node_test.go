package requests

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

func TestANodeThatOnlyClientsReachSpeaksForNobodyElse(t *testing.T) {
	c := NewSteadyCluster(t)
	status := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	for _, n := range c.Nodes[East] {
		self := n.Machine.Self().Peer
		c.Blocked = func(from, to machine.Peer) bool { return from == self || to == self }
		c.Run(8 * time.Second)
		Equal(c, "the nodes that it calls silent", len(c.DoAt(n, status).GetStatus().NodesSilent), 2)
		for _, each := range c.Nodes[East] {
			Equal(c, "that "+each.Name+" sends clients away", each.Core.CutOff(), each == n)
		}
		refusal := c.DoAt(n, Move(West, "east")).GetError()
		Equal(c, "the refusal of a move", refusal.GetCode(), pb.Code_CODE_UNAVAILABLE)
		Equal(c, "that its outcome is unknown", refusal.OutcomeUnknown, false)

		c.Heal()
		c.Run(10 * time.Second)
		Equal(c, "that it still sends clients away", n.Core.CutOff(), false)
	}
}

func TestANodeThatOnlyClientsReachDoesNotCallItsRegionFenced(t *testing.T) {
	knownissue.Expect(t, 1114, "that it calls the region fenced is true")
	c := NewSteadyCluster(t)
	c.Create("shop", East)
	leader, followers := c.LeaderOf(East, "shop")
	self := followers[0].Machine.Self().Peer
	c.Blocked = func(from, to machine.Peer) bool { return from == self || to == self }
	c.Run(8 * time.Second)
	status := c.DoAt(followers[0], &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus()
	Equal(c, "that the region writes", c.DoAt(leader, Put("shop", "a", "1", "")).GetCommit() != nil, true)
	Equal(c, "that it calls the region fenced", status.State == "fenced", false)
}
