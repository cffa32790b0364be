package takeovers

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// East has taken over from a dead West, and then stalls for six seconds. The operator truly says again that West is down.
// The order must give East's tenants a writer, or be refused.
func TestAFailoverThatIsAnsweredDoneGivesTheTenantsAWriter(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.Kill(West)
	c.Must(East, ConfirmDown(West))
	c.AwaitOwner("bolt", East)
	c.Stall(East)
	c.Run(3 * time.Second)
	answer := c.Do(East, ConfirmDown(West))
	c.Run(time.Minute)
	if write := c.Do(East, Put("bolt", "a", "1", "")); answer.GetError() == nil && write.GetError() != nil {
		t.Fatalf("the failover was answered %v, and a minute later a write is answered %v", answer, write)
	}
}

// East takes over and goes down. West takes over in turn, and dies for good. Every word is true.
// The last order is answered done, so East must then write, and above West's epochs.
func TestASurvivorThatWasTakenOverByALostRegionCanBeFailedOverTo(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.Sever()
	first := c.TakeOverFromFrozen(East, nil)
	c.Freeze(East)
	c.Thaw(West)
	c.TakeOverAfterAStall(West)
	second := c.DemandHigherEpochs(West, first)
	c.Kill(West)
	c.Thaw(East)
	c.Run(3 * time.Second)

	c.Ended(East, c.Begin(East, ConfirmDown(West)), "done")
	c.Run(30 * time.Second)
	if e := c.Do(East, Put("acme", "a", "1", "")).GetError(); e != nil {
		t.Fatalf("the failover is done, and East answers a write with %v", e.Code)
	}
	c.DemandHigherEpochs(East, second)
}

// Shard 2 has lost two machines in East, so the operator fails over, as docs/runbooks/needs-a-human.md says. East cannot be
// reinstated while they are missing. West's shard 1 is then re-seeded, which gives its tenants to East, which has no lease.
// That shard is sound again in both regions, so its tenants must have a writer, at least once another failover is done.
func TestAReseedOfTheSurvivorLeavesNoTenantWithoutAWriter(t *testing.T) {
	c := NewClusterOf(t, 9, func(config *core.Config) { config.Shards = 3 })
	tenant := "a"
	for pb.ShardOf(tenant, c.Config.Shards) != 1 {
		tenant += "a"
	}
	c.Create(tenant, West)
	for _, n := range NodesHolding(c, East, 2)[:2] {
		n.Kill()
	}
	c.Run(5 * time.Second)
	c.Ended(West, c.Begin(West, Failover(East)), "done")
	c.Run(10 * time.Second)
	for _, n := range NodesHolding(c, West, 1) {
		n.Kill()
		c.StartNode(West, n, memfs.NewCrashable())
	}
	c.Run(30 * time.Second)

	c.Ended(West, c.Begin(West, Failover(East)), "done")
	c.Run(30 * time.Second)
	if e := c.Do(West, Put(tenant, "a", "1", "")).GetError(); e != nil {
		t.Fatalf("the failover is done, the owner is %s, and a write is answered %v", c.Tenant(West, tenant).GetOwner().Name(), e)
	}
}
