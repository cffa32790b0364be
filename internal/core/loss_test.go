package core_test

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
)

// overspend writes more than the log's budget, and waits until the shard has had time to notice.
func (c *cluster) overspend(region pb.Region, tenant string) (tokens []string) {
	for i := range 20 {
		tokens = append(tokens, c.must(region, put(tenant, fmt.Sprint(i), fmt.Sprintf(`"%s%*d"`, region.Name(), 100_000, i), "")).GetCommit().Token)
	}
	c.Run(5 * time.Second)
	return tokens
}

func TestASurvivorThatAbandonedItsLogKeepsItsWrites(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.LogRetention, config.LogBudgetBytes = 2*time.Second, 1000 })
	c.create("acme", east)
	c.isolate(east)
	c.awaitOwner("acme", west)
	kept := c.overspend(west, "acme")
	c.kill(west)
	c.heal()
	c.Run(10 * time.Second)
	c.must(east, confirmDown(west))
	c.eventually("east writes again", func() bool { return c.do(east, put("acme", "b", "1", "")).GetCommit() != nil })
	filed := c.overspend(east, "acme")
	epoch := c.tenant(east, "acme").Epoch

	c.start(west)
	c.converge()
	for _, region := range []pb.Region{east, west} {
		for i, token := range kept {
			c.must(region, get("acme", fmt.Sprint(i), token))
		}
		equal(c, "the ledger's length", len(c.ledger(region)), 1+len(filed))
		for _, takeover := range c.takeovers(region) {
			equal(c, "loss windows", len(takeover.LossWindows), 0)
		}
	}
	if next := c.must(east, put("acme", "b", "2", "")).GetCommit(); next.Epoch <= epoch {
		t.Fatalf("%v follows epoch %d", next, epoch)
	}
}

// takeOverFromEmptyDisks kills the other region, wipes this one, and has an operator put it in charge.
func (c *cluster) takeOverFromEmptyDisks(wiped pb.Region) {
	c.kill(wiped.Other())
	c.restartWith(wiped, nil)
	c.Run(10 * time.Second)
	c.must(wiped, vouch("region"))
	c.must(wiped, confirmDown(wiped.Other()))
	c.Run(10 * time.Second)
}

// West has its own log whole. It lacks entries only of East's, whose records came to it in a snapshot.
func TestEmptyDisksDoNotReplaceTheOnlyCopyOfTheirOwnWrites(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.LogBudgetBytes = 1000 })
	c.create("acme", west)
	c.kill(west)
	c.awaitOwner("acme", east)
	kept := c.must(east, put("acme", "a", "1", "")).GetCommit().Token
	for i := range 30 {
		c.must(east, put("acme", "b", noise(i, 1000), ""))
		c.Run(time.Second)
	}
	c.bringBack(west)
	c.takeOverFromEmptyDisks(east)
	c.start(west)
	c.converge()
	for _, region := range []pb.Region{east, west} {
		equal(c, "the record", string(c.must(region, get("acme", "a", kept)).GetGet().Value), "1")
	}
}

func TestEmptyDisksThatAreVouchedForDoNotReplaceTheOnlyCopy(t *testing.T) {
	t.Parallel()
	for _, wiped := range []pb.Region{east, west} {
		t.Run(wiped.Name(), func(t *testing.T) {
			c := newCluster(t, manualFailover, func(config *core.Config) { config.LogRetention = 2 * time.Second })
			whole := wiped.Other()
			c.create("acme", whole)
			kept := c.must(whole, put("acme", "a", "1", "")).GetCommit().Token
			c.Run(10 * time.Second) // the write leaves the logs
			c.takeOverFromEmptyDisks(wiped)

			c.start(whole)
			c.converge()
			for _, region := range []pb.Region{east, west} {
				c.must(region, get("acme", "a", kept))
				c.must(region, put("acme", "b", "2", ""))
			}
		})
	}
}

// West has forgotten its first takeover, so its second has the same term. East hears of it before it is heard itself.
func TestEmptyDisksThatRepeatATermDoNotReplaceTheOnlyCopy(t *testing.T) {
	c := newCluster(t, twoSites, func(config *core.Config) { config.LogRetention = 2 * time.Second })
	c.create("acme", east)
	kept := c.must(east, put("acme", "a", "1", "")).GetCommit().Token
	c.Run(time.Second)
	c.kill(east)
	c.must(west, confirmDown(east))
	c.awaitOwner("acme", west)
	c.start(east)
	c.converge()
	c.Run(10 * time.Second) // the write leaves the logs

	c.takeOverFromEmptyDisks(west)

	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirrorBeat })
	c.start(east)
	c.Run(10 * time.Second)
	c.heal()
	c.converge()
	for _, region := range []pb.Region{east, west} {
		c.must(region, get("acme", "a", kept))
	}
}

// loseAnIncarnation returns the token of a write whose very incarnation is forgotten. The log never grows as far as its offset.
func (c *cluster) loseAnIncarnation() (lost string) {
	c.create("acme", east)
	old := c.disks(east)
	c.cut()
	_, others := c.leaderOf(east, "acme")
	for _, n := range others { // On proved disks, which begins an incarnation and needs nobody's word.
		n.crash()
		c.startNode(east, n, n.disk)
	}
	c.Run(5 * time.Second)
	for range 10 {
		lost = c.must(east, put("acme", "a", "1", "")).GetCommit().Token
	}
	c.restartWith(east, old)
	c.heal()
	c.converge()
	return lost
}

