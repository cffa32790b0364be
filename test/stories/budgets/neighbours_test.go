package budgets

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A leader lets two large commits in, and then a flood of reads takes all that it may, which leaves their tenant over its share.
func TestALeaderServesASmallWriteBesideLargeOnesAndANeighboursFlood(t *testing.T) {
	c := NewClusterOf(t, 4)
	c.Create("acme", East)
	shard := pb.ShardOf("acme", c.Config.Shards)
	leader, others := c.LeaderOf(East, "acme")
	routes := c.Must(East, &pb.Request{Body: &pb.Request_Routes{Routes: &pb.RoutesRequest{}}}).GetRoutes()
	door := others[slices.IndexFunc(others, func(n *Node) bool { // the node that has no replica
		return !slices.ContainsFunc(routes.Shards[shard].Copies, func(i uint32) bool { return routes.Nodes[i].Name == n.Name })
	})]
	c.DoAt(door, Put("acme", "first", "1", ""))
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration { // A round of Raft takes a tenth of a second.
		if from == leader.Peer && to != from && to != door.Peer && to.Site == from.Site {
			return 100 * time.Millisecond
		}
		return usual(from, to)
	}

	for range 2 {
		large := &pb.CommitRequest{Tenant: "acme"}
		for _, key := range []string{"a", "b", "c", "d"} {
			large.Ops = append(large.Ops, &pb.Op{Key: key, Value: []byte(`"` + strings.Repeat("x", 1_000_000) + `"`)})
		}
		door.Core.Submit("neighbour", []*pb.Request{{Body: &pb.Request_Commit{Commit: large}}}, func(*pb.Response) {})
	}
	c.Run(10 * time.Millisecond)
	for range 4096 {
		wait := &pb.ReadLogRequest{Origin: East, Shard: shard, After: new(uint64(1000)), WaitMs: 2000}
		door.Core.Submit("hog", []*pb.Request{{Body: &pb.Request_ReadLog{ReadLog: wait}}}, func(*pb.Response) {})
	}
	c.Run(40 * time.Millisecond)

	var answer *pb.Response
	door.Core.Submit("neighbour", []*pb.Request{Put("acme", "small", "1", "")}, func(r *pb.Response) { answer = r.CloneVT() })
	c.RunUntil(time.Minute, func() bool { return answer != nil })
	if answer.GetCommit() == nil {
		t.Errorf("the neighbour's small write got %v", answer)
	}
}

func TestAPageOfALogIsBoundedByWhatItTakesOnceDecoded(t *testing.T) {
	const commits = 50
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	request := Put("acme", "a", "", "")
	for commit := request.GetCommit(); len(commit.Ops) < limits.CommitOps; {
		commit.Ops = append(commit.Ops, commit.Ops[0])
	}
	for range commits {
		c.Must(East, request.CloneVT())
	}
	c.Converge()
	read := &pb.ReadLogRequest{Origin: East, Limit: limits.PageItems}
	for total := 0; total < commits*limits.CommitOps; {
		page, ops := c.Must(East, &pb.Request{Body: &pb.Request_ReadLog{ReadLog: read.CloneVT()}}).GetReadLog(), 0
		for _, entry := range page.Items {
			ops += len(entry.Ops)
		}
		if ops == 0 || ops > 20_000 {
			t.Fatalf("after %d deletes, a page has %d", total, ops)
		}
		read.Mark, total = page.Mark, total+ops
	}
}

// A follower reads a page, finds that the leader should answer, and passes the read on. The request is charged about a kilobyte meanwhile.
func TestAFollowerKeepsNoPagesWhileItAsksTheLeader(t *testing.T) {
	const reads, recordBytes = 200, 700_000
	c := StartCluster(t, 3, func(config *core.Config) { config.Shards = 1 }) // It runs alone, since it measures the heap.
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", c.Noise(recordBytes), ""))
	c.Converge()
	leader, followers := c.LeaderOf(East, "acme")
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before, served := heap(), 0
	leader.Kill()
	for range reads {
		read := &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: East}}}
		followers[0].Core.Submit("hog", []*pb.Request{read}, func(r *pb.Response) {
			if r.GetReadLog().SizeVT() > recordBytes {
				served++
			}
		})
	}
	c.Run(100 * time.Millisecond)
	if held := heap() - before; served > 0 || held > reads*recordBytes/4 {
		t.Errorf("the follower has answered %d reads, and holds %d MiB for the rest", served, held>>20)
	}
	c.Eventually("the reads are served without the leader that was", func() bool { return served == reads })
}

// The answer to a discard shows its item, and is made before anybody is charged for it.
func TestManyCredentialsHaveNoMoreDiscardsUnderWayThanOne(t *testing.T) {
	const credentials = 24
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Converge()
	c.Strand("acme", Put("acme", "a", "1", ""))
	c.BringBack(East)
	id := c.WantLedger("a:open")[0].Id
	leader, usual := c.Leader(West, 0), c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration { // A round of Raft takes a twentieth of a second.
		if from == leader.Peer && to != from && to.Site == from.Site {
			return 50 * time.Millisecond
		}
		return usual(from, to)
	}
	proposed := func() (n uint64) {
		for s := range leader.Core.Replicas {
			n += s.Requests()
		}
		return n
	}
	before, discarded := proposed(), 0
	for i := range credentials {
		leader.Core.Submit(fmt.Sprint("token", i), []*pb.Request{Resolve(id, true)}, func(r *pb.Response) {
			if r.GetResolved() != nil {
				discarded++
			}
		})
	}
	if c.Run(40 * time.Millisecond); proposed()-before > 4 { // The shard may propose a tick of its own.
		t.Errorf("%d discards are under way", proposed()-before)
	}
	c.Eventually("each is answered", func() bool { return discarded == credentials })
}

