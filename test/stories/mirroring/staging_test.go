package mirroring

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

const manyShards = 6

// returnPastTheBudget gives each of many shards a tenant with an "old" record that both regions have,
// and a "new" one that West wrote while East was away past the log's budget. Then East returns.
func returnPastTheBudget(t *testing.T) (c *Cluster, tenants [manyShards]string) {
	c = NewCluster(t, TinyBudget, func(config *core.Config) { config.Shards = manyShards })
	c.Attend()
	for shard := range tenants {
		for i := 0; tenants[shard] == "" || pb.ShardOf(tenants[shard], manyShards) != uint32(shard); i++ {
			tenants[shard] = fmt.Sprint("shop-", i)
		}
		c.Create(tenants[shard], East)
		c.Must(East, Put(tenants[shard], "old", "1", ""))
	}
	c.Converge()
	c.Isolate(East)
	for _, tenant := range tenants {
		c.AwaitOwner(tenant, West)
		for i := range 10 { // so that the snapshot has several pieces
			c.Must(West, Put(tenant, fmt.Sprint("padding-", i), Noise(i, 100_000), ""))
		}
		c.Must(West, Put(tenant, "new", "1", ""))
	}
	c.Run(5 * time.Second)
	c.Heal()
	c.RunUntil(time.Minute, func() bool { return replicasIn(c.Nodes[East][0], ownership.Phase_PHASE_SEEDING) > 0 })
	return c, tenants
}

func replicasIn(n *Node, phase ownership.Phase) (count int) {
	for s := range n.Core.Replicas {
		if s.ShardState().Phase == phase {
			count++
		}
	}
	return count
}

// requireRecords demands that every replica in a region has the record of each tenant.
func requireRecords(c *Cluster, region pb.Region, key string, tenants ...string) {
	c.Helper()
	for _, tenant := range tenants {
		for range c.Nodes[region] {
			c.Must(region, Get(tenant, key, ""))
		}
	}
}

func TestShardsAreReseededAFewAtATimeWhoeverLeadsThem(t *testing.T) {
	c, tenants := returnPastTheBudget(t)
	leader, others := c.LeaderOf(East, tenants[0])
	leader.Kill()
	finished := c.RunUntil(time.Minute, func() bool {
		if staging := replicasIn(others[0], ownership.Phase_PHASE_SEEDING); staging > 4 { // two for each possible leader
			t.Fatalf("a node holds %d snapshots beside the shards that they are to replace", staging)
		}
		return replicasIn(others[0], ownership.Phase_PHASE_SOUND) == manyShards
	})
	Equal(c, "that every shard was re-seeded", finished, true)
	c.StartNode(East, leader, leader.Disk)
	c.Converge()
	requireRecords(c, East, "new", tenants[:]...)
}

func TestEachShardOfAnOrphanedReseedIsWhollyOldOrWhollyNew(t *testing.T) {
	c, tenants := returnPastTheBudget(t)
	n := c.Nodes[East][0]
	c.RunUntil(time.Minute, func() bool {
		return replicasIn(n, ownership.Phase_PHASE_SOUND) > 0 && replicasIn(n, ownership.Phase_PHASE_SEEDING) > 0
	})
	c.Kill(West)
	c.Run(10 * time.Second)
	Equal(c, "the number of abandoned snapshots that are still kept", replicasIn(n, ownership.Phase_PHASE_SEEDING), 0)
	finished := replicasIn(n, ownership.Phase_PHASE_SOUND)
	c.Must(East, ConfirmDown(West))
	c.Run(10 * time.Second)
	c.VouchForDisks(East)

	requireRecords(c, East, "old", tenants[:]...)
	renewed := 0
	for _, tenant := range tenants {
		first, last := c.Do(East, Get(tenant, "padding-0", "")).GetGet(), c.Do(East, Get(tenant, "new", "")).GetGet()
		Equal(c, "that "+tenant+" has West's last write", last != nil, first != nil)
		if last != nil {
			renewed++
		}
	}
	takeovers := c.Takeovers(East)
	Equal(c, "the number of shards with West's writes", renewed, finished)
	Equal(c, "the number of loss windows", len(takeovers[len(takeovers)-1].LossWindows), manyShards-finished)

	// West comes back empty, and finds for itself the losses that East has already listed.
	c.RestartWith(West, nil)
	c.Converge()
	listed := map[pb.Region]int{}
	for _, loss := range c.Losses(East) {
		listed[loss.Region]++
	}
	Equal(c, "the number of losses listed for West's logs", listed[West], manyShards)
	// East had no lease after West fell silent, and West can no longer say that it reinstated no other East then.
	Equal(c, "the number listed for East's", listed[East], manyShards)
}

// West's empty disks can re-seed nobody, so what East had is all that is left.
func TestASurvivorThatLosesItsDisksAmidAReseedGetsTheOldRecordsBack(t *testing.T) {
	c, tenants := returnPastTheBudget(t)
	c.RestartWith(West, nil)
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		requireRecords(c, region, "old", tenants[:]...)
	}
}

func setFreeInEast(c *Cluster, bytes uint64) {
	for _, n := range c.Nodes[East] {
		n.Disk.SetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: bytes})
	}
}

func TestAReseedWaitsForRoomAndKeepsTheOldRecordsMeanwhile(t *testing.T) {
	c, tenants := returnPastTheBudget(t)
	slowLink(c, 250*time.Millisecond) // a node measures its disk once a second
	setFreeInEast(c, 1<<20)
	c.Run(30 * time.Second)
	Equal(c, "the number of shards that wait", replicasIn(c.Nodes[East][0], ownership.Phase_PHASE_SALVAGING), manyShards)
	slowLink(c, 0)
	setFreeInEast(c, 1<<29)
	c.Converge()
	requireRecords(c, East, "new", tenants[:]...)
}

// Each attempt fills the disks, and is then deleted. So they are not full for most of the time.
func TestAReseedThatDoesNotFitKeepsAnAlarmUpBetweenItsAttempts(t *testing.T) {
	c, _ := returnPastTheBudget(t)
	slowLink(c, 250*time.Millisecond)
	setFreeInEast(c, 1<<20)
	c.Run(5 * time.Second)
	setFreeInEast(c, 1<<29)
	c.Eventually("no disk is full", func() bool { return !alarm.DiskFull.In(c.Status(East).Alarms) })
	Equal(c, "that it is under way", alarm.Reseeding.In(c.Status(East).Alarms), true)
	Equal(c, "that the alarm is up", alarm.ReseedBlocked.In(c.Status(East).Alarms), true)
	slowLink(c, 0)
	c.Converge()
	Equal(c, "that it is up in the end", alarm.ReseedBlocked.In(c.Status(East).Alarms), false)
}

func TestAReseedOutlivesPowerLossesBeforeAndAfterItsSwitch(t *testing.T) {
	c, tenants := returnPastTheBudget(t)
	for range 2 {
		c.RestartWith(East, c.Disks(East))
		n := c.Nodes[East][0]
		c.RunUntil(time.Minute, func() bool {
			return replicasIn(n, ownership.Phase_PHASE_SOUND) > 0 && replicasIn(n, ownership.Phase_PHASE_SEEDING) > 0
		})
	}
	// This node's replicas come back from Raft snapshots, which have both the old keys and the staged ones.
	wiped := c.Nodes[East][2]
	wiped.Kill()
	c.StartNode(East, wiped, memfs.NewCrashable())
	c.Converge()
	c.Eventually("the replicas have caught up", wiped.Core.Ready)
	requireRecords(c, East, "old", tenants[:]...)
	requireRecords(c, East, "new", tenants[:]...)
}
