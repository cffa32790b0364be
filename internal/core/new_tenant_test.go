package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// leaveNewNamesToWest has East pass on every creation. It needs a cluster with one log.
func (c *cluster) leaveNewNamesToWest() {
	c.create("acme", east)
	c.kill(east)
	c.awaitOwner("acme", west)
	c.bringBack(east)
}

func TestATenantThatARegionHasCreatedIsFoundThere(t *testing.T) {
	c := newCluster(t)
	c.converge()
	c.slowDisks(east)
	for i := range 12 {
		name := fmt.Sprint("shop-", i)
		c.must(east, creation(name, west))
		c.expect(pb.Code_CODE_NOT_FOUND, east, get(name, "a", ""))
	}
}

func TestACreationIsNotConfirmedByARegionThatLacksIt(t *testing.T) {
	c := newCluster(t, withOneLog)
	c.leaveNewNamesToWest()
	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	equal(c, "that the outcome is unknown", c.do(east, creation("shop", west)).GetError().GetOutcomeUnknown(), true)
	c.heal()
	c.converge()
	c.must(east, creation("shop", west))
}

func TestAReplicaThatLagsDoesNotDenyATenant(t *testing.T) {
	c := newCluster(t, withOneLog)
	c.create("acme", east)
	leader := c.leader(east, 0)
	lagging := c.next(east)
	for lagging == leader {
		lagging = c.next(east)
	}
	c.Blocked = func(from, to machine.Peer) bool {
		return from == lagging.machine.Self().Peer || to == lagging.machine.Self().Peer
	}
	if e := c.doAt(leader, creation("shop", east)).GetError(); e != nil {
		t.Fatal(e)
	}
	if e := c.doAt(lagging, get("shop", "a", "")).GetError(); !e.GetCode().Passing() {
		t.Fatalf("a replica that could not ask its leader answered %v", e)
	}
}

func TestTheTokenOfACreationIsGoodInTheOtherRegion(t *testing.T) {
	c := newCluster(t)
	c.converge()
	c.slowDisks(east)
	for i := range 12 {
		name := fmt.Sprint("shop-", i)
		made := c.must(west, creation(name, west)).GetCreateTenant().GetMade()
		c.expect(pb.Code_CODE_NOT_FOUND, east, get(name, "a", made.GetToken()))
	}
}

// East still shows Alice's tenant when it learns of Bob's secret, which is for the tenant that has the name in West.
func TestARegionThatHasYetToRejoinForbidsNoTokenOfANewerTenant(t *testing.T) {
	c := newCluster(t, withOneLog)
	c.create("acme", east)
	c.cut()
	c.must(east, creationUnder("alice", "shop", east))
	c.isolate(east)
	c.awaitOwner("acme", west)
	c.must(west, creationUnder("bob", "shop", west))
	bob := c.tokenOf(west, "bob", "shop")
	c.must(west, bob(put("shop", "bank", `"bob"`, "")))
	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool {
		return topic == machine.TopicMirror || topic == machine.TopicMirrorBeat
	})
	for round := range 20 {
		if round == 3 {
			c.heal()
		}
		for _, request := range []*pb.Request{get("shop", "bank", ""), put("shop", "bank", `"bob"`, ""), ledgerOfShop()} {
			if e := c.do(east, bob(request)).GetError(); e.GetCode() == pb.Code_CODE_FORBIDDEN {
				t.Fatalf("East answered %v with %v", request, e)
			}
		}
		c.Run(20 * time.Millisecond)
	}
}

func TestATenantWhoseCreationWasReplayedIsFound(t *testing.T) {
	c := newCluster(t, withOneLog)
	c.create("acme", east)
	c.cut()
	c.must(east, creation("first", east))
	c.must(east, creation("second", east))
	c.kill(east)
	c.awaitOwner("acme", west)
	c.bringBack(east)
	items := c.ledger(west)
	equal(c, "the number of stranded creations", len(items), 2)

	made := c.must(west, resolve(items[0].Id, false)).GetResolved().GetMade()
	equal(c, "that the replay has a token", made.GetToken() != "", true)
	c.expect(pb.Code_CODE_NOT_FOUND, east, get(items[0].Tenant, "a", made.GetToken()))

	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	equal(c, "that the outcome is unknown", c.do(east, resolve(items[1].Id, false)).GetError().GetOutcomeUnknown(), true)
	c.must(west, put(items[1].Tenant, "a", "1", "")) // after which a repeat has no token
	equal(c, "that a repeat's outcome is unknown", c.do(east, resolve(items[1].Id, false)).GetError().GetOutcomeUnknown(), true)
	c.heal()
	c.converge()
	c.must(east, resolve(items[1].Id, false))
}
