package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// One of West's shards has lost two machines. East, which is whole, stalls for six seconds and is taken over.
// That shard of West's cannot take over, so East is never reinstated, and East's sound copy may not be written.
func TestASurvivorsDeadShardDoesNotFenceTheSoundCopyForEver(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant := tenantApartFrom(c, west, nodesHolding(c, west, replica.DirectoryGroup))
	c.create(tenant, east)
	for _, n := range nodesHolding(c, west, replica.GroupID(pb.ShardOf(tenant, c.config.Shards)))[:2] {
		n.kill()
	}
	c.Run(10 * time.Second)
	c.must(east, put(tenant, "a", "1", ""))
	c.stall(east)
	c.Run(time.Minute)

	if c.do(east, put(tenant, "a", "2", "")).GetError() == nil {
		return
	}
	back, over := c.do(west, failback(east)), c.do(east, failover(west))
	c.Run(10 * time.Minute)
	if e := c.do(east, put(tenant, "a", "2", "")).GetError(); e != nil {
		t.Fatalf("East is whole, and after ten minutes answers a write with %v\nA failback was answered %v\nA failover was answered %v", e, back, over)
	}
}

// East loses its disks, and West loses its own before it has re-seeded East. The records are gone, and must come from a backup.
// Every machine is up again, so the shards must take writes, as they do if both regions are emptied at once.
func TestShardsThatAreEmptyInBothRegionsDoNotWaitForEachOtherForEver(t *testing.T) {
	c := newCluster(t)
	c.attend()
	c.create("acme", east)
	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
	c.restartWith(east, nil)
	c.Run(10 * time.Second)
	c.restartWith(west, nil)
	c.heal()
	c.Run(time.Minute)
	for _, region := range []pb.Region{east, west} {
		c.do(region, vouch("disks"))
	}
	c.Run(time.Minute)
	if e := c.do(east, creation("acme", east)).GetError(); e != nil {
		t.Fatalf("a creation is answered %v; East says %q, and West %q", e, c.status(east).Alarms, c.status(west).Alarms)
	}
}

// The same, but nobody orders anything, and West's machines return long after East was reinstated.
func TestAShardThatMissedItsRegionsTakeoverGoesOnOnceItHasALeader(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant := tenantApartFrom(c, west, nodesHolding(c, west, replica.DirectoryGroup))
	c.create(tenant, east)
	down := nodesHolding(c, west, replica.GroupID(pb.ShardOf(tenant, c.config.Shards)))[:2]
	for _, n := range down {
		n.crash()
	}
	c.Run(10 * time.Second)
	c.must(east, put(tenant, "a", "1", ""))
	c.stall(east)
	c.Run(time.Minute)
	c.expect(pb.Code_CODE_FENCED, east, put(tenant, "a", "2", ""))
	equal(c, "that East names the way out", c.hasAlarm(east, "start the missing nodes of west, or run `homeport recover`"), true)

	for _, n := range down {
		c.startNode(west, n, n.disk)
	}
	c.converge()
	c.Run(10 * time.Second)
	c.sever()
	c.must(east, put(tenant, "a", "2", ""))
	equal(c, "the takeover's state", c.must(west, listOperations()).GetListOperations().GetItems()[0].GetState(), "failed")
}
