package feed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/operate/recovery"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// writeABacklog has West write what takes a minute to cross a narrow link.
func writeABacklog(c *Cluster, tenant string) {
	for i := range 300 {
		c.Must(West, Put(tenant, fmt.Sprint(i), Noise(i, 20<<10), ""))
	}
}

func narrow(c *Cluster) { c.NarrowLink(100 << 10) }

func awaitRejoin(c *Cluster) {
	c.Eventually("East has rejoined", func() bool { return c.Status(West).Shards[0].StrandedComplete })
	c.Run(3 * time.Second)
}

// returnToABacklog ends when East has rejoined, and lacks most of what the consumer was shown in the outage.
func returnToABacklog(t *testing.T) (*Cluster, *consumer) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Create("bolt", East)
	k := followAll(c)
	c.Freeze(East)
	c.AwaitOwner("acme", West)
	writeABacklog(c, "acme")
	Equal(c, "the count of writes that were shown", len(k.drain(West)), 300)
	narrow(c)
	c.Thaw(East)
	awaitRejoin(c)
	return c, k
}

func TestARegionIsReinstatedOnlyWithAllThatTheFeedHasShown(t *testing.T) {
	c, k := returnToABacklog(t)
	c.Eventually("East is reinstated", func() bool { return !c.Status(West).Deposed.Valid() })
	c.Run(2 * time.Second)
	c.Kill(West)
	c.AwaitOwner("acme", East)
	Equal(c, "the last write that survives", c.Tenant(East, "acme").Seq, k.has["acme"].Seq)
}

func TestTheFeedGoesOnIfTheDeposedRegionDiesAgainAfterItsRejoin(t *testing.T) {
	c, k := returnToABacklog(t)
	c.Kill(East)
	c.Must(West, Put("acme", "a", "1", ""))
	c.Run(15 * time.Second)
	k.gets(West, "acme 301")
}

func TestSafeWritesGoOnIfTheDeposedRegionDiesAgainAfterItsRejoin(t *testing.T) {
	c, _ := returnToABacklog(t)
	c.Kill(East)
	c.Run(15 * time.Second)
	c.Must(West, Safely(Put("acme", "a", "1", "")))
	c.Must(West, Creation("shop", West))
	c.Must(West, Put("shop", "a", "1", ""))
}

func TestBetweenTwoSitesThatTakesAnotherOrder(t *testing.T) {
	c := NewCluster(t, TwoSites, WithOneLog)
	c.Create("acme", East)
	k := followAll(c)
	c.Freeze(East)
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	writeABacklog(c, "acme")
	narrow(c)
	c.Thaw(East)
	awaitRejoin(c)
	c.Kill(East)
	c.Run(15 * time.Second)
	Equal(c, "the term, with no order", c.Status(West).Term, 2)
	c.Must(West, ConfirmDown(East))
	c.Run(10 * time.Second)
	Equal(c, "the count of writes that were shown", len(k.drain(West)), 300)
}

func TestAQuotaOrADeletionWaitsForARegionThatHasRejoined(t *testing.T) {
	c, _ := returnToABacklog(t)
	c.Expect(pb.Code_CODE_UNAVAILABLE, West, KeyedQuota("q", 1<<30))
	deletion := &pb.Request_DeleteTenant{DeleteTenant: &pb.DeleteTenantRequest{Tenant: "bolt"}}
	c.Expect(pb.Code_CODE_UNAVAILABLE, West, &pb.Request{Body: deletion})
}

// East is not deposed, so it may take over as soon as it has the snapshot.
func TestTheFeedWaitsWhileAShardOfAServingRegionIsReseeded(t *testing.T) {
	c := NewShardApart(t)
	k := followAll(c.Cluster)
	c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicSeed })
	c.LoseDisks(East)
	c.AwaitOwner(c.TenantName, West)
	c.Sever()
	c.Eventually("West takes a write", func() bool { return c.TakesAWrite(West, c.TenantName) })
	Equal(c.Cluster, "that East is deposed", c.Status(West).Deposed.Valid(), false)
	k.gets(West, "")
	c.Heal()
	k.equalsStore(West)
}

// reinstatePastALeaderlessShard returns the seq of a write that the feed has shown, and that only that shard has.
func reinstatePastALeaderlessShard(t *testing.T) (ShardApart, uint64) {
	c := NewShardApart(t)
	k := followAll(c.Cluster)
	c.Freeze(East)
	c.AwaitOwner(c.TenantName, West)
	seq := c.Must(West, Put(c.TenantName, "shown", "1", "")).GetCommit().Seq
	k.gets(West, fmt.Sprint(c.TenantName, " ", seq))
	for _, n := range c.Machines[West] {
		n.Crash()
	}
	c.Thaw(East)
	c.Run(time.Minute)
	Equal(c.Cluster, "that East says so", c.HasAlarm(East, "will not take over by itself"), true)
	return c, seq
}

func TestAnOrderStrandsWhatTheFeedHasShownOnlyIfThatIsGivenUp(t *testing.T) {
	c, _ := reinstatePastALeaderlessShard(t)
	c.Expect(pb.Code_CODE_CONFLICT, East, Failover(West))
	c.Expect(pb.Code_CODE_CONFLICT, East, ConfirmDown(West))
	plan, err := recovery.Make(c.Statuses(), recovery.Options{Date: c.Today()})
	Equal(c.Cluster, "the plan's error", err, nil)
	Equal(c.Cluster, "that recover warns", strings.Contains(fmt.Sprint(plan.Loses()), "change feed"), true)
	c.Recover()
	c.Must(East, Put(c.TenantName, "a", "1", ""))
}

func TestARegionThatWasReinstatedPastALeaderlessShardTakesOverOnlyOnceItHasCaughtUp(t *testing.T) {
	c, seq := reinstatePastALeaderlessShard(t)
	c.Stall(West)
	c.Run(10 * time.Second)
	Equal(c.Cluster, "the term", c.Status(East).Term, 2)

	for _, n := range c.Machines[West] {
		c.StartNode(West, n, n.Disk)
	}
	c.Converge()
	c.Run(5 * time.Second)
	c.Kill(West)
	c.AwaitOwner(c.TenantName, East)
	Equal(c.Cluster, "the last write that survives", c.Tenant(East, c.TenantName).Seq, seq)
}