func TestATokenThatOldDisksCannotPlaceIsLost(t *testing.T) {
	c := newCluster(t, manualFailover)
	lost := c.loseAnIncarnation()
	for _, region := range []pb.Region{east, west} {
		for range c.nodes[region] {
			c.expect(pb.Code_CODE_LOST, region, get("acme", "a", lost))
		}
	}
}

// Only East can tell that the token is lost, and West must find a node there that answers before the read's wait is over.
func TestATokenIsCalledLostWhicheverNodeOfItsRegionIsDown(t *testing.T) {
	for down := range 3 {
		t.Run(strconv.Itoa(down), func(t *testing.T) {
			c := newCluster(t, manualFailover)
			lost, gone := c.loseAnIncarnation(), c.nodes[east][down].peer
			c.sever() // A question that is lost makes each node turn from the directory's leader to a follower.
			for _, n := range c.nodes[west] {
				n.core.Submit("test", []*pb.Request{{Far: true, Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}}, func(*pb.Response) {})
			}
			c.Run(3 * time.Second)
			c.Blocked = func(from, to machine.Peer) bool { return (from == gone) != (to == gone) }
			c.Run(5 * time.Second)
			for range c.nodes[west] {
				// Unlike a get, this read is never passed on to East.
				c.expect(pb.Code_CODE_LOST, west, &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: "acme", After: lost}}})
			}
		})
	}
}

// The only disk that is left holds a write that was never committed, where the others had an acknowledged one.
func TestAnUncommittedWriteDoesNotTakeALostOnesToken(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	leader, others := c.leaderOf(east, "acme")
	c.cut()
	cut := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || (from == leader.peer) != (to == leader.peer) }
	c.doAt(leader, put("acme", "a", `"never committed"`, ""))
	c.Run(5 * time.Second)
	lost := c.doAt(others[0], put("acme", "a", `"acknowledged"`, "")).GetCommit()

	disks := c.disks(east)
	for _, n := range others {
		disks[slices.Index(c.nodes[east], n)] = memfs.NewCrashable()
	}
	c.restartWith(east, disks)
	c.heal()
	c.converge()
	shown := c.must(east, get("acme", "a", "")).GetGet()
	equal(c, "the record", string(shown.Value), `"never committed"`)
	equal(c, "that it has the lost write's ETag", shown.Etag == lost.Etag, false)
	c.expect(pb.Code_CODE_LOST, east, get("acme", "a", lost.Token))
}

func readLog(after uint64, mark string) *pb.Request {
	return &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: east, Shard: pb.ShardOf("acme", 2), After: &after, Mark: mark}}}
}

// readPastACut returns the page of a reader in East who has been given a write that West lacks.
func (c *cluster) readPastACut() *pb.ReadLogResponse {
	c.create("acme", east)
	c.cut()
	c.must(east, put("acme", "a", "1", ""))
	c.Run(time.Second)
	return c.must(east, readLog(0, "")).GetReadLog()
}

func TestALogsReaderIsToldOfATakeoverInEitherRegion(t *testing.T) {
	c := newCluster(t)
	page := c.readPastACut()
	c.kill(east)
	c.awaitOwner("acme", west)
	for _, mark := range []string{"", page.Mark} {
		c.expect(pb.Code_CODE_STRANDED, west, readLog(page.End, mark))
	}
	c.heal()
	c.start(east)
	c.converge()
	for _, region := range []pb.Region{east, west} {
		for _, mark := range []string{"", page.Mark} {
			next := c.must(region, readLog(page.End, mark)).GetReadLog().Items[0]
			equal(c, "the next entry", fmt.Sprint(next.Kind, " ", next.Cut), fmt.Sprint("rejoin ", page.End-1))
		}
	}
}

func TestALogsReaderIsToldThatAReseedRewoundIt(t *testing.T) {
	c := newCluster(t)
	page := c.readPastACut()
	c.restartWith(east, nil)
	c.heal()
	c.converge()
	for _, region := range []pb.Region{east, west} {
		c.expect(pb.Code_CODE_LOST, region, readLog(page.End, page.Mark))
	}
}

func TestAClientCanTellTheWritesBeforeOldDisksFromThoseAfter(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.cut()
	kept := c.must(east, put("acme", "a", "1", "")).GetCommit()
	c.Run(time.Second)
	old := c.disks(east)
	lost := c.must(east, put("acme", "a", "2", "")).GetCommit()
	c.restartWith(east, old)
	c.heal()
	c.converge()
	equal(c, "the token of what outlived it", c.expect(pb.Code_CODE_LOST, west, get("acme", "a", lost.Token)).GetError().Token, kept.Token)
	next := c.must(east, put("acme", "a", "3", "")).GetCommit()
	equal(c, "the epoch and seq", [2]uint64{next.Epoch, next.Seq}, [2]uint64{lost.Epoch + epochsPerBump, lost.Seq})
	equal(c, "the span of the lost write", lost.Span, kept.Span)
	equal(c, "that the next write has that span", next.Span == lost.Span, false)
}
