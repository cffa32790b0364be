package olddisks

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// forgetATakeoverTwice has East take over from a dead West. One shard then comes back, twice, on disks from before that.
// Each time the operator is asked for a word, and it is true.
func forgetATakeoverTwice(t *testing.T, failOverAgain bool) {
	c := NewClusterOf(t, 6, TwoSites)
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, West)
	c.Converge()
	copies := []func(){c.CopyDisksOf(East, machines), c.CopyDisksOf(East, machines)}
	c.Kill(West)
	c.Must(East, ConfirmDown(West))
	last := c.EpochOfAWrite(East, tenant)
	for _, putBack := range copies {
		c.Run(5 * time.Second)
		putBack()
		c.Eventually("the shard asks for its word", func() bool { return c.HasAlarm(East, "some shards do not take over") })
		if failOverAgain {
			c.Must(East, ConfirmDown(West))
			c.Run(10 * time.Second)
		}
		c.Must(East, Vouch("disks"))
		if c.Run(20 * time.Second); !failOverAgain && c.HasAlarm(East, "may have done so in this term already") {
			c.Expect(pb.Code_CODE_FENCED, East, Put(tenant, "a", "1", ""))
			c.Must(East, ConfirmDown(West))
			c.Run(10 * time.Second)
			c.Must(East, Vouch("disks"))
		}
		next := c.EpochOfAWrite(East, tenant)
		if next <= last {
			t.Fatalf("the tenant was written under epoch %d, and without that write under %d", last, next)
		}
		last = next
	}
}

func TestARepeatedFailoverGivesANewTermToAShardThatForgotTheTakeover(t *testing.T) {
	forgetATakeoverTwice(t, true)
}

func TestNoEpochIsUsedAgainThoughAShardForgetsATakeoverTwice(t *testing.T) {
	forgetATakeoverTwice(t, false)
}

// takeOverTwiceFromTheSameDisks has West take over, lose that with its disks, and take over again on an order of
// another date.
func takeOverTwiceFromTheSameDisks(t *testing.T, date func(c *Cluster) int64) (c *Cluster, forgotten map[string]uint64) {
	c = TwoSitesWithATenantEach(t)
	old := c.Disks(West)
	c.Kill(East)
	forgotten = c.TakeOverOnADate(West, RightCalendar, nil)
	c.RestartWith(West, old)
	c.Run(10 * time.Second)
	c.Must(West, Vouch("disks"))
	c.Must(West, OnDate(date(c), ConfirmDown(East)))
	c.Eventually("the shards ask for their word", func() bool { return c.HasAlarm(West, "some shards do not take over") })
	return c, forgotten
}

func TestARegionPassesItsOwnForgottenTakeover(t *testing.T) {
	c, forgotten := takeOverTwiceFromTheSameDisks(t, func(c *Cluster) int64 { return c.Today().UnixMilli() })
	c.Must(West, Vouch("disks"))
	c.DemandHigherEpochs(West, forgotten)

	c.StartRegion(East)
	c.Converge()
	c.DemandHigherEpochs(West, forgotten)
}

// Nothing that is left can show such a date to be wrong, so epochs may fall. The operator is told before any write,
// and for as long as the loss is open. The nodes' calendars are right, and must not stand in.
func TestARecoveryOnAWrongDateSaysThatEpochsMayFall(t *testing.T) {
	c, forgotten := takeOverTwiceFromTheSameDisks(t, func(c *Cluster) int64 {
		for _, n := range c.Nodes[West] {
			n.Machine.WallError += c.Today().Sub(n.Machine.Wall())
		}
		return NewYear(2026).UnixMilli()
	})
	alarm := "west last recovered on a word dated 2026-01-01 00:00:00Z; if that date"
	Equal(c, "that the operator is told before any write", c.HasAlarm(West, alarm), true)
	c.Expect(pb.Code_CODE_FENCED, West, Put("acme", "a", "1", ""))
	c.Must(West, OnDate(NewYear(2026).UnixMilli(), Vouch("disks")))
	recovered := c.DemandHigherEpochs(West, nil)
	Equal(c, "that a node's calendar stood in", recovered["acme"] > forgotten["acme"], false)

	c.StartRegion(East)
	c.Converge()
	c.DemandHigherEpochs(West, recovered)
	Equal(c, "that the operator is still told", c.HasAlarm(West, alarm), true)
}

// Bug 742.
func TestOnlyAnOrderThatNeedsADateIsRefusedWithoutOne(t *testing.T) {
	for name, story := range map[string]struct {
		meanwhile func(*Cluster)
		want      pb.Code
	}{
		"it has run on": {func(*Cluster) {}, pb.Code_CODE_UNSPECIFIED},
		"it stalled":    {func(c *Cluster) { c.Stall(West) }, pb.Code_CODE_INVALID},
		"it lost power": {func(c *Cluster) { c.RestartWith(West, c.Disks(West)) }, pb.Code_CODE_INVALID},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			c.Undated = true
			c.Kill(East)
			story.meanwhile(c)
			c.Run(3 * time.Second)
			c.Must(West, Vouch("disks"))
			c.Expect(story.want, West, ConfirmDown(East))
		})
	}
}

// The directory has run on, and only the shard knows that the order is a recovery.
func TestAnOrderForAShardThatHasForgottenIsRefusedWithoutADate(t *testing.T) {
	c := NewShardApart(t, TwoSites)
	c.Kill(East)
	c.Run(3 * time.Second)
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner(c.TenantName, West)
	c.Run(10 * time.Second)
	losePower := c.CopyDisks(West)
	losePower()
	c.Run(10 * time.Second)
	c.Undated = true
	c.Expect(pb.Code_CODE_INVALID, West, ConfirmDown(East))
}

// East's disks are older than an epoch bump, and West is dead. The operator is told for as long as epochs may be lower, and afterwards.
func TestATakeoverFromBeforeAnEpochBumpSaysThatEpochsMayHaveFallen(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	old := c.Disks(East)
	c.RestartWith(West, c.Disks(West))
	c.Converge()
	before := c.EpochOfAWrite(East, "acme")
	c.Kill(West)
	c.RestartWith(East, old)
	c.Run(10 * time.Second)
	c.Must(East, Vouch("disks"))
	c.Must(East, ConfirmDown(West))
	c.Eventually("the shards ask for their word", func() bool { return c.HasAlarm(East, "some shards do not take over") })
	Equal(c, "that the operator is told before any write", c.HasAlarm(East, "older than the last epoch bump"), true)
	c.Must(East, Vouch("disks"))
	c.EpochOfAWrite(East, "acme")

	c.StartRegion(West)
	c.Converge()
	Equal(c, "that the epoch has risen, now that the regions have met", c.EpochOfAWrite(East, "acme") > before, true)
	Equal(c, "that the operator is still told", c.HasAlarm(East, "epochs may have fallen or been used again"), true)
}

// Both regions go back to disks from before three epoch bumps. There is no takeover, and the same bumps are counted again.
func TestTheAlarmOfALossSaysThatEpochsMayHaveBeenUsed(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	for range 3 {
		c.RestartWith(West, c.Disks(West))
		c.Converge()
	}
	before := c.EpochOfAWrite(East, "acme")
	c.Kill(West)
	c.RestartWith(East, oldEast)
	c.RestartWith(West, oldWest)
	c.Converge()
	told := c.HasAlarm(East, "epochs may have fallen or been used again")
	after := c.EpochOfAWrite(East, "acme")
	Equal(c, "that the epoch has risen, or the operator is told", after > before || told, true)
}
