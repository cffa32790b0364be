package feed

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func beginDeletion(c *Cluster, region pb.Region, tenant string) *pb.Operation {
	request := &pb.DeleteTenantRequest{Tenant: tenant}
	o := c.Begin(region, &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: request}})
	c.Eventually(tenant+" is gone", func() bool { return c.Tenant(region, tenant) == nil })
	return o
}

func createAgain(c *Cluster, tenant string) {
	c.Eventually("the name is free", func() bool { return c.Do(East, Creation(tenant, East)).GetError() == nil })
	c.Must(East, Put(tenant, "new", "1", ""))
	c.Converge()
}

func TestADeletedTenantsWritesAreLeftOutAndItsNameBeginsAgain(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", West)
	earlierToken := c.TokenOf(East, "alice", "acme")
	k, alone := followAll(c), follow(c, &pb.ChangesRequest{Tenant: new("acme")})
	alone.drain(East)
	c.Must(West, Put("acme", "secret", "1", ""))
	c.Ended(West, beginDeletion(c, West, "acme"), "done")
	alone.gets(East, "deleted acme")
	follow(c, &pb.ChangesRequest{}).gets(East, "")

	createAgain(c, "acme")
	c.Expect(pb.Code_CODE_FORBIDDEN, East, earlierToken(changes(alone.q)))
	alone.gets(West, "reset acme 0, acme 1")
	k.gets(West, "deleted acme, reset acme 0, acme 1")
}

func TestADeletedTenantsTokenLearnsNothingOfADeletedSuccessor(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", West)
	earlierToken := c.TokenOf(East, "alice", "acme")
	alone := follow(c, &pb.ChangesRequest{Tenant: new("acme")})
	alone.drain(East)
	c.Ended(West, beginDeletion(c, West, "acme"), "done")
	createAgain(c, "acme")
	c.Must(East, SetQuota("acme", new(uint64(77777))))
	c.Ended(East, beginDeletion(c, East, "acme"), "done")
	for _, forArchive := range []bool{false, true} {
		q := alone.q.CloneVT()
		q.ForArchive = forArchive
		items := c.Must(East, earlierToken(changes(q))).GetChanges().Items
		Equal(c, "that it hears of its deletion", len(items) > 0, true)
		for _, item := range items {
			Equal(c, "the kind of an item", item.Kind, pb.ChangeDeleted)
		}
	}
}

func TestAConsumerThatTheLogsHaveOutrunHearsOfEachDeletionSinceItsCursor(t *testing.T) {
	c := NewCluster(t, WithOneLog, shortLogs)
	for _, name := range []string{"acme", "before", "gone"} {
		c.Create(name, East)
	}
	c.Ended(East, beginDeletion(c, East, "before"), "done")
	k := followAll(c)
	c.Ended(East, beginDeletion(c, East, "acme"), "done")
	c.Ended(East, beginDeletion(c, East, "gone"), "done")
	createAgain(c, "acme")
	c.Run(20 * time.Second)
	k.q.Limit = 1
	k.gets(West, "deleted acme, reset acme 1, 1 records, deleted gone")
}

func TestTheRestOfASnapshotIsNotGivenOnceItsTenantIsDeleted(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(East, fill("acme", 30, "1"))
	c.Converge()
	k := follow(c, &pb.ChangesRequest{Limit: 2})
	Equal(c, "the first page", outline(k.page(East).Items), "reset acme 1, 20 records")
	c.Must(East, Put("acme", "a", "1", ""))
	c.Ended(East, beginDeletion(c, East, "acme"), "done")
	k.gets(East, "deleted acme")
}

func TestTheWritesThatWereLeftOutForADeletionCountAsUndoneWithIt(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Create("bolt", East)
	k := followAll(c)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Must(East, Put("bolt", "b", "1", ""))
	c.Must(East, Put("bolt", "b", "2", ""))
	c.Converge()
	east, west := c.Disks(East), c.Disks(West)
	c.Ended(East, beginDeletion(c, East, "acme"), "done")
	k.q.Limit = 1
	Equal(c, "the first page", outline(k.page(East).Items), "bolt 1")

	c.Kill(West)
	c.RestartWith(East, east)
	c.RestartWith(West, west)
	c.Recover()
	c.Converge()
	k.equalsStore(East)
}
