package olddisks

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestASurvivorThatAbandonedItsLogKeepsItsWrites(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.LogRetention, config.LogBudgetBytes = 2*time.Second, 1000 })
	c.Create("acme", East)
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	kept := c.Overspend(West, "acme")
	c.Kill(West)
	c.Heal()
	c.Run(10 * time.Second)
	c.Must(East, ConfirmDown(West))
	c.Eventually("east writes again", func() bool { return c.Do(East, Put("acme", "b", "1", "")).GetCommit() != nil })
	filed := c.Overspend(East, "acme")
	epoch := c.Tenant(East, "acme").Epoch

	c.StartRegion(West)
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		for i, token := range kept {
			c.Must(region, Get("acme", fmt.Sprint(i), token))
		}
		Equal(c, "the ledger's length", len(c.Ledger(region)), 1+len(filed))
		for _, takeover := range c.Takeovers(region) {
			Equal(c, "loss windows", len(takeover.LossWindows), 0)
		}
	}
	if next := c.Must(East, Put("acme", "b", "2", "")).GetCommit(); next.Epoch <= epoch {
		t.Fatalf("%v follows epoch %d", next, epoch)
	}
}

// takeOverFromEmptyDisks kills the other region, starts this one on disks from before any tenant, and has an operator
// put it in charge. No word would be taken for disks that have no cluster at all.
func takeOverFromEmptyDisks(c *Cluster, wiped pb.Region, empty []*memfs.FS) {
	c.Kill(wiped.Other())
	c.RestartWith(wiped, empty)
	c.Run(10 * time.Second)
	c.Must(wiped, Vouch("region"))
	c.Must(wiped, ConfirmDown(wiped.Other()))
	c.Run(10 * time.Second)
}

// West has its own log whole. It lacks entries only of East's, whose records came to it in a snapshot.
func TestEmptyDisksDoNotReplaceTheOnlyCopyOfTheirOwnWrites(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.LogBudgetBytes = 1000 })
	empty := c.Disks(East)
	c.Create("acme", West)
	c.Kill(West)
	c.AwaitOwner("acme", East)
	kept := c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token
	for i := range 30 {
		c.Must(East, Put("acme", "b", Noise(i, 1000), ""))
		c.Run(time.Second)
	}
	c.BringBack(West)
	takeOverFromEmptyDisks(c, East, empty)
	c.StartRegion(West)
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the record", string(c.Must(region, Get("acme", "a", kept)).GetGet().Value), "1")
	}
}

func TestEmptyDisksThatAreVouchedForDoNotReplaceTheOnlyCopy(t *testing.T) {
	t.Parallel()
	for _, wiped := range []pb.Region{East, West} {
		t.Run(wiped.Name(), func(t *testing.T) {
			c := NewCluster(t, ManualFailover, func(config *core.Config) { config.LogRetention = 2 * time.Second })
			whole, empty := wiped.Other(), c.Disks(wiped)
			c.Create("acme", whole)
			kept := c.Must(whole, Put("acme", "a", "1", "")).GetCommit().Token
			c.Run(10 * time.Second) // the write leaves the logs
			takeOverFromEmptyDisks(c, wiped, empty)

			c.StartRegion(whole)
			c.Converge()
			for _, region := range []pb.Region{East, West} {
				c.Must(region, Get("acme", "a", kept))
				c.Must(region, Put("acme", "b", "2", ""))
			}
		})
	}
}

// West has forgotten its first takeover, so its second has the same term. East hears of it before it is heard itself.
func TestEmptyDisksThatRepeatATermDoNotReplaceTheOnlyCopy(t *testing.T) {
	c := NewCluster(t, TwoSites, func(config *core.Config) { config.LogRetention = 2 * time.Second })
	empty := c.Disks(West)
	c.Create("acme", East)
	kept := c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token
	c.Run(time.Second)
	c.Kill(East)
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	c.StartRegion(East)
	c.Converge()
	c.Run(10 * time.Second) // the write leaves the logs

	takeOverFromEmptyDisks(c, West, empty)

	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirrorBeat })
	c.StartRegion(East)
	c.Run(10 * time.Second)
	c.Heal()
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		c.Must(region, Get("acme", "a", kept))
	}
}

// loseAnIncarnation returns the token of a write whose very incarnation is forgotten. The log never grows as far as its offset.
func loseAnIncarnation(c *Cluster) (lost string) {
	c.Create("acme", East)
	old := c.Disks(East)
	c.Cut()
	_, others := c.LeaderOf(East, "acme")
	for _, n := range others { // On proved disks, which begins an incarnation and needs nobody's word.
		n.Crash()
		c.StartNode(East, n, n.Disk)
	}
	c.Run(5 * time.Second)
	for range 10 {
		lost = c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token
	}
	c.RestartWith(East, old)
	c.Heal()
	c.Converge()
	return lost
}

