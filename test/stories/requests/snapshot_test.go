package requests

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func snapshot(q *pb.SnapshotRequest) *pb.Request {
	q.Tenant = "acme"
	return &pb.Request{Body: &pb.Request_Snapshot{Snapshot: q}}
}

func restOf(first *pb.SnapshotResponse) *pb.Request {
	return snapshot(&pb.SnapshotRequest{Moment: pb.NilIfEmpty(first.Moment), Start: pb.NilIfEmpty(first.Next)})
}

func recordsOf(response *pb.Response) (records string) {
	for _, op := range response.GetSnapshot().GetOps() {
		records += fmt.Sprintf("%s=%s ", op.Key, op.Value)
	}
	return records
}

// begunSnapshot has read the first of four records. Some are in files, and some only in memory.
func begunSnapshot(c *Cluster) *pb.SnapshotResponse {
	c.Create("acme", East)
	for _, key := range []string{"a", "b", "c", "gone"} {
		c.Must(East, Put("acme", key, "1", ""))
	}
	c.Checkpoint()
	c.Must(East, Put("acme", "gone", "", ""))
	c.Must(East, Put("acme", "c", "2", ""))
	last := c.Must(East, Put("acme", "d", "2", "")).GetCommit()
	first := c.Must(East, snapshot(&pb.SnapshotRequest{After: pb.NilIfEmpty(last.Token), Limit: 1}))
	Equal(c, "the first page", recordsOf(first), "a=1 ")
	Equal(c, "its write", first.GetSnapshot().Seq, last.Seq)
	return first.GetSnapshot()
}

func TestASnapshotShowsOneMomentAtEveryNodeWhateverTheLogsHaveTrimmed(t *testing.T) {
	c := NewClusterOf(t, 6, func(config *core.Config) { config.LogRetention = time.Second })
	first := begunSnapshot(c)
	for key, document := range [...]string{"", "3", "3", "3"} {
		c.Must(East, Put("acme", string(rune('b'+key)), document, ""))
	}
	for range 8 { // Checkpoints are made meanwhile.
		c.Run(limits.MomentIdle / 2)
		for _, n := range c.Nodes[East] {
			Equal(c, "the rest", recordsOf(c.DoAt(n, restOf(first))), "b=1 c=2 d=2 ")
		}
	}
	c.Expect(pb.Code_CODE_TRIMMED, West, restOf(first))
	c.Run(2 * limits.MomentIdle)
	c.Expect(pb.Code_CODE_TRIMMED, East, restOf(first))
}

func TestASnapshotOutlivesItsHolderOnlyUntilTheTenantIsWritten(t *testing.T) {
	c := NewCluster(t)
	first := begunSnapshot(c)
	c.RestartInTurn(East)
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the rest", recordsOf(c.Must(region, restOf(first))), "b=1 c=2 d=2 ")
	}
	c.Must(East, Put("acme", "b", "", ""))
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		c.Expect(pb.Code_CODE_TRIMMED, region, restOf(first))
	}
}

func TestASnapshotOfWritesThatWereThenStrandedIsRefused(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(East, InBoth("acme", "a"))
	c.Cut()
	stranded := c.Must(East, Put("acme", "b", "1", "")).GetCommit()
	first := c.Must(East, snapshot(&pb.SnapshotRequest{After: pb.NilIfEmpty(stranded.Token), Limit: 1})).GetSnapshot()
	c.Freeze(East)
	c.AwaitOwner("acme", West)
	c.Thaw(East)
	c.Heal()
	c.Converge()
	c.Expect(pb.Code_CODE_TRIMMED, East, restOf(first))
}

func TestATenantsOwnSnapshotsCannotStopABackup(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	own := c.TokenOf(East, "bob", "acme")
	leader, _ := c.LeaderOf(East, "acme")
	var moments []string
	for i := range 10 {
		moments = append(moments, writeAndRead(c, own, &pb.SnapshotRequest{Tenant: "acme", Hold: true}, i).GetSnapshot().GetMoment())
	}
	for i, moment := range moments {
		held := c.DoAt(leader, own(snapshot(&pb.SnapshotRequest{Moment: &moment}))).GetError() == nil
		Equal(c, fmt.Sprint("that it holds moment ", i), held, i >= len(moments)-4)
	}
	Equal(c, "an operator's page", recordsOf(c.DoAt(leader, snapshot(&pb.SnapshotRequest{Hold: true}))), "a=9 ")
}

// writeAndRead writes a tenant, and then asks its leader for a page with the tenant's own token.
func writeAndRead(c *Cluster, own func(*pb.Request) *pb.Request, q *pb.SnapshotRequest, value int) *pb.Response {
	c.Must(East, Put(q.Tenant, "a", fmt.Sprint(value), ""))
	leader, _ := c.LeaderOf(East, q.Tenant)
	return c.DoAt(leader, own(&pb.Request{Body: &pb.Request_Snapshot{Snapshot: q}}))
}

// Bug 1261.
func TestATenantsOwnSnapshotsGiveWayOnlyToEachOther(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Create("birch", East)
	own, neighbours := c.TokenOf(East, "bob", "acme"), c.TokenOf(East, "eve", "birch")
	held := writeAndRead(c, own, &pb.SnapshotRequest{Tenant: "acme", Hold: true}, 1).GetSnapshot()
	for range 10 {
		c.Run(time.Second)
		Equal(c, "the neighbour's page", recordsOf(writeAndRead(c, neighbours, &pb.SnapshotRequest{Tenant: "birch", Hold: true}, 2)), "a=2 ")
	}
	Equal(c, "the held page", recordsOf(writeAndRead(c, own, &pb.SnapshotRequest{
		Tenant: "acme", Moment: pb.NilIfEmpty(held.Moment),
	}, 2)), "a=1 ")
}

// Bug 1261.
func TestATenantAtItsLimitGivesUpOnlyItsIdlestSnapshot(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	own := c.TokenOf(East, "bob", "acme")
	held := writeAndRead(c, own, &pb.SnapshotRequest{Tenant: "acme", Hold: true}, 1).GetSnapshot()
	for range 6 {
		c.Run(4 * time.Second)
		Equal(c, "a new page", recordsOf(writeAndRead(c, own, &pb.SnapshotRequest{Tenant: "acme", Hold: true}, 2)), "a=2 ")
		Equal(c, "the held page", recordsOf(writeAndRead(c, own, &pb.SnapshotRequest{
			Tenant: "acme", Moment: pb.NilIfEmpty(held.Moment),
		}, 3)), "a=1 ")
	}
}

func TestASlowReaderLosesItsMomentBeforeTheDiskFills(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.LogRetention = time.Second })
	c.Create("acme", East)
	overwrite := func(seed int) {
		for i := range 20 {
			c.Must(East, Put("acme", fmt.Sprint(i), Noise(seed+i, 50<<10), ""))
		}
	}
	overwrite(0)
	c.Checkpoint()
	next := restOf(c.Must(East, snapshot(&pb.SnapshotRequest{Limit: 1})).GetSnapshot())
	next.GetSnapshot().Limit = 1
	overwrite(100)
	for range 10 { // The first files are deleted meanwhile.
		c.Run(limits.MomentIdle / 2)
		c.Must(East, next)
	}
	for _, n := range c.Nodes[East] {
		n.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 2 << 20, TotalBytes: 8 << 20})
	}
	c.Run(5 * time.Second)
	c.Expect(pb.Code_CODE_TRIMMED, East, next)
}
