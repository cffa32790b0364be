package splits

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestTokensETagsAndKeysOutliveASplit(t *testing.T) {
	m := newMarket(t)
	first := map[string]*pb.CommitResponse{}
	for _, tenant := range m.tenants {
		first[tenant] = m.Must(East, Put(tenant, "a", "1", "once")).GetCommit()
	}
	m.split(West, halve(0))
	m.split(East, halve(1))
	m.Eventually("the parents have shed", func() bool { return !m.anyReplica(East, (*shard.Shard).Shedding) })

	layout := m.Status(East).Layout
	Equal(m.Cluster, "the tenants", m.Status(West).Tenants, uint64(len(m.tenants)))
	for _, tenant := range m.tenants {
		was := first[tenant]
		Equal(m.Cluster, "its shard", m.Tenant(West, tenant).Shard, layout.ShardOf(tenant))
		Equal(m.Cluster, "the ETag", m.Must(West, Get(tenant, "a", was.Token)).GetGet().Etag, was.Etag)
		Equal(m.Cluster, "a repeat's token", m.Must(West, Put(tenant, "a", "1", "once")).GetCommit().Token, was.Token)
		Equal(m.Cluster, "the next seq", m.Must(East, Conditionally(Put(tenant, "a", "2", ""), was.Etag)).GetCommit().Seq, 2)
	}
	Equal(m.Cluster, "the stayer's shard", layout.ShardOf(m.stayer), 0)
	Equal(m.Cluster, "that the leaver has left", layout.ShardOf(m.leaver) > 0, true)
}

func TestNoRequestFailsOrWaitsASecondWhileAShardSplits(t *testing.T) {
	m := newMarket(t)
	var longest time.Duration
	open, written := 0, map[string]uint64{m.stayer: 1, m.leaver: 1}
	send := func(region pb.Region, request *pb.Request) {
		began := m.Now()
		open++
		m.Next(region).Core.Submit("test", []*pb.Request{request}, func(r *pb.Response) {
			open--
			if r.GetCommit() != nil {
				written[request.Tenant()]++
			}
			longest = max(longest, m.Now()-began)
			if r.GetError() != nil {
				t.Errorf("%v in %s: %v", request, region.Name(), r.GetError())
			}
		})
	}
	m.put(East, m.stayer, "a", "0")
	m.Must(East, inBoth(Put(m.leaver, "a", "0", "")))
	o := m.Begin(East, halve(0))
	for end := m.Now() + 3*time.Second; m.Now() < end; m.Run(10 * time.Millisecond) {
		for _, tenant := range []string{m.stayer, m.leaver} {
			send(East, Put(tenant, "a", "1", ""))
			send(East, inBoth(Put(tenant, "b", "1", "")))
			send(West, Put(tenant, "c", "1", ""))
			send(West, Get(tenant, "a", ""))
		}
	}
	Equal(m.Cluster, "the split, by then", m.Must(East, GetOperation(o.Id)).GetOperation().State, "done")
	m.Run(time.Second)
	Equal(m.Cluster, "the requests that are unanswered", open, 0)
	for tenant, writes := range written {
		Equal(m.Cluster, "the seq of "+tenant, m.Must(West, Get(tenant, "a", "")).GetGet().Seq, writes)
	}
	t.Log("the longest took", longest)
	if longest > time.Second {
		t.Fatal("that is too long")
	}
}

func TestAnIsolatedTenantIsAloneInItsShard(t *testing.T) {
	m := newMarket(t)
	m.Expect(pb.Code_CODE_TENANT_NOT_FOUND, East, isolate("nobody"))
	m.Expect(pb.Code_CODE_NOT_FOUND, East, halve(1))
	m.split(East, isolate(m.leaver))
	m.Create("newcomer", West)
	m.Converge()
	m.split(West, isolate(m.leaver))
	Equal(m.Cluster, "the shards", m.Status(East).ShardCount, 2)
	Equal(m.Cluster, "the tenants in its shard", m.Status(West).Shards[m.Tenant(West, m.leaver).Shard].Tenants, 1)
	m.Expect(pb.Code_CODE_CONFLICT, East, halve(0))
	m.split(East, halve(1))
}

func TestNoSplitBeginsInACutOrWithANodeDown(t *testing.T) {
	m := newMarket(t)
	m.Cut()
	m.Expect(pb.Code_CODE_OWNER_UNREACHABLE, East, halve(0))
	m.Heal()
	m.Converge()
	m.Nodes[West][2].Kill()
	m.Run(10 * time.Second)
	m.Expect(pb.Code_CODE_UNAVAILABLE, East, halve(0))
}