func TestATokenThatOldDisksCannotPlaceIsLost(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	lost := loseAnIncarnation(c)
	for _, region := range []pb.Region{East, West} {
		for range c.Nodes[region] {
			c.Expect(pb.Code_CODE_LOST, region, Get("acme", "a", lost))
		}
	}
}

// Only East can tell that the token is lost, and West must find a node there that answers before the read's wait is over.
func TestATokenIsCalledLostWhicheverNodeOfItsRegionIsDown(t *testing.T) {
	for down := range 3 {
		t.Run(strconv.Itoa(down), func(t *testing.T) {
			c := NewCluster(t, ManualFailover)
			lost, gone := loseAnIncarnation(c), c.Nodes[East][down].Peer
			c.Sever() // A question that is lost makes each node turn from the directory's leader to a follower.
			for _, n := range c.Nodes[West] {
				n.Core.Submit("test", []*pb.Request{{Far: true, Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}}, func(*pb.Response) {})
			}
			c.Run(3 * time.Second)
			c.Blocked = func(from, to machine.Peer) bool { return (from == gone) != (to == gone) }
			c.Run(5 * time.Second)
			for range c.Nodes[West] {
				// Unlike a get, this read is never passed on to East.
				c.Expect(pb.Code_CODE_LOST, West, &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{
					Tenant: "acme", After: pb.NilIfEmpty(lost),
				}}})
			}
		})
	}
}

// The only disk that is left holds a write that was never committed, where the others had an acknowledged one.
func TestAnUncommittedWriteDoesNotTakeALostOnesToken(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	leader, others := c.LeaderOf(East, "acme")
	c.Cut()
	cut := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || (from == leader.Peer) != (to == leader.Peer) }
	c.DoAt(leader, Put("acme", "a", `"never committed"`, ""))
	c.Run(5 * time.Second)
	lost := c.DoAt(others[0], Put("acme", "a", `"acknowledged"`, "")).GetCommit()

	disks := c.Disks(East)
	for _, n := range others {
		disks[slices.Index(c.Nodes[East], n)] = memfs.NewCrashable()
	}
	c.RestartWith(East, disks)
	c.Heal()
	c.Converge()
	shown := c.Must(East, Get("acme", "a", "")).GetGet()
	Equal(c, "the record", string(shown.Value), `"never committed"`)
	Equal(c, "that it has the lost write's ETag", shown.Etag == lost.Etag, false)
	c.Expect(pb.Code_CODE_LOST, East, Get("acme", "a", lost.Token))
}

// readPastACut returns the page of a reader in East who has been given a write that West lacks.
func readPastACut(c *Cluster) *pb.ReadLogResponse {
	c.Create("acme", East)
	c.Cut()
	c.Must(East, Put("acme", "a", "1", ""))
	c.Run(time.Second)
	return c.Must(East, ReadLog(0, "")).GetReadLog()
}

func TestALogsReaderIsToldOfATakeoverInEitherRegion(t *testing.T) {
	c := NewCluster(t)
	page := readPastACut(c)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	for _, mark := range []string{"", page.Mark} {
		c.Expect(pb.Code_CODE_STRANDED, West, ReadLog(page.End, mark))
	}
	c.Heal()
	c.StartRegion(East)
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		for _, mark := range []string{"", page.Mark} {
			next := c.Must(region, ReadLog(page.End, mark)).GetReadLog().Items[0]
			Equal(c, "the next entry", fmt.Sprint(next.Kind, " ", next.Cut), fmt.Sprint("rejoin ", page.End-1))
		}
	}
}

func TestALogsReaderIsToldThatAReseedRewoundIt(t *testing.T) {
	c := NewCluster(t)
	page := readPastACut(c)
	c.RestartWith(East, nil)
	c.Heal()
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		c.Expect(pb.Code_CODE_LOST, region, ReadLog(page.End, page.Mark))
	}
}

func TestAClientCanTellTheWritesBeforeOldDisksFromThoseAfter(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Cut()
	kept := c.Must(East, Put("acme", "a", "1", "")).GetCommit()
	c.Run(time.Second)
	old := c.Disks(East)
	lost := c.Must(East, Put("acme", "a", "2", "")).GetCommit()
	c.RestartWith(East, old)
	c.Heal()
	c.Converge()
	Equal(c, "the token of what outlived it", c.Expect(pb.Code_CODE_LOST, West, Get("acme", "a", lost.Token)).GetError().Token, kept.Token)
	next := c.Must(East, Put("acme", "a", "3", "")).GetCommit()
	Equal(c, "the epoch and seq", [2]uint64{next.Epoch, next.Seq}, [2]uint64{lost.Epoch + EpochsPerBump, lost.Seq})
	Equal(c, "the span of the lost write", lost.Span, kept.Span)
	Equal(c, "that the next write has that span", next.Span == lost.Span, false)
}
