package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

func TestAMoveSentJustAfterACutChangesNothing(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(*cluster){
		"both ways": (*cluster).sever,
		"outward": func(c *cluster) {
			c.Blocked = func(from, to machine.Peer) bool { return from.Site.Region() == east && to.Site.Region() == west }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, tenants := newShops(t, 30)
			cut(c)
			c.refuses(pb.Code_CODE_OWNER_UNREACHABLE, east, move(west, tenants...))
			c.Run(2 * time.Second)
			c.owns(east, 30)
		})
	}
}

func TestAnAcceptedMoveGivesUpNoTenantOnceTheLinkIsCut(t *testing.T) {
	c, tenants := newShops(t, 30)
	o := c.begin(east, move(west, tenants...))
	c.sever()
	c.Run(10 * time.Second)
	for _, tenant := range tenants {
		c.must(east, put(tenant, "a", "1", ""))
	}
	equal(c, "tenants in transit", c.status(east).TenantsInTransit, 0)
	c.heal()
	c.done(east, o, 30)
}

// cutAsTenantsAreGivenUp moves tenants out of a region, and cuts the link as it applies the first shard's move.
func (c *cluster) cutAsTenantsAreGivenUp(owner pb.Region, tenants ...string) *pb.Operation {
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site.Region().Valid() && to.Site.Region() == from.Site.Region().Other() && slices.ContainsFunc(c.nodes[owner], (*node).hasMoved)
	}
	o := c.begin(owner, move(owner.Other(), tenants...))
	c.Run(time.Second)
	c.sever()
	return o
}

func (n *node) hasMoved() (moved bool) {
	n.core.Replicas(func(s *shard.Shard) bool {
		moved = len(s.State().Orders) > 0
		return !moved
	})
	return moved
}

// Both regions still reach the witness, which could say whether the move has happened.
func TestATenantThatACutCaughtInTransitGetsAWriter(t *testing.T) {
	knownissue.Expect(t, 72, "neither region takes a write")
	c, tenants := newShops(t, 1)
	c.cutAsTenantsAreGivenUp(east, tenants...)
	c.Run(time.Minute)
	write := put(tenants[0], "a", "1", "")
	if c.do(east, write.CloneVT()).GetCommit() == nil && c.do(west, write).GetCommit() == nil {
		t.Error("a minute into the cut, neither region takes a write")
	}
}

func TestTheStatusNamesTenantsThatACutCaughtInTransit(t *testing.T) {
	t.Parallel()
	for name, wayOut := range map[string]func(*cluster, *pb.Operation){
		"a heal":             func(c *cluster, o *pb.Operation) { c.heal(); c.done(east, o, 300) },
		"taking them back":   func(c *cluster, _ *pb.Operation) { c.must(east, failover(west)); c.owns(east, 300) },
		"west's taking over": func(c *cluster, _ *pb.Operation) { c.must(west, failover(east)); c.owns(west, 300) },
	} {
		t.Run(name, func(t *testing.T) {
			c, tenants := newShops(t, 300)
			o := c.cutAsTenantsAreGivenUp(east, tenants...)
			c.Run(2 * time.Second)
			status := c.status(east)
			equal(c, "tenants that West owns", c.status(west).TenantsOwned, 0)
			equal(c, "tenants in transit", status.TenantsInTransit, 300-status.TenantsOwned)
			equal(c, "those that are named", len(status.TenantsInTransitNames), limits.NamedTenants)
			for _, tenant := range status.TenantsInTransitNames {
				c.expect(pb.Code_CODE_OWNER_UNREACHABLE, east, put(tenant, "a", "1", ""))
				equal(c, "the alarm for "+tenant, c.hasAlarm(east, tenant), true)
			}
			wayOut(c, o)
			equal(c, "the alarm afterwards", c.hasAlarm(east, "no writer"), false)
		})
	}
}
