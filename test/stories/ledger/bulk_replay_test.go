package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// summary gives each tenant's open, clean and conflicting writes, from pages of one tenant.
func summary(c *Cluster, region pb.Region, tenant string) string {
	c.Helper()
	var lines []string
	for q, more := (&pb.SummarizeStrandedRequest{
		Tenant: pb.NilIfEmpty(tenant), Limit: 1,
	}), true; more; more = q.Cursor != "" {
		page := c.Must(region, &pb.Request{Body: &pb.Request_SummarizeStranded{SummarizeStranded: q}}).GetSummarizeStranded()
		for _, s := range page.Items {
			lines = append(lines, fmt.Sprintf("%s %d=%d+%d", s.Tenant, s.Open, s.Clean, s.Conflicting))
		}
		q.Cursor = page.Next
	}
	slices.Sort(lines)
	return strings.Join(lines, ", ")
}

func TestABulkReplayMakesWhatItsSummaryCalledClean(t *testing.T) {
	t.Parallel()
	for _, asked := range []pb.Region{East, West} {
		t.Run("asked of "+asked.Name(), func(t *testing.T) {
			c := NewCluster(t)
			tenants := []string{"t0", "t1", "t2", "t3", "t4", "t5"}
			for _, tenant := range tenants {
				c.Create(tenant, East)
			}
			c.Create("acme", East)
			c.Cut()
			for _, tenant := range tenants {
				c.Must(East, Put(tenant, "a", "1", ""))
			}
			c.Strand("acme", Put("acme", "a", "1", ""), Put("acme", "a", "2", "second"), Put("acme", "b", "1", ""),
				Put("acme", "b", "2", ""), Put("acme", "c", "1", ""), Put("acme", "c", "", ""))
			c.Insist(West, Put("acme", "b", "3", ""), "")
			c.BringBack(East)
			c.Done(West, c.Begin(West, Move(East, "t1", "t3", "t4")), 3) // so that the owners alternate within a shard
			c.Converge()
			Equal(c, "the summary of acme", summary(c, asked, "acme"), "acme 6=4+2")
			Equal(c, "the summary", summary(c, asked, ""), "acme 6=4+2, "+strings.Join(tenants, " 1=1+0, ")+" 1=1+0")

			c.Done(asked, c.Begin(asked, ReplayClean("t3")), 1)
			Equal(c, "the open writes", c.Status(asked).StrandedOpen, 11)
			all := c.Begin(asked, ReplayClean(""))
			Equal(c, "the total at first", all.Total, 11)
			c.Done(asked, all, 9)
			Equal(c, "the conflicts", c.Ended(asked, all, "done").Conflicting, 2)
			Equal(c, "the summary afterwards", summary(c, asked, ""), "acme 2=0+2")
			c.Converge()
			c.WantRecord("a", "2")
			c.WantRecord("b", "3")
			c.WantRecord("c", "")
			c.Done(asked, c.Begin(asked, ReplayClean("")), 0)
		})
	}
}

// Two writes are stranded, and so are their retries. The first of "a" conflicts, until the replay of its retry closes it.
func TestItemsThatAReplaySupersedesAreNeitherCleanNorConflicting(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Strand("acme", Put("acme", "a", "1", "first"), Put("acme", "b", "1", "second"))
	c.Insist(West, Put("acme", "a", "2", ""), "")
	c.BringBack(East)
	c.StrandInWest(Put("acme", "a", "1", "first"), Put("acme", "b", "1", "second"))
	c.BringBack(West)
	foreseen := summary(c, East, "")
	o := c.Ended(East, c.Begin(East, ReplayClean("")), "done")
	counts := fmt.Sprintf("%s, %d+%d", foreseen, o.Done, o.Conflicting)
	Equal(c, "the summary, and the replay's counts", counts, "acme 4=2+0, 2+0")
	Equal(c, "the open writes", c.Status(East).StrandedOpen, 0)
}

func TestASummaryCountsTheQuotaThatEarlierReplaysWouldUse(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Strand("acme", Put("acme", "a", "123456789", ""), Put("acme", "b", "123456789", ""), Put("acme", "c", "1", ""))
	c.BringBack(East)
	c.Must(West, SetQuota("acme", new(uint64(15))))
	Equal(c, "the items, each by itself", c.Outline(), "open, open, open")
	Equal(c, "the summary", summary(c, East, ""), "acme 3=2+1")
	c.Done(West, c.Begin(West, ReplayClean("")), 2)
}