// overwrite puts one record until that is refused, and returns how often it was not.
func overwrite(c *Cluster, tenant, document string, most int, pause time.Duration) (accepted int) {
	c.Helper()
	for ; accepted < most; accepted++ {
		if e := c.Do(East, Put(tenant, "k", document, "")).GetError(); e != nil {
			if e.Code != pb.Code_CODE_OVERLOADED || e.OutcomeUnknown {
				c.Fatal(e)
			}
			break
		}
		c.Run(pause)
	}
	return accepted
}

func TestATenantWithAQuotaCannotFillTheDisksDuringACut(t *testing.T) {
	const recordBytes = 700_000
	for name, story := range map[string]struct {
		room  int
		pause time.Duration
	}{
		"quickly, on a large disk":        {4 << 30, 0},
		"slowly, on one with little room": {16 << 20, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
			c.Create("mallory", East)
			c.Create("shop", East)
			c.Must(East, SetQuota("mallory", new(uint64(1_100_000))))
			leaveRoom(c, East, uint64(8<<30/16+story.room))
			c.Cut()
			c.Run(3 * time.Second)
			document, most := c.Noise(recordBytes), min(story.room, limits.UndeliveredBytes)/recordBytes
			if accepted := overwrite(c, "mallory", document, most, story.pause); accepted == most {
				t.Fatalf("a tenant with a quota of 1.1 MB has put %d MB in the outbox", accepted*recordBytes>>20)
			}
			c.Must(East, Put("shop", "k", "1", ""))

			c.Heal()
			c.Converge()
			c.Run(3 * time.Second)
			Equal(c, "the writes that are accepted after the cut", overwrite(c, "mallory", document, 2, story.pause), 2)
		})
	}
}

// The tenant writes 1.4 MB a second, and in all more than it may at once.
func TestABusyTenantWithAQuotaWritesThroughACut(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("shop", East)
	c.Must(East, SetQuota("shop", new(uint64(1_100_000))))
	c.Cut()
	c.Run(3 * time.Second)
	document := c.Noise(700_000)
	for range 60 {
		c.Must(East, Put("shop", "k", document, ""))
		c.Run(500 * time.Millisecond)
	}
}

func TestATenantWithNoQuotaCannotFillTheDisksDuringACut(t *testing.T) {
	const recordBytes, room = 700_000, 16 << 20
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("mallory", East)
	leaveRoom(c, East, 8<<30/16+room)
	c.Cut()
	c.Run(3 * time.Second)
	if most := room / recordBytes; overwrite(c, "mallory", c.Noise(recordBytes), most, time.Second) == most {
		t.Errorf("a tenant that holds one record has put %d MiB in the outbox, which is all the room that its neighbours had", room>>20)
	}
}

// The disks report less room as the tenant writes, as real ones do. Those of the followers may be the fuller.
func TestATenantWithNoQuotaLeavesRoomForItsNeighbours(t *testing.T) {
	const recordBytes, room, least = 300_000, 24 << 20, 8 << 30 / 16
	for name, story := range map[string]struct {
		cut        bool
		leaderMore uint64
		refusal    pb.Code
	}{
		"overwriting in a cut":                           {true, 0, pb.Code_CODE_OVERLOADED},
		"overwriting in a cut, at a roomier leader":      {true, 1 << 30, pb.Code_CODE_OVERLOADED},
		"adding records":                                 {false, 0, pb.Code_CODE_DISK_FULL},
		"adding records, at a leader that has more room": {false, 1 << 30, pb.Code_CODE_DISK_FULL},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
			c.Create("mallory", East)
			c.Create("shop", East)
			leader, followers := c.LeaderOf(East, "shop")
			if story.cut {
				c.Cut()
			}
			var refusal *pb.Error
			key, written := "k", 0
			for ; refusal == nil; written++ {
				free := uint64(least + room - 2*written*recordBytes)
				leader.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: free + story.leaderMore, TotalBytes: 8 << 30})
				for _, n := range followers {
					n.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: free, TotalBytes: 8 << 30})
				}
				c.Run(time.Second)
				if !story.cut {
					key = fmt.Sprint(written)
				}
				refusal = c.Do(East, Put("mallory", key, c.Noise(recordBytes), "")).GetError()
			}
			taken := 2 * written * recordBytes
			if story.cut {
				taken *= 2 // Each write is also kept room in the ledger and in a snapshot, should it be stranded.
			}
			if refusal.Code != story.refusal || refusal.OutcomeUnknown || taken < room*7/10 || taken > room*8/10 {
				t.Errorf("write %d got %v", written, refusal)
			}
			c.Run(3 * time.Second)
			c.Must(East, Put("shop", "k", c.Noise(recordBytes), ""))
			if !story.cut {
				c.Must(East, Put("mallory", "0", "", ""))
				c.Must(East, SetQuota("mallory", new(uint64(1<<30))))
				c.Must(East, Put("mallory", "0", "1", ""))
			}
		})
	}
}

// It writes faster than a tenant with a quota may, and more than that may at once.
func TestATenantWithNoQuotaIsLoadedAtAnySpeedDuringACut(t *testing.T) {
	const recordBytes = 700_000
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("shop", East)
	leaveRoom(c, East, 4<<30)
	c.Cut()
	most := limits.UndeliveredBytes / recordBytes
	Equal(c, "the writes that are accepted", overwrite(c, "shop", c.Noise(recordBytes), most, 0), most)
}
