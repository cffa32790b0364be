package damage

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// ordersAfterALostEntry has West set a quota, discard an item and move a tenant, all after a write whose entry is then
// destroyed in every Raft log of some regions.
func ordersAfterALostEntry(t *testing.T, regions ...pb.Region) *Cluster {
	c := OneShard(t)
	c.Create("shop", West)
	c.Strand("acme", Put("acme", "stranded", "1", ""))
	c.BringBack(East)
	c.Must(West, SetQuota("acme", new(uint64(1000))))
	c.Checkpoint()
	c.Must(West, Put("acme", "lost", Scrambled("lost"), ""))
	c.Converge()
	c.Must(West, SetQuota("acme", new(uint64(2000))))
	c.Must(West, SetQuota("acme", new(uint64(3000))))
	c.Must(West, Resolve(c.ItemsFor("stranded")[0].Id, true))
	c.Done(West, c.Begin(West, Move(East, "shop")), 1)
	c.Converge()
	c.SpoilLogs("lost", regions...)
	for _, region := range regions {
		c.Kill(region)
	}
	for _, region := range regions {
		c.StartRegion(region)
	}
	c.Converge()
	c.Run(10 * time.Second)
	c.Converge()
	return c
}

func wantQuotaAndDiscard(c *Cluster) {
	c.Helper()
	c.WantQuota("acme", 3000)
	Equal(c, "the item's state", c.ItemsFor("stranded")[0].State, pb.StrandedState_STRANDED_STATE_DISCARDED)
}

// None is acknowledged until the other region has it.
func TestOrdersSurviveAnEarlierEntryThatOneRegionHasLost(t *testing.T) {
	c := ordersAfterALostEntry(t, West)
	wantQuotaAndDiscard(c)
	c.WantHome("shop", East)
}

func TestAQuotaAndADiscardSurviveAnEarlierEntryThatBothRegionsHaveLost(t *testing.T) {
	wantQuotaAndDiscard(ordersAfterALostEntry(t, East, West))
}

func TestAMoveSurvivesAnEarlierEntryThatBothRegionsHaveLost(t *testing.T) {
	knownissue.Expect(t, 2613, "the home in east is REGION_WEST")
	ordersAfterALostEntry(t, East, West).WantHome("shop", East)
}
