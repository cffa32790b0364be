package moves

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestAMoveSentJustAfterACutChangesNothing(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(*Cluster){
		"both ways": (*Cluster).Sever,
		"outward": func(c *Cluster) {
			c.Blocked = func(from, to machine.Peer) bool { return from.Site.Region() == East && to.Site.Region() == West }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, tenants := newShops(t, 30)
			cut(c)
			refuses(c, pb.Code_CODE_OWNER_UNREACHABLE, East, Move(West, tenants...))
			c.Run(2 * time.Second)
			c.Owns(East, 30)
		})
	}
}

func TestAnAcceptedMoveGivesUpNoTenantOnceTheLinkIsCut(t *testing.T) {
	c, tenants := newShops(t, 30)
	o := c.Begin(East, Move(West, tenants...))
	c.Sever()
	c.Run(10 * time.Second)
	for _, tenant := range tenants {
		c.Must(East, Put(tenant, "a", "1", ""))
	}
	Equal(c, "tenants in transit", c.Status(East).TenantsInTransit, 0)
	c.Heal()
	c.Done(East, o, 30)
}

// Both regions still reach the witness, which passes the move on.
func TestATenantThatACutCaughtInTransitGetsAWriter(t *testing.T) {
	c, tenants := newShops(t, 1)
	c.CutAsTenantsAreGivenUp(East, tenants...)
	c.Run(time.Minute)
	write := Put(tenants[0], "a", "1", "")
	if c.Do(East, write.CloneVT()).GetCommit() == nil && c.Do(West, write).GetCommit() == nil {
		t.Error("a minute into the cut, neither region takes a write")
	}
}

// The move is behind many writes. Nothing that follows the move crosses.
func TestTheWitnessPassesOnTheLogUpToAMoveAndCannotReadOrChangeIt(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.MemoryBytes = 1, 64<<20 })
	c.Create("acme", East)
	c.Create("bolt", East)
	c.DropFrom(East, func(topic machine.Topic, body []byte) bool { return topic == machine.TopicMirror })
	for i := range 30 {
		c.Must(East, Put("acme", fmt.Sprint("secret-", i), Noise(i, 10<<10), ""))
	}
	o := c.Begin(East, Move(West, "acme"))
	c.Eventually("East gives acme up", func() bool { return c.Tenant(East, "acme").GetOwner() == West })
	c.Sever()
	c.Must(East, Put("bolt", "later", "1", ""))

	parcels, spoil := 0, true
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		if topic == machine.TopicParcel && from.Site == machine.Witness {
			Equal(c, "that the witness can read a key", bytes.Contains(body, []byte("secret-")), false)
			if parcels++; spoil {
				body[len(body)/2] ^= 1
			}
		}
	}
	c.Run(20 * time.Second)
	Equal(c, "that parcels were passed on", parcels > 0, true)
	Equal(c, "the tenants in transit, while those are changed", c.Status(East).TenantsInTransit, 1)
	c.Expect(pb.Code_CODE_NOT_FOUND, West, Get("acme", "secret-0", ""))
	for _, region := range []pb.Region{East, West} {
		Equal(c, "that a timeout has given acme a writer", c.Do(region, Put("acme", "a", "0", "")).GetCommit() != nil, false)
	}

	spoil = false
	c.AwaitOwner("acme", West)
	c.Must(West, Get("acme", "secret-29", ""))
	c.Must(West, Put("acme", "a", "1", ""))
	c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, East, Put("acme", "a", "2", ""))
	c.Expect(pb.Code_CODE_NOT_FOUND, West, Get("bolt", "later", ""))
	c.Run(time.Second)
	Equal(c, "the tenants in transit", c.Status(East).TenantsInTransit, 0)
	c.Heal()
	c.Done(East, o, 1)
	c.Converge()
	Equal(c, "the writes in the ledger", len(c.Ledger(East)), 0)
}

func TestTheStatusNamesTenantsThatACutCaughtInTransit(t *testing.T) {
	t.Parallel()
	for name, wayOut := range map[string]func(*Cluster, *pb.Operation){
		"a heal":             func(c *Cluster, o *pb.Operation) { c.Heal(); c.Done(East, o, 300) },
		"taking them back":   func(c *Cluster, _ *pb.Operation) { c.Must(East, Failover(West)); c.Owns(East, 300) },
		"west's taking over": func(c *Cluster, _ *pb.Operation) { c.Must(West, Failover(East)); c.Owns(West, 300) },
	} {
		t.Run(name, func(t *testing.T) {
			c, tenants := newShops(t, 300)
			o := c.CutAsTenantsAreGivenUp(East, tenants...)
			c.Run(2 * time.Second)
			status := c.Status(East)
			Equal(c, "tenants that West owns", c.Status(West).TenantsOwned, 0)
			Equal(c, "tenants in transit", status.TenantsInTransit, 300-status.TenantsOwned)
			Equal(c, "those that are named", len(status.TenantsInTransitNames), limits.NamedTenants)
			for _, tenant := range status.TenantsInTransitNames {
				c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, East, Put(tenant, "a", "1", ""))
				Equal(c, "the alarm for "+tenant, c.HasAlarm(East, tenant), true)
			}
			wayOut(c, o)
			Equal(c, "the alarm afterwards", c.HasAlarm(East, "no writer"), false)
		})
	}
}