func TestOfTwoSplitsThatAreOrderedAtOnceOneIsMade(t *testing.T) {
	m := newMarket(t)
	inWest, inEast := m.Begin(West, isolate(m.stayer)), m.Begin(East, halve(0))
	m.Ended(East, inEast, "done")
	m.Ended(West, inWest, "failed")
	m.rest()
	Equal(m.Cluster, "the shards", m.Status(West).ShardCount, 2)
}

func TestAFollowerOfTheParentsLogIsToldOfTheChild(t *testing.T) {
	m := newMarket(t)
	read := func(shard, count uint32, after *uint64) *pb.Request {
		q := &pb.ReadLogRequest{Origin: East, Shard: shard, After: after, ShardCount: count}
		return &pb.Request{Body: &pb.Request_ReadLog{ReadLog: q}}
	}
	place := m.Must(West, read(0, 0, nil)).GetReadLog().End
	write := func(key string) {
		m.put(East, m.stayer, key, "1")
		m.put(East, m.leaver, key, "1")
		m.Converge()
	}
	write("before")
	m.split(East, halve(0))
	write("after")

	var seen []string
	for _, shard := range m.Expect(pb.Code_CODE_SPLIT, West, read(0, 0, &place)).GetError().Shards {
		for _, e := range m.Must(West, read(shard, 2, &place)).GetReadLog().Items {
			if e.Kind == "write" {
				seen = append(seen, e.Tenant+"/"+e.Ops[0].Key)
			}
		}
	}
	want := []string{m.stayer + "/before", m.stayer + "/after", m.leaver + "/before", m.leaver + "/after"}
	Equal(m.Cluster, "the writes", fmt.Sprint(seen), fmt.Sprint(want))
}

func TestAListThatASplitCutsAcrossIsRefused(t *testing.T) {
	m := newMarket(t)
	list := func(cursor string) *pb.Request {
		return &pb.Request{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{Cursor: cursor, Limit: 3}}}
	}
	next := m.Must(East, list("")).GetListTenants().Next
	m.split(East, halve(0))
	m.Expect(pb.Code_CODE_SPLIT, East, list(next))

	var names []string
	for more, cursor := true, ""; more; more = cursor != "" {
		page := m.Must(East, list(cursor)).GetListTenants()
		for _, tenant := range page.Items {
			names = append(names, tenant.Name)
		}
		cursor = page.Next
	}
	slices.Sort(names)
	Equal(m.Cluster, "the tenants", fmt.Sprint(names), fmt.Sprint(m.tenants))
}

func TestTheLedgerOutlivesASplit(t *testing.T) {
	m := newMarket(t)
	m.Strand(m.leaver, Put(m.stayer, "a", "1", "k"), Put(m.leaver, "a", "2", "k"), Put(m.leaver, "b", "3", "l"))
	m.BringBack(East)
	m.Converge()
	m.split(West, halve(0))
	Equal(m.Cluster, "the open items", m.Status(East).StrandedOpen, 3)
	Equal(m.Cluster, "the stranded writes", m.Takeovers(East)[0].StrandedWrites, 3)

	m.Must(West, Put(m.leaver, "b", "3", "l"))
	Equal(m.Cluster, "the open items after a retry", m.Status(West).StrandedOpen, 2)
	Equal(m.Cluster, "the replays that were refused", m.ReplayAll(West), "")
	m.Converge()
	m.wantRecord(m.stayer, "a", "1")
	m.wantRecord(m.leaver, "a", "2")
}

func TestAMoveThatMeetsASplitMovesEveryTenantOnce(t *testing.T) {
	for delay := 600 * time.Millisecond; delay < 1200*time.Millisecond; delay += 40 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			m := newMarket(t)
			m.Begin(East, halve(0))
			m.Run(delay)
			accepted := func(r *pb.Response) bool { return r.GetOperation() != nil }
			m.Done(East, m.Poll(East, Move(West, m.tenants...), accepted).GetOperation(), uint64(len(m.tenants)))
			Equal(m.Cluster, "West's tenants", m.Status(West).TenantsOwned, uint64(len(m.tenants)))
		})
	}
}

func TestAClusterThatOutgrowsItsShardsSplitsThem(t *testing.T) {
	m := newMarket(t, func(config *core.Config) { config.FixedShards = false })
	m.put(East, m.leaver, "a", "1")
	var added []*Node
	for i := range 3 {
		name := fmt.Sprint("east-new-", i)
		n := &Node{Name: name, Peer: machine.Peer{Site: machine.Site(East), Address: name + ":1"}}
		m.StartNode(East, n, memfs.NewCrashable())
		change := &pb.ChangeNodeRequest{Name: name, Change: "add", Peer: n.Peer.Address}
		m.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: change}})
		added = append(added, n)
	}
	m.Eventually("there are two shards for each cell", func() bool { return m.Status(West).ShardCount == 4 })
	m.Eventually("the new cell has some", func() bool { return len(slices.Collect(added[0].Core.Replicas)) > 0 })
	m.Run(20 * time.Second)
	m.rest()
	Equal(m.Cluster, "the shards", m.Status(East).ShardCount, 4)
	m.wantRecord(m.leaver, "a", "1")
}

