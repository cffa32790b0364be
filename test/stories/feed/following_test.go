package feed

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func shortLogs(config *core.Config) { config.LogRetention = 2 * time.Second }

func TestWritesComeInOrderThroughMovesInEitherRegion(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	k, alone := followAll(c), follow(c, &pb.ChangesRequest{Tenant: new("acme")})
	alone.gets(West, "")
	c.Create("acme", West) // by East's log
	c.Create("bolt", East)
	owner := West
	for i := range 4 {
		c.Must(owner, Put("acme", "a", fmt.Sprint(i), ""))
		c.Must(East, Put("bolt", "b", fmt.Sprint(i), ""))
		c.Must(owner, Move(owner.Other(), "acme"))
		owner = owner.Other()
		c.AwaitOwner("acme", owner)
	}
	alone.gets(East, "reset acme 0, acme 1, acme 2, acme 3, acme 4")
	k.q.Limit = 1
	for i := range 10 {
		Equal(c, "the length of a page", len(k.page(East+pb.Region(i%2)).Items), 1)
	}
	k.gets(East, "")
	k.equalsStore(West)
}

func TestALongPollEndsSoonAfterAQuietShardIsWritten(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	k := followAll(c)
	k.q.WaitMs = 20_000
	for i := range 6 { // at each node, and at any time between two ticks
		began := c.Now()
		c.After(3*time.Second, func() { c.Submit(East, Put("acme", "a", "1", "")) })
		Equal(c, "the page", outline(k.page(East).Items), fmt.Sprint("acme ", i+1))
		Equal(c, "that it came within a second of the write", c.Now()-began < 4*time.Second, true)
	}
	began := c.Now()
	Equal(c, "that an idle page has caught up", k.page(West).CaughtUp, true)
	Equal(c, "its wait", (c.Now() - began).Round(time.Second), 20*time.Second)
}

func TestPartitionsShareOutTheTenants(t *testing.T) {
	c := NewCluster(t)
	const partitions = 5 // more than there are shards
	var consumers []*consumer
	for i := range uint32(partitions) {
		c.Must(East, Creation(fmt.Sprint("early-", i), East))
		consumers = append(consumers, follow(c, &pb.ChangesRequest{Partition: i, Partitions: partitions}))
	}
	for _, k := range consumers {
		k.drain(East)
	}
	for i := range 10 {
		c.Must(East, Creation(fmt.Sprint("late-", i), East))
		c.Must(East, Put(fmt.Sprint("late-", i), "a", "1", ""))
	}
	c.Converge()
	for _, k := range consumers {
		k.equalsStore(West)
	}
}

func TestASlowConsumerGetsAReset(t *testing.T) {
	c := NewCluster(t, shortLogs)
	c.Create("acme", East)
	c.Must(East, fill("acme", 3, "1"))
	k := followAll(c)
	c.Must(East, Put("acme", "k0", "", ""))
	c.Run(10 * time.Second)
	k.gets(West, "reset acme 2, 2 records")
}

// Each write changes every record, so a page of any later write would show.
func TestTheRecordsOfABusyTenantAreAllAfterOneWriteInWhicheverRegionTheyAreAsked(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	seq := 0
	write := func() {
		seq++
		c.Must(East, fill("acme", 45, fmt.Sprint(seq)))
		c.Run(20 * time.Millisecond) // East's replicas have it, and West does not.
	}
	k := follow(c, &pb.ChangesRequest{Limit: 1})
	var items []*pb.Change
	for i := range 6 {
		write()
		items = append(items, k.page(East+pb.Region(i%2)).Items...)
	}
	Equal(c, "the feed", outline(items), "reset acme 1, 10 records, 10 records, 10 records, 10 records, 5 records")
	for key, value := range k.has["acme"].Records {
		Equal(c, key, value, "1")
	}
	k.gets(East, "acme 2, acme 3, acme 4, acme 5, acme 6")
}

func TestATenantBeginsAgainIfItsSnapshotIsDropped(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(East, fill("acme", 30, "1"))
	c.Converge()
	k := follow(c, &pb.ChangesRequest{Limit: 2})
	Equal(c, "the first page", outline(k.page(East).Items), "reset acme 1, 20 records")
	c.Must(East, Put("acme", "k0", "", ""))
	c.Run(limits.MomentIdle + 2*time.Second)
	k.gets(East, "reset acme 2, 20 records, 9 records")
}

func TestTheLargestWritesComeWholeAndNoPageIsLargerThanItMustBe(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	following := followAll(c)
	for i := range 6 {
		c.Must(East, LargePut("acme", i, ""))
	}
	c.Must(East, fill("acme", 3, Noise(1, limits.RecordBytes/2-10)))
	c.Converge()
	for _, k := range []*consumer{following, follow(c, &pb.ChangesRequest{})} {
		for page := k.page(West); len(page.Items) > 0; page = k.page(West) {
			Equal(c, "the page's excess over what gRPC accepts", max(page.SizeVT()-limits.PageBytes, 0), 0)
		}
		k.equalsStore(West)
	}
}

func TestACursorOfAnotherClusterGetsResets(t *testing.T) {
	old := NewCluster(t)
	old.Create("acme", East)
	for range 10 {
		old.Must(East, Put("acme", "after-the-backup", "1", ""))
	}
	k := followAll(old)
	for _, shards := range []int{2, 3} {
		k.Cluster = StartCluster(t, 3, func(config *core.Config) { config.Shards = shards })
		k.Create("acme", East)
		k.Must(East, fill("acme", shards, "1"))
		k.Converge()
		k.equalsStore(West)
	}
}

func TestALongResetDoesNotLetTheLogsOfAnotherShardOutrunItsConsumer(t *testing.T) {
	c := NewCluster(t, shortLogs)
	large := "large"
	for pb.ShardOf(large, 2) == pb.ShardOf("busy", 2) {
		large += "r"
	}
	c.Create("busy", East)
	c.Create(large, East)
	for i := range 4 {
		records := fill(large, 1000, "1")
		for _, op := range records.GetCommit().Ops {
			op.Key += fmt.Sprint("-", i)
		}
		c.Must(East, records)
	}
	c.Converge()
	k, resets := follow(c, &pb.ChangesRequest{Limit: 8}), 0
	for range 200 {
		for _, item := range k.page(West).Items {
			if item.Kind == pb.ChangeReset {
				resets++
			}
		}
		for range 3 {
			c.Must(East, Put("busy", "a", "1", ""))
		}
		c.Run(200 * time.Millisecond)
	}
	Equal(c, "the count of resets", resets, 2)
	Equal(c, "the count of the large tenant's records", len(k.has[large].Records), 4000)
}
