package feed

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// lagIs drains the feed, and demands a lag within some bounds.
func (k *consumer) lagIs(region pb.Region, least, most time.Duration) *pb.ChangesResponse {
	k.Helper()
	k.drain(region)
	page := k.page(region)
	if page.LagSeconds < least.Seconds() || page.LagSeconds > most.Seconds() {
		k.Fatalf("the lag in %s is %v s, and not from %v to %v", region.Name(), page.LagSeconds, least, most)
	}
	return page
}

func TestAWriteHasItsDateItsAuthorAndTheItemThatItReplays(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.UseRightCalendar()
	c.Create("acme", East)
	k, before := followAll(c), c.Today()
	c.Must(West, Put("acme", "a", "1", "")) // It crosses the link with its credential's name.
	c.Converge()
	write := k.drain(West)[0]
	Equal(c, "the author", write.By+write.ReplayOf, "test")
	Equal(c, "that the date is of its making", before.UnixMilli() <= write.UnixMs && write.UnixMs <= c.Today().UnixMilli(), true)

	c.Strand("acme", Put("acme", "b", "2", ""))
	c.BringBack(East)
	item := c.Ledger(West)[0]
	c.Next(West).Core.Submit("alice", []*pb.Request{Resolve(item.Id, false)}, func(*pb.Response) {})
	c.Run(time.Second)
	replay := k.drain(East)[0]
	Equal(c, "the replay", replay.By+" "+replay.ReplayOf, "alice "+item.Id)
}

func TestFromNowGivesOnlyLaterWrites(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Create("bolt", West)
	for i := range 3 { // at each node
		c.Must(East, Put("acme", "a", "1", ""))
		k := &pb.ChangesRequest{FromNow: true, WaitMs: 5000}
		first := c.Must(East, changes(k)).GetChanges()
		Equal(c, "the first page", fmt.Sprint(len(first.Items), first.Behind), "0 false")
		c.Must(East, Put("acme", "a", "2", ""))
		k.Cursor = first.Next
		Equal(c, "the next", outline(c.Must(West, changes(k)).GetChanges().Items), fmt.Sprint("acme ", 2*i+2))
	}
}

func TestFromNowGivesNoCursorWithoutEveryShard(t *testing.T) {
	c := NewShardApart(t)
	for _, n := range NodesHolding(c.Cluster, East, 0) {
		n.Machine.Kill()
	}
	asked := Without(c.Nodes[East], NodesHolding(c.Cluster, East, 0))[0]
	if response := c.DoAt(asked, changes(&pb.ChangesRequest{FromNow: true})); !response.GetError().GetCode().Passing() {
		c.Fatalf("it gave %v", response)
	}
}

func TestFromNowOutlivesTheStrandingOfWhereItBegan(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Create("bolt", West)
	c.Converge()
	c.Cut()
	c.Must(East, Put("acme", "a", "1", ""))
	k := follow(c, &pb.ChangesRequest{FromNow: true})
	k.page(East)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Must(West, Put("acme", "a", "2", ""))
	k.q.FailOnGap = true
	getsTheLaterWrite := func(region pb.Region) {
		Equal(c, "what "+region.Name()+" gives", outline(c.Must(region, changes(k.q)).GetChanges().Items), "acme 1")
	}
	getsTheLaterWrite(West)
	c.BringBack(East)
	getsTheLaterWrite(West)
	getsTheLaterWrite(East)
}

func TestLagGrowsInACutThoughThePageIsCaughtUp(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(East, fill("acme", 100, "1"))
	c.Converge()
	k := follow(c, &pb.ChangesRequest{Limit: 2})
	Equal(c, "that the lag is known during the first resets", pb.LagKnown(k.page(West).LagSeconds), false)
	k.lagIs(West, 0, 2*time.Second)
	k.lagIs(East, 0, 2*time.Second)

	c.Cut()
	cut := c.Now()
	c.Must(East, Put("acme", "a", "1", ""))
	c.Run(30 * time.Second)
	Equal(c, "that West's page is caught up", k.lagIs(West, c.Now()-cut, 45*time.Second).CaughtUp, true)
	k.lagIs(East, c.Now()-cut, 45*time.Second)

	c.Kill(East)
	c.AwaitOwner("acme", West)
	k.lagIs(West, 0, 2*time.Second)
	c.BringBack(East)
	k.lagIs(East, 0, 2*time.Second)
}