func TestABulkReplayBringsBackAStrandedTenantAndWaitsForTheRejoin(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t)
		name := c.StrandTenant()
		early := c.Ended(West, c.Begin(West, ReplayClean("")), "done")
		Equal(c, "that it warns of the ledger", strings.Contains(early.Detail, "not complete"), true)
		c.Heal()
		c.StartRegion(East)
		c.RunUntil(time.Minute, func() bool { return c.Nodes[West][0].Core.Vitals().Standing.LinkUp })
		c.Done(West, c.Begin(West, ReplayClean("")), 4)
		c.Converge()
		c.ReadsTenant(name, "a", "2")
	})
}

// longChain is enough writes to one record for several steps.
const longChain = 600

// beginLongReplay returns once West, the owner, has made some of its replays and not all.
func beginLongReplay(t *testing.T, asked pb.Region) (*Cluster, *pb.Operation) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Cut()
	var writes []*pb.Request
	for i := range longChain {
		writes = append(writes, Put("acme", "a", fmt.Sprint(i+1), ""))
	}
	c.Strand("acme", writes...)
	c.BringBack(East)
	Equal(c, "the summary", summary(c, asked, ""), fmt.Sprintf("acme %d=%[1]d+0", longChain))
	o := c.Begin(asked, ReplayClean(""))
	open := uint64(longChain)
	c.RunUntil(time.Second, func() bool {
		open = 0
		for s := range c.Nodes[West][0].Core.Replicas {
			open += s.State().StrandedOpen
		}
		return open < longChain
	})
	Equal(c, "that the replay is under way", 0 < open && open < longChain, true)
	return c, o
}

func wantTheChainMadeOnce(c *Cluster, asked pb.Region, o *pb.Operation) {
	c.Helper()
	c.Done(asked, o, longChain)
	c.Converge()
	c.WantRecord("a", fmt.Sprint(longChain))
	Equal(c, "the tenant's writes", c.Tenant(West, "acme").Seq, longChain)
	Equal(c, "the open writes", c.Status(West).StrandedOpen, 0)
}

func TestABulkReplayOutlastsItsLeadersAndCountsEachWriteOnce(t *testing.T) {
	c, o := beginLongReplay(t, West)
	leader := c.Nodes[West][0]
	leader.Kill()
	c.Run(3 * time.Second)
	c.StartNode(West, leader, leader.Disk)
	wantTheChainMadeOnce(c, West, o)
}

func TestABulkReplayWaitsOutACutAndFollowsAMove(t *testing.T) {
	c, o := beginLongReplay(t, East)
	c.Cut()
	c.Run(5 * time.Second)
	again := c.Begin(East, ReplayClean(""))
	Equal(c, "the operation of a second request", again.Id, o.Id)
	Equal(c, "that it says why it waits", strings.Contains(again.Detail, "cannot be reached"), true)
	c.Heal()
	c.Poll(West, Move(East, "acme"), func(r *pb.Response) bool { return r.GetError() == nil })
	wantTheChainMadeOnce(c, East, o)
}

func TestABulkReplayBeginsAnewIfATakeoverStrandsItsReplays(t *testing.T) {
	c, o := beginLongReplay(t, West)
	c.Sever()
	c.Run(time.Second) // so the directory has saved how far it got
	c.Freeze(West)
	c.AwaitOwner("acme", East)
	c.Heal()
	c.Thaw(West)
	wantTheChainMadeOnce(c, West, o)
}

func TestABulkReplayGoesOnOnceItsOwnerHasBeenReseeded(t *testing.T) {
	c, o := beginLongReplay(t, East)
	c.RestartWith(West, nil)
	c.AwaitOwner("acme", East)
	wantTheChainMadeOnce(c, East, o)
}

func TestABulkReplayGivesUpAShardThatHasLostAnItemAndDoesNotStopIt(t *testing.T) {
	c, _ := WithAnItem(t)
	c.RestartInTurn(West) // so that no cache has the item
	c.Checkpoint()
	c.SpoilEverywhere("x", East, West)
	o := c.Begin(West, ReplayClean(""))
	c.Run(2 * time.Minute)
	Equal(c, "that it says why", strings.Contains(c.Ended(West, o, "failed").Detail, "damaged"), true)
	Equal(c, "the summary", summary(c, West, ""), "acme 1=0+0")
	c.Must(West, Put("acme", "after", "1", ""))
}
