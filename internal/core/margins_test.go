package core_test

import (
	"slices"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// West's shard is back on disks from before two takeovers, and must allow for each. East knows that they added next to nothing.
func TestALaterRivalPassesATakeoverFromRecordsThatLackEarlierTakeovers(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, machines := c.tenantApartFromTheDirectory(west)
	c.create(tenant, east)
	c.converge()
	putBack := c.copyDisksOf(west, machines)
	for _, survivor := range []pb.Region{west, east} {
		c.must(survivor, failover(survivor.Other()))
		c.awaitOwner(tenant, survivor)
		c.converge()
	}
	c.isolate(east)
	putBack()
	c.eventually("West asks for the word", func() bool { return c.hasAlarm(west, "some shards do not take over") })
	c.must(west, vouch("disks"))
	earlier := c.epochOfAWrite(west, tenant)

	c.crash(west)
	c.witness.Kill()
	c.Run(10 * time.Second)
	c.must(east, confirmWitnessStoppedToo(west))
	if later := c.epochOfAWrite(east, tenant); later < earlier {
		t.Fatalf("the tenant was written under epoch %d, and then the later rival wrote it under %d", earlier, later)
	}
}

// West creates a name above a stranded import, and forgets that. The epoch bump must count on top of the import.
func TestCreatingAboveAnImportAgainDoesNotSwallowAnEpochBump(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.cut()
	tenant := "a"
	for ; ; tenant += "a" {
		imported := creation(tenant, east)
		imported.GetCreateTenant().AfterEpoch = 5 * epochsPerBump
		if c.do(east, imported).GetError() == nil {
			break
		}
	}
	c.epochOfAWrite(east, tenant)
	c.crash(east)
	c.must(west, confirmDown(east))
	c.Run(10 * time.Second)
	c.start(east)
	c.reunite()

	c.cut()
	old := c.disks(west)
	c.must(west, creation(tenant, west))
	first := c.epochOfAWrite(west, tenant)
	c.restartWith(west, old)
	c.reunite()
	c.create(tenant, west)
	if second := c.epochOfAWrite(west, tenant); second <= first {
		t.Fatalf("the tenant was written under epoch %d, and without that write under %d", first, second)
	}
}

// Both directories go back to before three epoch bumps. The shards have them, so the next must be the fourth.
func TestAnEpochBumpThatOnlyTheShardsRememberIsNotCountedAgain(t *testing.T) {
	forgetBumpsThatShardsRemember(newClusterOf(t, 6, twoSites), 3)
}

func forgetBumpsThatShardsRemember(c *cluster, bumps int) {
	c.attend()
	tenant, machines := c.tenantApartFromTheDirectory(east)
	_, peers := c.tenantApartFromTheDirectory(west)
	c.create(tenant, east)
	others := func(region pb.Region, than []*node) []*node {
		return slices.DeleteFunc(slices.Clone(c.nodes[region]), func(n *node) bool { return slices.Contains(than, n) })
	}
	oldEast, oldWest := c.copyDisksOf(east, others(east, machines)), c.copyDisksOf(west, others(west, peers))
	for range bumps {
		c.restartWith(west, c.disks(west))
		c.converge()
	}
	c.crash(east)
	c.crash(west)
	oldEast()
	oldWest()
	for region, nodes := range [][]*node{east: machines, west: peers} {
		for _, n := range nodes {
			c.startNode(pb.Region(region), n, n.disk)
		}
	}
	c.converge()

	c.cut()
	putBack := c.copyDisksOf(east, machines)
	first := c.epochOfAWrite(east, tenant)
	putBack()
	c.heal()
	c.converge()
	if second := c.epochOfAWrite(east, tenant); second <= first {
		c.Fatalf("the tenant was written under epoch %d, and without that write under %d", first, second)
	}
}
