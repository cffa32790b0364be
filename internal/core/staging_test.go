package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const manyShards = 6

// returnPastTheBudget gives each of many shards a tenant with an "old" record that both regions have,
// and a "new" one that West wrote while East was away past the log's budget. Then East returns.
func returnPastTheBudget(t *testing.T) (c *cluster, tenants [manyShards]string) {
	c = newCluster(t, tinyBudget, func(config *core.Config) { config.Shards = manyShards })
	c.attend()
	for shard := range tenants {
		for i := 0; tenants[shard] == "" || pb.ShardOf(tenants[shard], manyShards) != uint32(shard); i++ {
			tenants[shard] = fmt.Sprint("shop-", i)
		}
		c.create(tenants[shard], east)
		c.must(east, put(tenants[shard], "old", "1", ""))
	}
	c.converge()
	c.isolate(east)
	for _, tenant := range tenants {
		c.awaitOwner(tenant, west)
		for i := range 10 { // so that the snapshot has several pieces
			c.must(west, put(tenant, fmt.Sprint("padding-", i), noise(i, 100_000), ""))
		}
		c.must(west, put(tenant, "new", "1", ""))
	}
	c.Run(5 * time.Second)
	c.heal()
	c.RunUntil(time.Minute, func() bool { return c.nodes[east][0].replicasIn(ownership.Phase_PHASE_SEEDING) > 0 })
	return c, tenants
}

func (n *node) replicasIn(phase ownership.Phase) (count int) {
	for s := range n.core.Replicas {
		if s.ShardState().Phase == phase {
			count++
		}
	}
	return count
}

// requireRecords demands that every replica in a region has the record of each tenant.
func (c *cluster) requireRecords(region pb.Region, key string, tenants ...string) {
	c.Helper()
	for _, tenant := range tenants {
		for range c.nodes[region] {
			c.must(region, get(tenant, key, ""))
		}
	}
}

func TestShardsAreReseededAFewAtATimeWhoeverLeadsThem(t *testing.T) {
	c, tenants := returnPastTheBudget(t)
	leader, others := c.leaderOf(east, tenants[0])
	leader.kill()
	finished := c.RunUntil(time.Minute, func() bool {
		if staging := others[0].replicasIn(ownership.Phase_PHASE_SEEDING); staging > 4 { // two for each possible leader
			t.Fatalf("a node holds %d snapshots beside the shards that they are to replace", staging)
		}
		return others[0].replicasIn(ownership.Phase_PHASE_SOUND) == manyShards
	})
	equal(c, "that every shard was re-seeded", finished, true)
	c.startNode(east, leader, leader.disk)
	c.converge()
	c.requireRecords(east, "new", tenants[:]...)
}

func TestEachShardOfAnOrphanedReseedIsWhollyOldOrWhollyNew(t *testing.T) {
	c, tenants := returnPastTheBudget(t)
	n := c.nodes[east][0]
	c.RunUntil(time.Minute, func() bool {
		return n.replicasIn(ownership.Phase_PHASE_SOUND) > 0 && n.replicasIn(ownership.Phase_PHASE_SEEDING) > 0
	})
	c.kill(west)
	c.Run(10 * time.Second)
	equal(c, "the number of abandoned snapshots that are still kept", n.replicasIn(ownership.Phase_PHASE_SEEDING), 0)
	finished := n.replicasIn(ownership.Phase_PHASE_SOUND)
	c.must(east, confirmDown(west))
	c.Run(10 * time.Second)
	c.vouchForDisks(east)

	c.requireRecords(east, "old", tenants[:]...)
	renewed := 0
	for _, tenant := range tenants {
		first, last := c.do(east, get(tenant, "padding-0", "")).GetGet(), c.do(east, get(tenant, "new", "")).GetGet()
		equal(c, "that "+tenant+" has West's last write", last != nil, first != nil)
		if last != nil {
			renewed++
		}
	}
	takeovers := c.takeovers(east)
	equal(c, "the number of shards with West's writes", renewed, finished)
	equal(c, "the number of loss windows", len(takeovers[len(takeovers)-1].LossWindows), manyShards-finished)

	// West comes back empty, and finds for itself the losses that East has already listed.
	c.restartWith(west, nil)
	c.converge()
	equal(c, "the number of losses listed", len(c.losses(east)), manyShards)
}

// West's empty disks can re-seed nobody, so what East had is all that is left.
func TestASurvivorThatLosesItsDisksAmidAReseedGetsTheOldRecordsBack(t *testing.T) {
	c, tenants := returnPastTheBudget(t)
	c.restartWith(west, nil)
	c.converge()
	for _, region := range []pb.Region{east, west} {
		c.requireRecords(region, "old", tenants[:]...)
	}
}

func TestAReseedWaitsForRoomAndKeepsTheOldRecordsMeanwhile(t *testing.T) {
	c, tenants := returnPastTheBudget(t)
	setFree := func(bytes uint64) {
		for _, n := range c.nodes[east] {
			n.disk.SetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: bytes})
		}
	}
	c.slowLink(250 * time.Millisecond) // a node measures its disk once a second
	setFree(1 << 20)
	c.Run(30 * time.Second)
	equal(c, "the number of shards that wait", c.nodes[east][0].replicasIn(ownership.Phase_PHASE_SALVAGING), manyShards)
	c.slowLink(0)
	setFree(1 << 29)
	c.converge()
	c.requireRecords(east, "new", tenants[:]...)
}

func TestAReseedOutlivesPowerLossesBeforeAndAfterItsSwitch(t *testing.T) {
	c, tenants := returnPastTheBudget(t)
	for range 2 {
		c.restartWith(east, c.disks(east))
		n := c.nodes[east][0]
		c.RunUntil(time.Minute, func() bool {
			return n.replicasIn(ownership.Phase_PHASE_SOUND) > 0 && n.replicasIn(ownership.Phase_PHASE_SEEDING) > 0
		})
	}
	// This node's replicas come back from Raft snapshots, which have both the old keys and the staged ones.
	wiped := c.nodes[east][2]
	wiped.kill()
	c.startNode(east, wiped, memfs.NewCrashable())
	c.converge()
	c.eventually("the replicas have caught up", wiped.core.Ready)
	c.requireRecords(east, "old", tenants[:]...)
	c.requireRecords(east, "new", tenants[:]...)
}
