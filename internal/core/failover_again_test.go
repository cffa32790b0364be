package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// East has taken over from a dead West, and then stalls for six seconds. The operator truly says again that West is down.
// The order must give East's tenants a writer, or be refused.
func TestAFailoverThatIsAnsweredDoneGivesTheTenantsAWriter(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.kill(west)
	c.must(east, confirmDown(west))
	c.awaitOwner("bolt", east)
	c.stall(east)
	c.Run(3 * time.Second)
	answer := c.do(east, confirmDown(west))
	c.Run(time.Minute)
	if write := c.do(east, put("bolt", "a", "1", "")); answer.GetError() == nil && write.GetError() != nil {
		t.Fatalf("the failover was answered %v, and a minute later a write is answered %v", answer, write)
	}
}

// East takes over and goes down. West takes over in turn, and dies for good. Every word is true.
// The last order is answered done, so East must then write, and above West's epochs.
func TestASurvivorThatWasTakenOverByALostRegionCanBeFailedOverTo(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.sever()
	first := c.takeOverFromFrozen(east, nil)
	c.freeze(east)
	c.thaw(west)
	c.takeOverAfterAStall(west)
	second := c.demandHigherEpochs(west, first)
	c.kill(west)
	c.thaw(east)
	c.Run(3 * time.Second)

	c.ended(east, c.begin(east, confirmDown(west)), "done")
	c.Run(30 * time.Second)
	if e := c.do(east, put("acme", "a", "1", "")).GetError(); e != nil {
		t.Fatalf("the failover is done, and East answers a write with %v", e.Code)
	}
	c.demandHigherEpochs(east, second)
}

// Shard 2 has lost two machines in East, so the operator fails over, as docs/runbooks/needs-a-human.md says. East cannot be
// reinstated while they are missing. West's shard 1 is then re-seeded, which gives its tenants to East, which has no lease.
// That shard is sound again in both regions, so its tenants must have a writer, at least once another failover is done.
func TestAReseedOfTheSurvivorLeavesNoTenantWithoutAWriter(t *testing.T) {
	c := newClusterOf(t, 9, func(config *core.Config) { config.Shards = 3 })
	tenant := "a"
	for pb.ShardOf(tenant, c.config.Shards) != 1 {
		tenant += "a"
	}
	c.create(tenant, west)
	for _, n := range nodesHolding(c, east, 2)[:2] {
		n.kill()
	}
	c.Run(5 * time.Second)
	c.ended(west, c.begin(west, failover(east)), "done")
	c.Run(10 * time.Second)
	for _, n := range nodesHolding(c, west, 1) {
		n.kill()
		c.startNode(west, n, memfs.NewCrashable())
	}
	c.Run(30 * time.Second)

	c.ended(west, c.begin(west, failover(east)), "done")
	c.Run(30 * time.Second)
	if e := c.do(west, put(tenant, "a", "1", "")).GetError(); e != nil {
		t.Fatalf("the failover is done, the owner is %s, and a write is answered %v", c.tenant(west, tenant).GetOwner().Name(), e)
	}
}
