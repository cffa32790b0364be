package requests

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// leaveNewNamesToWest has East pass on every creation. It needs a cluster with one log.
func leaveNewNamesToWest(c *Cluster) {
	c.Create("acme", East)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.BringBack(East)
}

func TestATenantThatARegionHasCreatedIsFoundThere(t *testing.T) {
	c := NewCluster(t)
	c.Converge()
	c.SlowDisks(East)
	for i := range 12 {
		name := fmt.Sprint("shop-", i)
		c.Must(East, Creation(name, West))
		c.Expect(pb.Code_CODE_NOT_FOUND, East, Get(name, "a", ""))
	}
}

func TestACreationIsNotConfirmedByARegionThatLacksIt(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	leaveNewNamesToWest(c)
	c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	Equal(c, "that the outcome is unknown", c.Do(East, Creation("shop", West)).GetError().GetOutcomeUnknown(), true)
	c.Heal()
	c.Converge()
	c.Must(East, Creation("shop", West))
}

func TestBeforeTheUpgradeACreationIsNotConfirmedByARegionThatLacksIt(t *testing.T) {
	StartBeforeUpgrade(t)
	TestACreationIsNotConfirmedByARegionThatLacksIt(t)
}

func TestAReplicaThatLagsDoesNotDenyATenant(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	leader := c.Leader(East, 0)
	lagging := c.Next(East)
	for lagging == leader {
		lagging = c.Next(East)
	}
	c.Blocked = func(from, to machine.Peer) bool {
		return from == lagging.Machine.Self().Peer || to == lagging.Machine.Self().Peer
	}
	if e := c.DoAt(leader, Creation("shop", East)).GetError(); e != nil {
		t.Fatal(e)
	}
	if e := c.DoAt(lagging, Get("shop", "a", "")).GetError(); !e.GetCode().Passing() {
		t.Fatalf("a replica that could not ask its leader answered %v", e)
	}
}

func TestTheTokenOfACreationIsGoodInTheOtherRegion(t *testing.T) {
	c := NewCluster(t)
	c.Converge()
	c.SlowDisks(East)
	for i := range 12 {
		name := fmt.Sprint("shop-", i)
		made := c.Must(West, Creation(name, West)).GetCreateTenant().GetMade()
		c.Expect(pb.Code_CODE_NOT_FOUND, East, Get(name, "a", made.GetToken()))
	}
}

// East still shows Alice's tenant when it learns of Bob's secret, which is for the tenant that has the name in West.
func TestARegionThatHasYetToRejoinForbidsNoTokenOfANewerTenant(t *testing.T) {
	InWays(t, []Way{ByACutBeforeTheUpgrade, ByOldDisks}, func(t *testing.T) {
		c := NewCluster(t, WithOneLog)
		c.Create("acme", East)
		c.Part()
		c.Must(East, CreationUnder("alice", "shop", East))
		c.Isolate(East)
		c.TakeOverInWest("acme")
		c.Must(West, CreationUnder("bob", "shop", West))
		bob := c.TokenOf(West, "bob", "shop")
		c.Must(West, bob(Put("shop", "bank", `"bob"`, "")))
		c.DropFrom(West, func(topic machine.Topic, _ []byte) bool {
			return topic == machine.TopicMirror || topic == machine.TopicMirrorBeat
		})
		for round := range 20 {
			if round == 3 {
				c.Heal()
			}
			for _, request := range []*pb.Request{Get("shop", "bank", ""), Put("shop", "bank", `"bob"`, ""), LedgerOfShop()} {
				if e := c.Do(East, bob(request)).GetError(); e.GetCode() == pb.Code_CODE_FORBIDDEN {
					t.Fatalf("East answered %v with %v", request, e)
				}
			}
			c.Run(20 * time.Millisecond)
		}
	})
}

func TestATenantWhoseCreationWasReplayedIsFound(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t, WithOneLog)
		c.Create("acme", East)
		c.Part()
		c.Must(East, Creation("first", East))
		c.Must(East, Creation("second", East))
		c.Kill(East)
		c.TakeOverInWest("acme")
		c.BringBack(East)
		items := c.Ledger(West)
		Equal(c, "the number of stranded creations", len(items), 2)

		made := c.Must(West, Resolve(items[0].Id, false)).GetResolved().GetMade()
		Equal(c, "that the replay has a token", made.GetToken() != "", true)
		c.Expect(pb.Code_CODE_NOT_FOUND, East, Get(items[0].Tenant, "a", made.GetToken()))

		c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
		Equal(c, "that the outcome is unknown", c.Do(East, Resolve(items[1].Id, false)).GetError().GetOutcomeUnknown(), true)
		if WayOf(t) == ByACutBeforeTheUpgrade { // A later level takes no write until the creation is safe.
			c.Must(West, Put(items[1].Tenant, "a", "1", "")) // after which a repeat has no token
		}
		Equal(c, "that a repeat's outcome is unknown", c.Do(East, Resolve(items[1].Id, false)).GetError().GetOutcomeUnknown(), true)
		c.Heal()
		c.Converge()
		c.Must(East, Resolve(items[1].Id, false))
	})
}
