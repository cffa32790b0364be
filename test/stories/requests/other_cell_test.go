package requests

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

func wantServedAt(c ShardApart, n *Node) {
	c.Helper()
	if refusal := c.DoAt(n, Put(c.TenantName, "a", "1", "a")).GetError(); refusal != nil {
		c.Fatalf("%s refuses the other cell's write: %v", n.Name, refusal)
	}
	Equal(c.Cluster, "the read's error", c.DoAt(n, Get(c.TenantName, "a", "")).GetError(), nil)
}

func TestANodeServesACellThatOnlyTheDirectorysLeaderCannotHear(t *testing.T) {
	c := NewShardApart(t)
	leader, cell := c.DirectoryLeader(), c.Machines[East]
	c.Blocked = func(from, to machine.Peer) bool {
		return from == leader.Peer && IsAt(cell, to) || IsAt(cell, from) && to == leader.Peer
	}
	c.Run(40 * time.Second)
	for _, n := range Without(c.Seats(), []*Node{leader}) {
		wantServedAt(c, n)
	}
}

func TestANodeServesACellWhoseLeaderAloneItCannotHear(t *testing.T) {
	knownissue.Expect(t, 2417, "refuses the other cell's write")
	c := NewShardApart(t)
	leader, asked := c.ShardLeader(), Without(c.Seats(), []*Node{c.DirectoryLeader()})[0]
	c.Blocked = func(from, to machine.Peer) bool { return from == leader.Peer && to == asked.Peer }
	c.Run(40 * time.Second)
	wantServedAt(c, asked)
}
