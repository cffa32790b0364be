package requests

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

func TestALeaderThatIsCutOffFromTheDirectoryGivesWay(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 6))
	leader, seats := c.ShardLeader(), c.Seats()
	c.Blocked = func(from, to machine.Peer) bool {
		return from == leader.Peer && IsAt(seats, to) || to == leader.Peer && IsAt(seats, from)
	}
	c.Run(6 * time.Second)
	c.DemandEveryWrite(20 * time.Second)
	for _, n := range []*Node{seats[0], c.Nodes[West][0]} {
		Equal(c.Cluster, "the refusal at "+n.Name, c.DoAt(n, Put(c.TenantName, "x", "2", "")).GetError(), nil)
	}
}
