package takeovers

import (
	"strings"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// split has each region take over from the other, which East wins. Acme and bolt must exist, one in each.
func split(c *Cluster) {
	c.Cut()
	c.Must(East, ConfirmDown(West))
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	c.AwaitOwner("bolt", East)
}

// newRivals returns two sites whose ledger has one item, a write under the key.
func newRivals(t *testing.T, key string) (c *Cluster, item string) {
	c = NewCluster(t, TwoSites)
	c.Create("acme", East)
	c.Create("bolt", West)
	split(c)
	c.Must(West, Put("acme", "a", "1", key))
	c.Reunite()
	return c, c.Ledger(East)[0].Id
}

func forceReplay(id string) *pb.Request {
	request := Resolve(id, false)
	request.GetResolve().Force = true
	return request
}

func TestAForcedReplayClosesItsRivalThoughTheKeyWasTaken(t *testing.T) {
	for _, when := range []string{"before the rival is filed", "after it"} {
		t.Run(when, func(t *testing.T) {
			c, id := newRivals(t, "once")
			split(c)
			c.Must(West, Resolve(id, false))
			c.Must(East, Put("acme", "a", "2", "once"))
			if when == "after it" {
				c.Reunite()
			}
			c.Must(East, forceReplay(id))
			c.Reunite()
			Equal(c, "the ledger by state", ledgerByState(c, West), [4]int{0, 1, 0, 1})
		})
	}
}

func TestAForcedReplayLeavesTheKeyToTheWriteThatTookIt(t *testing.T) {
	c, id := newRivals(t, "once")
	taker := Put("acme", "a", "2", "once")
	first := c.Must(East, taker.CloneVT()).GetCommit().Token
	c.Must(East, forceReplay(id))
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the answer to a repeat", c.Must(region, taker.CloneVT()).GetCommit().Token, first)
	}
}

// The write that took the key is stranded with the forced replay, and is the one item left open.
func TestAStrandedForcedReplayIsClosedByTheWriteThatItRepeats(t *testing.T) {
	for _, when := range []string{"before it is filed", "after it"} {
		t.Run(when, func(t *testing.T) {
			c, id := newRivals(t, "once")
			split(c)
			c.Must(West, Put("acme", "a", "2", "once"))
			c.Must(West, forceReplay(id))
			if when == "after it" {
				c.Reunite()
			}
			c.Must(East, Resolve(id, false))
			c.Reunite()
			Equal(c, "the ledger by state", ledgerByState(c, West), [4]int{1, 1, 0, 1})
		})
	}
}

func TestReplayingAStrandedReplayClosesTheItemThatItWasOf(t *testing.T) {
	for name, key := range map[string]string{"no key": "", "a key that was taken": "once"} {
		t.Run(name, func(t *testing.T) {
			c, id := newRivals(t, key)
			split(c)
			c.Must(West, Put("acme", "b", "2", key))
			c.Must(West, forceReplay(id))
			c.Reunite()
			c.Must(East, Resolve(c.Ledger(East)[2].Id, false))
			c.Converge()
			Equal(c, "the first item", c.Ledger(West)[0].State, pb.StrandedState_STRANDED_STATE_SUPERSEDED)
		})
	}
}

// West is frozen, before or after its shards have taken over, and East is truly told that it is down.
// So East's takeover wins, and West must not wake to say that East's write is stranded.
func TestASurvivorWithoutALeaseStrandsNothing(t *testing.T) {
	for when, survived := range map[string]time.Duration{"before its shards take over": time.Second, "after it": 7 * time.Second} {
		t.Run(when, func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			c.Create("acme", East)
			c.Cut()
			token := c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token
			c.Freeze(East)
			c.Must(West, ConfirmDown(East))
			c.Run(survived)
			owner := c.Tenant(West, "acme").Owner
			c.Freeze(West)
			c.Thaw(East)
			c.Run(6 * time.Second)
			c.Must(East, ConfirmDown(West))
			c.Run(7 * time.Second)

			c.Thaw(West)
			c.Run(7 * time.Second)
			Equal(c, "the owner that West knows", c.Tenant(West, "acme").Owner, owner)
			for range c.Nodes[West] {
				c.Expect(pb.Code_CODE_NOT_CAUGHT_UP, West, Get("acme", "a", token))
			}
			c.Reunite()
			c.Must(West, Get("acme", "a", token))
		})
	}
}

