package takeovers

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// Each region has taken over on a false word. The link is then mended for all machines but the directories', so a shard settles on a winner.
func TestRivalsWhoseDirectoriesCannotTalkDoNotTakeOverInTurn(t *testing.T) {
	c := NewClusterOf(t, 6, TwoSites)
	seats := slices.Concat(NodesHolding(c, East, replica.DirectoryGroup), NodesHolding(c, West, replica.DirectoryGroup))
	tenant := TenantApartFrom(c, East, seats[:3])
	c.Create(tenant, East)
	c.Cut()
	c.Must(West, ConfirmDown(East))
	c.Must(East, ConfirmDown(West))
	c.AwaitOwner(tenant, West)
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site != to.Site && slices.ContainsFunc(seats, func(n *Node) bool { return n.Peer == from || n.Peer == to })
	}
	c.Run(time.Minute)
	Equal(c, "the owner, as West has it", c.Tenant(West, tenant).GetOwner(), East)
	Equal(c, "East's term", c.Nodes[East][0].Core.Vitals().Standing.Term, 2)
	Equal(c, "West's term", c.Nodes[West][0].Core.Vitals().Standing.Term, 2)
	c.Must(East, Put(tenant, "x", "1", ""))
	c.Reunite()
}