func TestAFeedsCursorGoesOnThroughSplitsWithNoReset(t *testing.T) {
	m := newMarket(t)
	cursor := ""
	consume := func() (items []string) {
		for caughtUp := false; !caughtUp; {
			page := m.Must(West, &pb.Request{Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{Cursor: cursor}}}).GetChanges()
			for _, item := range page.Items {
				items = append(items, fmt.Sprint(item.Tenant, " ", item.Kind, " ", item.Seq))
			}
			cursor, caughtUp = page.Next, page.CaughtUp
		}
		return slices.Sorted(slices.Values(items))
	}
	consume()
	var want []string
	for i, order := range []*pb.Request{halve(0), isolate(m.leaver), nil} {
		for _, tenant := range m.tenants {
			m.Must(East, inBoth(Put(tenant, "a", "1", "")))
			want = append(want, fmt.Sprint(tenant, " write ", i+1))
		}
		if order != nil {
			m.split(East, order)
		}
	}
	slices.Sort(want)
	Equal(m.Cluster, "the items", fmt.Sprint(consume()), fmt.Sprint(want))
}

// Each half has the other's entries from before the split, and the parent's files have the child's records.
func TestADeletedTenantLeavesTheFilesOfBothHalves(t *testing.T) {
	const secret = "zqxjkvw"
	m := newMarket(t, func(config *core.Config) { config.LogRetention = 10 * time.Second })
	m.put(East, m.leaver, secret, `"`+secret+`"`)
	m.split(East, halve(0))
	o := m.Begin(East, &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: &pb.DeleteTenantRequest{Tenant: m.leaver}}})
	m.Eventually("the operation says purged", func() bool { return m.Do(East, GetOperation(o.Id)).GetOperation().GetPurged() })
	Equal(m.Cluster, "whether a file has the secret", m.OnAnyDisk(secret), false)
}

func TestAChildThatIsLongInCopyingAlarmsNobody(t *testing.T) {
	m := openMarket(NewCluster(t, WithOneLog, func(config *core.Config) { config.SnapshotPieceBytes = 1 }))
	for batch := range 150 {
		request := Put(m.leaver, "a", "1", "")
		commit := request.GetCommit()
		for i := range 99 {
			commit.Ops = append(commit.Ops, Put(m.leaver, fmt.Sprint(batch, "-", i), "1", "").GetCommit().Ops...)
		}
		m.Must(East, request)
	}
	m.Converge()
	began := m.Now()
	o := m.Begin(East, halve(0))
	for m.Status(West).ShardCount == 1 && m.Now() < began+5*time.Minute {
		m.Run(100 * time.Millisecond)
		for _, region := range regions {
			status := m.Status(region)
			Equal(m.Cluster, "that the region is catching up", status.CatchingUp, false)
			routes := m.Must(region, &pb.Request{Body: &pb.Request_Routes{Routes: &pb.RoutesRequest{}}}).GetRoutes()
			Equal(m.Cluster, "that clients are sent away", routes.CatchingUp, false)
			Equal(m.Cluster, "the alarms", fmt.Sprint(status.Alarms), "[]")
		}
	}
	m.Ended(East, o, "done")
	if took := m.Now() - began; took < 10*time.Second {
		t.Fatal("the copy took only", took)
	}
}

// West's cursor has a place for the child, and East's parent answers for that until it divides.
func TestACursorFromTheRegionThatHasDividedMissesNothingInTheOther(t *testing.T) {
	m := newMarket(t)
	cursor, writes := "", 0
	page := func(region pb.Region, limit uint32) {
		q := &pb.ChangesRequest{Cursor: cursor, Limit: limit}
		page := m.Must(region, &pb.Request{Body: &pb.Request_Changes{Changes: q}}).GetChanges()
		for _, item := range page.Items {
			if item.Kind == pb.ChangeWrite {
				writes++
			}
		}
		cursor = page.Next
	}
	page(West, 100)
	for range 3 {
		m.Must(East, inBoth(Put(m.leaver, "a", "1", "")))
	}
	m.Run(15 * time.Second)
	m.divideOnly(West)
	page(West, 1)
	m.Heal()
	m.RunUntil(time.Minute, func() bool { return m.hasDivided(East) })
	m.Run(5 * time.Millisecond)
	page(East, 100)
	m.rest()
	page(West, 100)
	Equal(m.Cluster, "the writes in the feed", writes, 3)
}
