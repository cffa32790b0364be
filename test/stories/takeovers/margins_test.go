package takeovers

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// West's shard is back on disks from before two takeovers, and must allow for each. East knows that they added next to nothing.
func TestALaterRivalPassesATakeoverFromRecordsThatLackEarlierTakeovers(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, machines := c.TenantApartFromTheDirectory(West)
	c.Create(tenant, East)
	c.Converge()
	putBack := c.CopyDisksOf(West, machines)
	for _, survivor := range []pb.Region{West, East} {
		c.Must(survivor, Failover(survivor.Other()))
		c.AwaitOwner(tenant, survivor)
		c.Converge()
	}
	c.Isolate(East)
	putBack()
	c.Eventually("West asks for the word", func() bool { return c.HasAlarm(West, "some shards do not take over") })
	c.Must(West, Vouch("disks"))
	earlier := c.EpochOfAWrite(West, tenant)

	c.Crash(West)
	c.Witness.Kill()
	c.Run(10 * time.Second)
	c.Must(East, ConfirmWitnessStoppedToo(West))
	if later := c.EpochOfAWrite(East, tenant); later < earlier {
		t.Fatalf("the tenant was written under epoch %d, and then the later rival wrote it under %d", earlier, later)
	}
}

// West creates a name above a stranded import, and forgets that. The epoch bump must count on top of the import.
func TestCreatingAboveAnImportAgainDoesNotSwallowAnEpochBump(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t, ManualFailover)
		c.Part()
		tenant := "a"
		for ; ; tenant += "a" {
			imported := Creation(tenant, East)
			imported.GetCreateTenant().AfterEpoch = 5 * EpochsPerBump
			if c.Do(East, imported).GetError() == nil {
				break
			}
		}
		c.EpochOfAWrite(East, tenant)
		c.Crash(East)
		c.OrderTakeoverInWest()
		c.Run(10 * time.Second)
		c.StartRegion(East)
		c.Reunite()

		if WayOf(t) == ByACutBeforeTheUpgrade {
			c.Cut()
		}
		oldEast, oldWest := c.Disks(East), c.Disks(West)
		c.Must(West, Creation(tenant, West))
		first := c.EpochOfAWrite(West, tenant)
		c.RestartWith(West, oldWest)
		if WayOf(t) != ByACutBeforeTheUpgrade { // The creation has crossed the link.
			c.RestartWith(East, oldEast)
			c.Attend()
		}
		c.Reunite()
		c.Create(tenant, West)
		if second := c.EpochOfAWrite(West, tenant); second <= first {
			t.Fatalf("the tenant was written under epoch %d, and without that write under %d", first, second)
		}
	})
}

// Both directories go back to before three epoch bumps. The shards have them, so the next must be the fourth.
func TestAnEpochBumpThatOnlyTheShardsRememberIsNotCountedAgain(t *testing.T) {
	ForgetBumpsThatShardsRemember(NewClusterOf(t, 6, TwoSites), 3)
}