func TestASurvivorThatLostItsLeaseSaysSoAndGoesOnWhenVouchedFor(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	c.Kill(East)
	c.Must(West, ConfirmDown(East))
	c.Freeze(West)
	c.Run(10 * time.Second)
	c.Thaw(West)
	c.Run(20 * time.Second)
	advised := func() bool { return strings.Contains(strings.Join(c.Status(West).Alarms, "\n"), "homeport recover") }
	Equal(c, "the owner", c.Tenant(West, "acme").Owner, East)
	Equal(c, "that a vouch is advised", advised(), true)
	c.Must(West, Vouch("region"))
	c.AwaitOwner("acme", West)
	c.Must(West, Put("acme", "a", "1", ""))
	Equal(c, "that a vouch is still advised", advised(), false)
}

func TestStrandedIsProvisionalUntilTheDeposedRegionHasRejoined(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	c.Create("bolt", West)
	c.Cut()
	revived := c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token
	stranded := c.Must(West, Put("bolt", "a", "1", "")).GetCommit().Token
	split(c)
	provisional := func(region pb.Region, tenant, token string) bool {
		return c.Expect(pb.Code_CODE_STRANDED, region, Get(tenant, "a", token)).GetError().Provisional
	}
	Equal(c, "the loser's word is provisional", provisional(West, "acme", revived), true)
	Equal(c, "the winner's word is provisional", provisional(East, "bolt", stranded), true)
	c.Reunite()
	for _, region := range []pb.Region{East, West} {
		c.Must(region, Get("acme", "a", revived))
		Equal(c, "the last word is provisional", provisional(region, "bolt", stranded), false)
	}
}

// East had forgotten how to undo the write, since West had it. Then West took over from disks that lacked it.
func TestAnItemSaysWhenWhatItOverwroteIsUnknown(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Converge()
	old := c.Disks(West)
	c.Must(East, Put("acme", "a", "2", ""))
	c.Run(30 * time.Second)
	c.Kill(East)
	c.RestartWith(West, old)
	c.TakeOverWithTheDisksThatAreLeft(West)
	c.AwaitOwner("acme", West)
	c.StartRegion(East)
	c.Converge()

	item := c.Ledger(East)[0]
	Equal(c, "its before is unknown", item.BeforeUnknown, true)
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Resolve(item.Id, false))
	c.Must(West, forceReplay(item.Id))
	c.Converge() // a read without a token may go to a follower that has yet to apply the replay
	Equal(c, "the record", string(c.Must(West, Get("acme", "a", "")).GetGet().Value), "2")
}

func TestARegionSaysWhenItRestsOnAnOperatorsWord(t *testing.T) {
	c := NewCluster(t, TwoSites)
	warns := func(region pb.Region, of string) bool {
		return strings.Contains(strings.Join(c.Status(region).Alarms, "\n"), of)
	}
	c.Cut()
	c.Freeze(East)
	c.Must(West, ConfirmDown(East))
	c.Run(10 * time.Second)
	c.Thaw(East)
	c.Run(3 * time.Second)
	Equal(c, "that West warns of the word", warns(West, "took over on an operator's word"), true)
	Equal(c, "that East says why it waits", c.WaitsFor(East, pb.WaitRegionUnconfirmed), true)
	c.Must(East, Vouch("region"))
	c.Run(time.Second)
	Equal(c, "that East warns of the word", warns(East, "an operator vouched"), true)
	c.Reunite()
	Equal(c, "that either still warns", warns(East, "operator") || warns(West, "operator"), false)
}
