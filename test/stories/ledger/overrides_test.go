package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// atEachLevel runs a story in a shop with one crate and an open order, at each feature level that this release runs.
func atEachLevel(t *testing.T, story func(c *Cluster, etag string)) {
	levels := map[string]func(*core.Config){
		"oldest": BeforeUpgrade, "previous": AtPreviousLevel, "newest": func(*core.Config) {},
	}
	for name, level := range levels {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, WithOneLog, level)
			c.Create("acme", East)
			order := &pb.Op{Key: "order", Value: []byte(`{"status":"open","crates":1}`)}
			stock := &pb.Op{Key: "stock", Value: []byte(`{"n":1}`)}
			etag := c.Must(East, commitInShop(stock, order)).GetCommit().Etag
			c.Converge()
			story(c, etag)
		})
	}
}

func packThenCancel() []*pb.Request {
	return []*pb.Request{
		commitInShop(mergeIntoOrder(`{"status":"packed"}`, "")),
		commitInShop(mergeIntoOrderIf(cancelled, `{"/status":"packed"}`), addCrates(1)),
	}
}

func TestABulkReplayRestocksOnceThoughTwoBranchesPackedAndCancelled(t *testing.T) {
	atEachLevel(t, func(c *Cluster, _ string) {
		c.Strand("acme", packThenCancel()...)
		c.BringBack(East)
		c.StrandInWest(packThenCancel()...)
		c.BringBack(West)
		c.Ended(West, c.Begin(West, ReplayClean("")), "done")
		c.Upgrade()
		for _, item := range c.Ledger(West) {
			c.Do(West, Force(item.Id))
		}
		c.Converge()
		Equal(c, "the second cancellation", c.Ledger(West)[3].Conflict.Name(), "guard")
		if c.Ledger(West)[1].Conflict.Name() == "guard" && strings.HasSuffix(c.Name(), "oldest") {
			c.WantRecord("stock", `{"n":1}`) // At that level every replay counts as an override.
			return
		}
		c.WantRecord("stock", `{"n":2}`)
	})
}

func TestAForcedPutMeetsNoMinOfALaterRestock(t *testing.T) {
	atEachLevel(t, func(c *Cluster, _ string) {
		cancel := func() *pb.Request {
			takeOff := &pb.Op{Key: "order", Add: &pb.Add{Path: "/crates", By: -1, Min: new(int64)}}
			return commitInShop(takeOff, addCrates(1))
		}
		c.Strand("acme", Put("acme", "order", `{"crates":1,"note":1}`, ""), cancel())
		c.Insist(West, cancel(), "")
		forceEach(c)
		c.WantRecord("stock", `{"n":2}`)
	})
}

func TestARetriedMergeMeetsNoIfOfALaterRestock(t *testing.T) {
	atEachLevel(t, func(c *Cluster, opened string) {
		writes := packThenCancel()
		writes[0].GetCommit().IdempotencyKey = new("pack")
		retry := writes[0].CloneVT()
		c.Strand("acme", writes...)
		c.Insist(West, commitInShop(mergeIntoOrder(cancelled, opened), addCrates(1)), "")
		c.Insist(West, retry, "")
		forceEach(c)
		c.WantRecord("stock", `{"n":2}`)
	})
}

func TestARetriedPutMeetsNoCheckOfItsETag(t *testing.T) {
	c, opened := openShop(t)
	c.Cut()
	put := Put("acme", "order", `{"status":"open","note":1}`, "note")
	noted := c.Must(East, put).GetCommit().Etag
	asNoted := &pb.Op{Key: "order", Check: true, IfMatch: &noted}
	c.Strand("acme", commitInShop(asNoted, &pb.Op{Key: "parcel", Value: []byte("{}")}))
	c.Insist(West, commitInShop(mergeIntoOrder(cancelled, opened)), "")
	c.Insist(West, put, "")
	forceEach(c)
	c.Expect(pb.Code_CODE_NOT_FOUND, West, Get("acme", "parcel", ""))
}

