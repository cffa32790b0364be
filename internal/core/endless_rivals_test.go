package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
)

// Each region has taken over on a false word. The link is then mended for all machines but the directories', so a shard settles on a winner.
func TestRivalsWhoseDirectoriesCannotTalkDoNotTakeOverInTurn(t *testing.T) {
	c := newClusterOf(t, 6, twoSites)
	seats := slices.Concat(nodesHolding(c, east, replica.DirectoryGroup), nodesHolding(c, west, replica.DirectoryGroup))
	tenant := tenantApartFrom(c, east, seats[:3])
	c.create(tenant, east)
	c.cut()
	c.must(west, confirmDown(east))
	c.must(east, confirmDown(west))
	c.awaitOwner(tenant, west)
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site != to.Site && slices.ContainsFunc(seats, func(n *node) bool { return n.peer == from || n.peer == to })
	}
	c.Run(time.Minute)
	equal(c, "the owner, as West has it", c.tenant(west, tenant).GetOwner(), east)
	equal(c, "East's term", c.nodes[east][0].core.Vitals().Standing.Term, 2)
	equal(c, "West's term", c.nodes[west][0].core.Vitals().Standing.Term, 2)
	c.must(east, put(tenant, "x", "1", ""))
	c.reunite()
}
