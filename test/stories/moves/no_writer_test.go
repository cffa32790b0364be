package moves

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// One of West's shards has lost two machines. East, which is whole, stalls for six seconds and is taken over.
// That shard of West's cannot take over, so East is never reinstated, and East's sound copy may not be written.
func TestASurvivorsDeadShardDoesNotFenceTheSoundCopyForEver(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant := TenantApartFrom(c, West, NodesHolding(c, West, replica.DirectoryGroup))
	c.Create(tenant, East)
	for _, n := range NodesHolding(c, West, replica.GroupID(pb.ShardOf(tenant, c.Config.Shards)))[:2] {
		n.Kill()
	}
	c.Run(10 * time.Second)
	c.Must(East, Put(tenant, "a", "1", ""))
	c.Stall(East)
	c.Run(time.Minute)

	if c.Do(East, Put(tenant, "a", "2", "")).GetError() == nil {
		return
	}
	c.Must(East, Vouch("disks"))
	back, over := c.Do(West, Failback(East)), c.Do(East, Failover(West))
	c.Run(10 * time.Minute)
	if e := c.Do(East, Put(tenant, "a", "2", "")).GetError(); e != nil {
		t.Fatalf("East is whole, and after ten minutes answers a write with %v\nA failback was answered %v\nA failover was answered %v", e, back, over)
	}
}

// East loses its disks, and West loses its own before it has re-seeded East. The records are gone, and must come from a backup.
// Every machine is up again, so the shards must take writes, as they do if both regions are emptied at once.
func TestShardsThatAreEmptyInBothRegionsDoNotWaitForEachOtherForEver(t *testing.T) {
	c := NewCluster(t)
	c.Attend()
	c.Create("acme", East)
	c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
	c.RestartWith(East, nil)
	c.Run(10 * time.Second)
	c.RestartWith(West, nil)
	c.Heal()
	c.Run(time.Minute)
	for _, region := range []pb.Region{East, West} {
		c.Do(region, Vouch("disks"))
	}
	c.Run(time.Minute)
	if e := c.Do(East, Creation("acme", East)).GetError(); e != nil {
		t.Fatalf("a creation is answered %v; East says %q, and West %q", e, c.Status(East).Alarms, c.Status(West).Alarms)
	}
}

// The same, but nobody orders anything, and West's machines return long after East was reinstated.
func TestAShardThatMissedItsRegionsTakeoverGoesOnOnceItHasALeader(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant := TenantApartFrom(c, West, NodesHolding(c, West, replica.DirectoryGroup))
	c.Create(tenant, East)
	down := NodesHolding(c, West, replica.GroupID(pb.ShardOf(tenant, c.Config.Shards)))[:2]
	for _, n := range down {
		n.Crash()
	}
	c.Run(10 * time.Second)
	c.Must(East, Put(tenant, "a", "1", ""))
	c.Stall(East)
	c.Run(time.Minute)
	c.Expect(pb.Code_CODE_FENCED, East, Put(tenant, "a", "2", ""))
	Equal(c, "that East names the way out", c.HasAlarm(East, "start the missing nodes of west, or run `homeport recover`"), true)

	for _, n := range down {
		c.StartNode(West, n, n.Disk)
	}
	c.Converge()
	c.Run(10 * time.Second)
	c.Sever()
	c.Must(East, Put(tenant, "a", "2", ""))
	Equal(c, "the takeover's state", c.Must(West, ListOperations()).GetListOperations().GetItems()[0].GetState(), "failed")
}
