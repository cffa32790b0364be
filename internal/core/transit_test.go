package core_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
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

// Both regions still reach the witness, which passes the move on.
func TestATenantThatACutCaughtInTransitGetsAWriter(t *testing.T) {
	c, tenants := newShops(t, 1)
	c.cutAsTenantsAreGivenUp(east, tenants...)
	c.Run(time.Minute)
	write := put(tenants[0], "a", "1", "")
	if c.do(east, write.CloneVT()).GetCommit() == nil && c.do(west, write).GetCommit() == nil {
		t.Error("a minute into the cut, neither region takes a write")
	}
}

// The move is behind many writes. Nothing that follows the move crosses.
func TestTheWitnessPassesOnTheLogUpToAMoveAndCannotReadOrChangeIt(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.Shards, config.MemoryBytes = 1, 64<<20 })
	c.create("acme", east)
	c.create("bolt", east)
	c.dropFrom(east, func(topic machine.Topic, body []byte) bool { return topic == machine.TopicMirror })
	for i := range 30 {
		c.must(east, put("acme", fmt.Sprint("secret-", i), noise(i, 10<<10), ""))
	}
	o := c.begin(east, move(west, "acme"))
	c.eventually("East gives acme up", func() bool { return c.tenant(east, "acme").GetOwner() == west })
	c.sever()
	c.must(east, put("bolt", "later", "1", ""))

	parcels, spoil := 0, true
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		if topic == machine.TopicParcel && from.Site == machine.Witness {
			equal(c, "that the witness can read a key", bytes.Contains(body, []byte("secret-")), false)
			if parcels++; spoil {
				body[len(body)/2] ^= 1
			}
		}
	}
	c.Run(20 * time.Second)
	equal(c, "that parcels were passed on", parcels > 0, true)
	equal(c, "the tenants in transit, while those are changed", c.status(east).TenantsInTransit, 1)
	c.expect(pb.Code_CODE_NOT_FOUND, west, get("acme", "secret-0", ""))
	for _, region := range []pb.Region{east, west} {
		equal(c, "that a timeout has given acme a writer", c.do(region, put("acme", "a", "0", "")).GetCommit() != nil, false)
	}

	spoil = false
	c.awaitOwner("acme", west)
	c.must(west, get("acme", "secret-29", ""))
	c.must(west, put("acme", "a", "1", ""))
	c.expect(pb.Code_CODE_OWNER_UNREACHABLE, east, put("acme", "a", "2", ""))
	c.expect(pb.Code_CODE_NOT_FOUND, west, get("bolt", "later", ""))
	c.Run(time.Second)
	equal(c, "the tenants in transit", c.status(east).TenantsInTransit, 0)
	c.heal()
	c.done(east, o, 1)
	c.converge()
	equal(c, "the writes in the ledger", len(c.ledger(east)), 0)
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