func TestALaterBranchReopensNoOrderWithoutForce(t *testing.T) {
	atEachLevel(t, func(c *Cluster, opened string) {
		c.Strand("acme", commitInShop(mergeIntoOrder(cancelled, opened), addCrates(1)))
		c.BringBack(East)
		c.StrandInWest(commitInShop(mergeIntoOrder(`{"status":"packed"}`, opened)))
		c.BringBack(West)
		c.Done(West, c.Begin(West, ReplayClean("")), 1)
		Equal(c, "the ledger", c.Outline(), "replayed, open written")
		c.WantRecord("order", `{"status":"cancelled","crates":1}`)
	})
}

func TestAHiddenRetryMeetsNoCheckOfALaterRestock(t *testing.T) {
	c, opened := openShop(t)
	pack := func() *pb.Request { return Put("acme", "order", `{"status":"packed"}`, "pack") }
	ifPacked := &pb.Op{Key: "order", Check: true, If: []byte(`{"/status":"packed"}`)}
	c.Strand("acme", pack(), commitInShop(ifPacked, addCrates(1)))
	c.Insist(West, commitInShop(mergeIntoOrder(cancelled, opened), addCrates(1)), "")
	c.Insist(West, pack(), "")
	c.Insist(West, Put("acme", "order", `{"status":"packed","memo":1}`, ""), "")
	forceEach(c)
	c.WantRecord("stock", `{"n":2}`)
}

func TestALaterBranchReopensNoRewrittenOrderBeforeTheUpgrade(t *testing.T) {
	c := NewCluster(t, WithOneLog, AtPreviousLevel)
	c.Create("acme", East)
	c.Must(East, Put("acme", "stock", `{"n":1}`, ""))
	opened := c.Must(East, Put("acme", "order", `{"status":"open"}`, "")).GetCommit().Etag
	c.Converge()
	const noted = `{"status":"cancelled","note":1}`
	c.Strand("acme", commitInShop(mergeIntoOrder(cancelled, opened), addCrates(1)), Put("acme", "order", noted, ""))
	c.BringBack(East)
	c.StrandInWest(Put("acme", "order", `{"status":"packed"}`, ""))
	c.BringBack(West)
	c.Ended(West, c.Begin(West, ReplayClean("")), "done")
	c.Converge()
	c.WantRecord("order", noted)
}

func TestTwoOperatorsAtOnceRestockOnce(t *testing.T) {
	atEachLevel(t, func(c *Cluster, opened string) {
		cancel := func() *pb.Request { return commitInShop(mergeIntoOrder(cancelled, opened), addCrates(1)) }
		c.Strand("acme", cancel())
		c.BringBack(East)
		c.StrandInWest(cancel())
		c.BringBack(West)
		items := c.Ledger(East)
		answers, await := c.SendAll(c.Leader(East, 0), Resolve(items[0].Id, false), Resolve(items[1].Id, false))
		await()
		codes := []pb.Code{answers[0].GetError().GetCode(), answers[1].GetError().GetCode()}
		slices.Sort(codes)
		Equal(c, "the answers", fmt.Sprint(codes), "[CODE_UNSPECIFIED CODE_PRECONDITION_FAILED]")
		c.Converge()
		c.WantRecord("stock", `{"n":2}`)
	})
}

func TestAConflictAdvisesNoForceThatAGuardWouldRefuse(t *testing.T) {
	atEachLevel(t, func(c *Cluster, _ string) {
		c.Strand("acme", commitInShop(addCrates(-1)))
		c.Insist(West, Put("acme", "stock", `{"n":0}`, ""), "")
		c.BringBack(East)
		for _, region := range []pb.Region{East, West} {
			failed := c.Do(region, Resolve(c.Ledger(West)[0].Id, false)).GetError().GetFailed()
			if len(failed) != 1 || failed[0].Reason != pb.ReasonMin {
				t.Errorf("the refusal names %v", failed)
			}
		}
	})
}