// The write may yet cross the link and survive, for as long as West waits out East's lease.
func TestLagCountsADeposedRegionsWritesUntilTheShardTakesOver(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Converge()
	k := follow(c, &pb.ChangesRequest{})
	k.lagIs(West, 0, 2*time.Second)
	c.Cut()
	c.Must(East, Put("acme", "a", "1", ""))
	written := c.Now()
	c.Run(10 * time.Second)

	c.Must(West, Failover(East))
	c.Run(300 * time.Millisecond)
	Equal(c, "the deposed region", c.Status(West).Deposed, East)
	k.lagIs(West, c.Now()-written, 20*time.Second)
	Equal(c, "the owner", c.Tenant(West, "acme").Owner, East)
}

func TestLagCountsAConsumersOwnBacklog(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	k := followAll(c)
	for range 20 {
		c.Must(East, Put("acme", "a", "1", ""))
	}
	c.Run(time.Minute)
	k.q.Limit = 1
	for range 19 { // at nodes whose calendars are days apart
		if lag := k.page(East).LagSeconds; lag < 60 {
			c.Fatalf("a minute behind, the lag is %v s", lag)
		}
	}
	k.lagIs(East, 0, 2*time.Second)
}

// A page is full before it has asked every shard, and its cursor comes from another node.
func TestAFullPageKnowsItsLagWhateverTheCalendarsSay(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	k := followAll(c)
	for range 3 {
		k.lagIs(East, 0, 2*time.Second)
	}
	for range 20 {
		c.Must(East, Put("acme", "a", "1", ""))
	}
	c.Run(time.Minute)
	k.q.Limit = 1
	for range 19 {
		if lag := k.page(East).LagSeconds; lag < 60 || lag > 90 {
			c.Fatalf("a minute behind, the lag is %v s", lag)
		}
	}
}

func TestAConsumerThatFallsBehindGetsResetsOnlyForTenantsThatChanged(t *testing.T) {
	c := NewCluster(t, WithOneLog, shortLogs)
	for _, name := range []string{"acme", "bolt", "gone", "quiet"} {
		c.Create(name, East)
		c.Must(East, Put(name, "a", "1", ""))
	}
	k, quiet := followAll(c), follow(c, &pb.ChangesRequest{Tenant: new("quiet"), FailOnGap: true})
	quiet.drain(East)
	c.Must(East, Put("bolt", "a", "2", ""))
	c.Create("new", West)
	gone := &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: &pb.DeleteTenantRequest{Tenant: "gone"}}}
	c.Ended(East, c.Begin(East, gone), "done")
	c.Run(30 * time.Second)

	k.q.FailOnGap = true
	Equal(c, "the answer to gap=fail", c.Do(West, changes(k.q)).GetError().GetCode(), pb.Code_CODE_TRIMMED)
	quiet.gets(West, "")
	k.q.FailOnGap = false
	k.gets(West, "reset bolt 2, 1 records, deleted gone, reset new 0")
	c.Must(East, Put("quiet", "a", "2", ""))
	k.gets(East, "quiet 2")
	quiet.gets(East, "quiet 2")
	k.equalsStore(East)
}

func TestAConsumerThatFallsBehindInItsFirstResetsGetsThemAll(t *testing.T) {
	c := NewCluster(t, WithOneLog, shortLogs)
	for _, name := range []string{"acme", "bolt", "cart", "dock", "east"} {
		c.Create(name, East)
	}
	c.Converge()
	k := follow(c, &pb.ChangesRequest{Limit: 1})
	k.page(East)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Run(30 * time.Second)
	strict := changes(&pb.ChangesRequest{Cursor: k.q.Cursor, FailOnGap: true, Limit: 2})
	Equal(c, "the answer to gap=fail", c.Do(West, strict).GetError().GetCode(), pb.Code_CODE_TRIMMED)
	k.equalsStore(East)
}

