package core_test

import (
	"strings"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// split has each region take over from the other, which East wins. Acme and bolt must exist, one in each.
func (c *cluster) split() {
	c.cut()
	c.must(east, confirmDown(west))
	c.must(west, confirmDown(east))
	c.awaitOwner("acme", west)
	c.awaitOwner("bolt", east)
}

func (c *cluster) reunite() {
	c.heal()
	c.converge()
}

// newRivals returns two sites whose ledger has one item, a write under the key.
func newRivals(t *testing.T, key string) (c *cluster, item string) {
	c = newCluster(t, twoSites)
	c.create("acme", east)
	c.create("bolt", west)
	c.split()
	c.must(west, put("acme", "a", "1", key))
	c.reunite()
	return c, c.ledger(east)[0].Id
}

func forceReplay(id string) *pb.Request {
	request := resolve(id, false)
	request.GetResolve().Force = true
	return request
}

func TestAForcedReplayClosesItsRivalThoughTheKeyWasTaken(t *testing.T) {
	for _, when := range []string{"before the rival is filed", "after it"} {
		t.Run(when, func(t *testing.T) {
			c, id := newRivals(t, "once")
			c.split()
			c.must(west, resolve(id, false))
			c.must(east, put("acme", "a", "2", "once"))
			if when == "after it" {
				c.reunite()
			}
			c.must(east, forceReplay(id))
			c.reunite()
			equal(c, "the ledger by state", c.ledgerByState(west), [4]int{0, 1, 0, 1})
		})
	}
}

func TestAForcedReplayLeavesTheKeyToTheWriteThatTookIt(t *testing.T) {
	c, id := newRivals(t, "once")
	taker := put("acme", "a", "2", "once")
	first := c.must(east, taker.CloneVT()).GetCommit().Token
	c.must(east, forceReplay(id))
	c.converge()
	for _, region := range []pb.Region{east, west} {
		equal(c, "the answer to a repeat", c.must(region, taker.CloneVT()).GetCommit().Token, first)
	}
}

// The write that took the key is stranded with the forced replay, and is the one item left open.
func TestAStrandedForcedReplayIsClosedByTheWriteThatItRepeats(t *testing.T) {
	for _, when := range []string{"before it is filed", "after it"} {
		t.Run(when, func(t *testing.T) {
			c, id := newRivals(t, "once")
			c.split()
			c.must(west, put("acme", "a", "2", "once"))
			c.must(west, forceReplay(id))
			if when == "after it" {
				c.reunite()
			}
			c.must(east, resolve(id, false))
			c.reunite()
			equal(c, "the ledger by state", c.ledgerByState(west), [4]int{1, 1, 0, 1})
		})
	}
}

func TestReplayingAStrandedReplayClosesTheItemThatItWasOf(t *testing.T) {
	for name, key := range map[string]string{"no key": "", "a key that was taken": "once"} {
		t.Run(name, func(t *testing.T) {
			c, id := newRivals(t, key)
			c.split()
			c.must(west, put("acme", "b", "2", key))
			c.must(west, forceReplay(id))
			c.reunite()
			c.must(east, resolve(c.ledger(east)[2].Id, false))
			c.converge()
			equal(c, "the first item", c.ledger(west)[0].State, pb.StrandedState_STRANDED_STATE_SUPERSEDED)
		})
	}
}

// West is frozen, before or after its shards have taken over, and East is truly told that it is down.
// So East's takeover wins, and West must not wake to say that East's write is stranded.
func TestASurvivorWithoutALeaseStrandsNothing(t *testing.T) {
	for when, survived := range map[string]time.Duration{"before its shards take over": time.Second, "after it": 7 * time.Second} {
		t.Run(when, func(t *testing.T) {
			c := newCluster(t, twoSites)
			c.create("acme", east)
			c.cut()
			token := c.must(east, put("acme", "a", "1", "")).GetCommit().Token
			c.freeze(east)
			c.must(west, confirmDown(east))
			c.Run(survived)
			owner := c.tenant(west, "acme").Owner
			c.freeze(west)
			c.thaw(east)
			c.Run(6 * time.Second)
			c.must(east, confirmDown(west))
			c.Run(7 * time.Second)

			c.thaw(west)
			c.Run(7 * time.Second)
			equal(c, "the owner that West knows", c.tenant(west, "acme").Owner, owner)
			for range c.nodes[west] {
				c.expect(pb.Code_CODE_NOT_CAUGHT_UP, west, get("acme", "a", token))
			}
			c.reunite()
			c.must(west, get("acme", "a", token))
		})
	}
}

func TestASurvivorThatLostItsLeaseSaysSoAndGoesOnWhenVouchedFor(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	c.kill(east)
	c.must(west, confirmDown(east))
	c.freeze(west)
	c.Run(10 * time.Second)
	c.thaw(west)
	c.Run(20 * time.Second)
	advised := func() bool { return strings.Contains(strings.Join(c.status(west).Alarms, "\n"), "homeport recover") }
	equal(c, "the owner", c.tenant(west, "acme").Owner, east)
	equal(c, "that a vouch is advised", advised(), true)
	c.must(west, vouch("region"))
	c.awaitOwner("acme", west)
	c.must(west, put("acme", "a", "1", ""))
	equal(c, "that a vouch is still advised", advised(), false)
}

func TestStrandedIsProvisionalUntilTheDeposedRegionHasRejoined(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	c.create("bolt", west)
	c.cut()
	revived := c.must(east, put("acme", "a", "1", "")).GetCommit().Token
	stranded := c.must(west, put("bolt", "a", "1", "")).GetCommit().Token
	c.split()
	provisional := func(region pb.Region, tenant, token string) bool {
		return c.expect(pb.Code_CODE_STRANDED, region, get(tenant, "a", token)).GetError().Provisional
	}
	equal(c, "the loser's word is provisional", provisional(west, "acme", revived), true)
	equal(c, "the winner's word is provisional", provisional(east, "bolt", stranded), true)
	c.reunite()
	for _, region := range []pb.Region{east, west} {
		c.must(region, get("acme", "a", revived))
		equal(c, "the last word is provisional", provisional(region, "bolt", stranded), false)
	}
}

// East had forgotten how to undo the write, since West had it. Then West took over from disks that lacked it.
func TestAnItemSaysWhenWhatItOverwroteIsUnknown(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	c.must(east, put("acme", "a", "1", ""))
	c.converge()
	old := c.disks(west)
	c.must(east, put("acme", "a", "2", ""))
	c.Run(30 * time.Second)
	c.kill(east)
	c.restartWith(west, old)
	c.takeOverWithTheDisksThatAreLeft(west)
	c.awaitOwner("acme", west)
	c.start(east)
	c.converge()

	item := c.ledger(east)[0]
	equal(c, "its before is unknown", item.BeforeUnknown, true)
	c.expect(pb.Code_CODE_PRECONDITION_FAILED, west, resolve(item.Id, false))
	c.must(west, forceReplay(item.Id))
	c.converge() // a read without a token may go to a follower that has yet to apply the replay
	equal(c, "the record", string(c.must(west, get("acme", "a", "")).GetGet().Value), "2")
}

func (c *cluster) freeze(region pb.Region) {
	for _, n := range c.nodes[region] {
		n.machine.Pause()
	}
}

func (c *cluster) thaw(region pb.Region) {
	for _, n := range c.nodes[region] {
		n.machine.Resume()
	}
}

func TestARegionSaysWhenItRestsOnAnOperatorsWord(t *testing.T) {
	c := newCluster(t, twoSites)
	warns := func(region pb.Region, of string) bool {
		return strings.Contains(strings.Join(c.status(region).Alarms, "\n"), of)
	}
	c.cut()
	c.freeze(east)
	c.must(west, confirmDown(east))
	c.Run(10 * time.Second)
	c.thaw(east)
	c.Run(3 * time.Second)
	equal(c, "that West warns of the word", warns(west, "took over on an operator's word"), true)
	equal(c, "that East says why it waits", c.waitsFor(east, pb.WaitRegionUnconfirmed), true)
	c.must(east, vouch("region"))
	c.Run(time.Second)
	equal(c, "that East warns of the word", warns(east, "an operator vouched"), true)
	c.reunite()
	equal(c, "that either still warns", warns(east, "operator") || warns(west, "operator"), false)
}