func TestBusyShardsDoNotHideAGap(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.LogRetention = time.Minute })
	early, late := "acme", "b"
	for pb.ShardOf(late, c.Config.Shards) == pb.ShardOf(early, c.Config.Shards) {
		late += "b"
	}
	c.Create(early, East)
	c.Create(late, East)
	k := followAll(c)
	c.Must(East, Put(early, "a", "1", ""))
	c.Run(2 * time.Minute)
	c.Must(East, Put(late, "a", "1", ""))
	c.Run(time.Second)
	k.q.FailOnGap = true
	Equal(c, "the answer", c.Do(West, changes(k.q)).GetError().GetCode(), pb.Code_CODE_TRIMMED)
}

func TestAnArchiveIsToldOfSettingsAndOfErasedWrites(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Must(East, fill("acme", 3, "1"))
	q := &pb.ChangesRequest{ForArchive: true}
	told := func() string {
		c.Converge()
		page := c.Must(West, changes(q)).GetChanges()
		q.Cursor = page.Next
		var lines []string
		for _, item := range page.Items {
			lines = append(lines, fmt.Sprint(item.Kind, item.Seq))
			for _, t := range item.Tenants {
				lines = append(lines, fmt.Sprintf("(%s %s %d %d)", t.Name, t.Home.Name(), t.Records, t.GetMaxBytes()))
			}
		}
		return strings.Join(lines, " ")
	}
	Equal(c, "the copy", told(), "reset1 (acme east 3 0) records0")
	c.Must(East, SetQuota("acme", new(uint64(5000))))
	c.Create("bolt", West)
	Equal(c, "the settings", told(), "quota0 (acme  0 5000) reset0 (bolt west 0 0)")
	c.Must(East, Move(West, "acme"))
	c.AwaitOwner("acme", West)
	Equal(c, "the move", told(), "homes0 (acme west 0 0)")
	c.Must(West, Put("acme", "a", "1", ""))
	gone := &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: &pb.DeleteTenantRequest{Tenant: "acme"}}}
	c.Ended(West, c.Begin(West, gone), "done")
	Equal(c, "the deletion", told(), "erased2 deleted0")
}

func TestAnArchiveIsToldWhenSequencesLeap(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	next := func() uint64 {
		commit := &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Next: &pb.Next{Sequence: "order-no"}}}}
		return uint64(c.Must(West, &pb.Request{Body: &pb.Request_Commit{Commit: commit}}).GetCommit().Results[0].GetValue())
	}
	next()
	c.Converge()
	k := follow(c, &pb.ChangesRequest{ForArchive: true})
	Equal(c, "the numbers of the copy", k.drain(West)[0].Tenants[0].GetNumbers(), 1)
	c.Strand("acme")
	afterTakeover := next()
	Equal(c, "the numbers of the write", k.drain(West)[0].Tenants[0].GetNumbers(), afterTakeover)
}

func TestACursorOutlivesAnUpgradeThatBringsTheNewFields(t *testing.T) {
	c := NewCluster(t, BeforeUpgrade)
	c.Create("acme", East)
	k := followAll(c)
	for _, q := range []*pb.ChangesRequest{{FromNow: true}, {FailOnGap: true}, {ForArchive: true}} {
		Equal(c, "the answer", c.Do(East, changes(q)).GetError().GetCode(), pb.Code_CODE_CONFLICT)
	}
	c.Must(East, Put("acme", "a", "1", ""))
	Equal(c, "the cursor's version", k.page(East).Next[:2] <= "Af", true)
	c.Must(East, Put("acme", "a", "2", ""))
	c.Upgrade()
	c.Must(East, Put("acme", "a", "3", ""))
	c.Converge()
	items := k.drain(West)
	Equal(c, "the authors", items[len(items)-2].By+","+items[len(items)-1].By, ",test")
	k.lagIs(West, 0, 2*time.Second)
}
