package ledger

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// openShop returns a cluster with one crate in stock and an open order, and that order's ETag.
func openShop(t *testing.T) (*Cluster, string) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	order := &pb.Op{Key: "order", Value: []byte(`{"status":"open"}`)}
	etag := c.Must(East, commitInShop(&pb.Op{Key: "stock", Value: []byte(`{"n":1}`)}, order)).GetCommit().Etag
	c.Converge()
	return c, etag
}

func commitInShop(ops ...*pb.Op) *pb.Request {
	request := Put("acme", "", "", "")
	request.GetCommit().Ops = ops
	return request
}

func mergeIntoOrder(patch, etag string) *pb.Op {
	return &pb.Op{Key: "order", Merge: true, Value: []byte(patch), IfMatch: pb.NilIfEmpty(etag)}
}

func addCrates(by int64) *pb.Op {
	return &pb.Op{Key: "stock", Add: &pb.Add{Path: "/n", By: by, Min: new(int64)}}
}

// forceEach brings East back, and forces every item in order, whether or not one is refused.
func forceEach(c *Cluster) {
	c.BringBack(East)
	for _, item := range c.Ledger(West) {
		c.Do(West, Force(item.Id))
	}
	c.Converge()
}

const cancelled = `{"status":"cancelled"}`

func TestAForcedPutMeetsNoETagOfALaterRestock(t *testing.T) {
	c, opened := openShop(t)
	c.Cut()
	put := &pb.Op{Key: "order", Value: []byte(`{"status":"open","note":1}`), IfMatch: &opened}
	noted := c.Must(East, commitInShop(put)).GetCommit().Etag
	c.Strand("acme", commitInShop(mergeIntoOrder(cancelled, noted), addCrates(1)))
	c.Insist(West, commitInShop(mergeIntoOrder(cancelled, opened), addCrates(1)), "")
	forceEach(c)
	c.WantRecord("stock", `{"n":2}`)
}

func TestARetriedPutMeetsNoETagOfALaterRestock(t *testing.T) {
	c, opened := openShop(t)
	c.Cut()
	put := Put("acme", "order", `{"status":"open","note":1}`, "note")
	noted := c.Must(East, put).GetCommit().Etag
	c.Strand("acme", commitInShop(mergeIntoOrder(cancelled, noted), addCrates(1)))
	c.Insist(West, commitInShop(mergeIntoOrder(cancelled, opened), addCrates(1)), "")
	c.Insist(West, put, "")
	forceEach(c)
	c.WantRecord("stock", `{"n":2}`)
}

func TestAForcedMergeMeetsNoIfOfALaterRestock(t *testing.T) {
	c, opened := openShop(t)
	cancelIfPacked := mergeIntoOrder(cancelled, "")
	cancelIfPacked.If = []byte(`{"/status":"packed"}`)
	c.Strand("acme",
		commitInShop(mergeIntoOrder(`{"status":"packed"}`, opened)),
		commitInShop(cancelIfPacked, addCrates(1)))
	c.Insist(West, commitInShop(mergeIntoOrder(cancelled, opened), addCrates(1)), "")
	forceEach(c)
	c.WantRecord("stock", `{"n":2}`)
}

// No replay leaves a mark of its override until the upgrade is finished.
func TestNoIfRestsOnAnOverrideFromBeforeTheUpgrade(t *testing.T) {
	StartBeforeUpgrade(t)
	for name, pack := range map[string]*pb.Op{
		"a merge": mergeIntoOrder(`{"status":"packed"}`, ""), "a put": {Key: "order", Value: []byte(`{"status":"packed"}`)},
	} {
		t.Run(name, func(t *testing.T) {
			c, opened := openShop(t)
			c.Strand("acme", commitInShop(pack), commitInShop(mergeIntoOrderIf(cancelled, `{"/status":"packed"}`), addCrates(1)))
			c.Insist(West, commitInShop(mergeIntoOrder(cancelled, opened), addCrates(1)), "")
			c.BringBack(East)
			items := c.Ledger(West)
			c.Insist(West, Force(items[0].Id), "")
			c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Force(items[1].Id))
			c.Upgrade()
			c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Force(items[1].Id))
			c.Converge()
			c.WantRecord("stock", `{"n":2}`)
		})
	}
}

// The parcel is just as its write left it. Only the order, which that write was forced over, told of West's restock.
func TestNoETagRestsOnAnOverrideOfAnotherRecordFromBeforeTheUpgrade(t *testing.T) {
	StartBeforeUpgrade(t)
	pack, parcel := mergeIntoOrder(`{"status":"packed"}`, ""), &pb.Op{Key: "parcel", Value: []byte(`{}`)}
	ifPacked := &pb.Op{Key: "order", Check: true, If: []byte(`{"/status":"packed"}`)}
	for name, commits := range map[string][][]*pb.Op{"one commit": {{pack, parcel}}, "a check": {{pack}, {ifPacked, parcel}}} {
		t.Run(name, func(t *testing.T) {
			c, opened := openShop(t)
			c.Cut()
			var packed string
			for _, ops := range commits {
				packed = c.Must(East, commitInShop(ops...).CloneVT()).GetCommit().Etag
			}
			c.Strand("acme", commitInShop(&pb.Op{Key: "parcel", IfMatch: &packed}, addCrates(1)))
			c.Insist(West, commitInShop(mergeIntoOrder(cancelled, opened), addCrates(1)), "")
			forceEach(c)
			c.WantRecord("stock", `{"n":2}`)
			c.Upgrade()
			c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Force(c.Ledger(West)[len(commits)].Id))
		})
	}
}

func TestAnETagFromBeforeTheUpgradeMatchesAReplayThatOnlyAddedElsewhere(t *testing.T) {
	StartBeforeUpgrade(t)
	c, opened := openShop(t)
	c.Cut()
	reserved := c.Must(East, commitInShop(mergeIntoOrder(`{"status":"reserved"}`, opened), addCrates(-1))).GetCommit().Etag
	c.Strand("acme", commitInShop(mergeIntoOrder(cancelled, reserved), addCrates(1)))
	forceEach(c)
	c.WantRecord("stock", `{"n":1}`)
	c.WantRecord("order", cancelled)
}

func TestForceRestocksNothingWhoseReservationItRefused(t *testing.T) {
	c, opened := openShop(t)
	c.Cut()
	reservation := commitInShop(mergeIntoOrder(`{"status":"reserved"}`, opened), addCrates(-1))
	reserved := c.Must(East, reservation).GetCommit().Etag
	noted := c.Must(East, commitInShop(mergeIntoOrder(`{"note":"rush"}`, reserved))).GetCommit().Etag
	c.Strand("acme", commitInShop(mergeIntoOrder(cancelled, noted), addCrates(1)))
	c.Insist(West, commitInShop(addCrates(-1)), "")
	forceEach(c)
	c.WantRecord("stock", `{"n":0}`)
}

// The note has no condition and another field, so it needs no force. The ETag after it still names another document.
func TestAnETagDoesNotMatchAnEditThatLacksTheEditsBeneathIt(t *testing.T) {
	c, opened := openShop(t)
	c.Cut()
	c.Must(East, commitInShop(mergeIntoOrder(`{"status":"reserved"}`, opened), addCrates(-1)))
	noted := c.Must(East, commitInShop(mergeIntoOrder(`{"note":"rush"}`, ""))).GetCommit().Etag
	c.Strand("acme", commitInShop(mergeIntoOrder(cancelled, noted), addCrates(1)))
	c.Insist(West, commitInShop(addCrates(-1)), "")
	forceEach(c)
	c.WantRecord("stock", `{"n":0}`)
}

// Replicas apply as 0.3.0 does until the upgrade is finished, and that release takes the remade note for the checked document.
func TestACheckBeforeTheUpgradeMatchesNoEditThatLacksTheEditsBeneathIt(t *testing.T) {
	StartBeforeUpgrade(t)
	c, opened := openShop(t)
	c.Cut()
	c.Must(East, commitInShop(mergeIntoOrder(`{"status":"reserved"}`, opened), addCrates(-1)))
	noted := c.Must(East, commitInShop(mergeIntoOrder(`{"note":"rush"}`, ""))).GetCommit().Etag
	c.Strand("acme", commitInShop(&pb.Op{Key: "order", Check: true, IfMatch: &noted}, &pb.Op{Key: "parcel", Value: []byte(`{}`)}))
	c.Insist(West, commitInShop(addCrates(-1)), "")
	forceEach(c)
	c.WantRecord("order", `{"status":"open","note":"rush"}`)
	c.Expect(pb.Code_CODE_NOT_FOUND, West, Get("acme", "parcel", ""))
}

func TestAPutOverAnIncompleteRunOfEditsMeetsNoLaterGuard(t *testing.T) {
	c, opened := openShop(t)
	c.Cut()
	c.Must(East, commitInShop(mergeIntoOrder(`{"status":"reserved"}`, opened), addCrates(-1)))
	c.Must(East, commitInShop(mergeIntoOrder(`{"note":"rush"}`, "")))
	packed := c.Must(East, commitInShop(&pb.Op{Key: "order", Value: []byte(`{"status":"packed"}`)})).GetCommit().Etag
	c.Strand("acme", commitInShop(mergeIntoOrder(cancelled, packed), addCrates(1)))
	c.Insist(West, commitInShop(addCrates(-1)), "")
	forceEach(c)
	c.WantRecord("stock", `{"n":0}`)
}

func mergeIntoOrderIf(patch, condition string) *pb.Op {
	op := mergeIntoOrder(patch, "")
	op.If = []byte(condition)
	return op
}

func TestAnOverridePassesThroughTheConditionsThatRestOnIt(t *testing.T) {
	c, opened := openShop(t)
	ifPacked := &pb.Op{Key: "order", Check: true, If: []byte(`{"/status":"packed"}`)}
	c.Strand("acme",
		commitInShop(mergeIntoOrder(`{"status":"packed"}`, opened)),
		commitInShop(ifPacked, &pb.Op{Key: "parcel", Value: []byte(`{}`)}),
		commitInShop(&pb.Op{Key: "parcel", IfMatch: new("*")}, addCrates(1)))
	c.Insist(West, commitInShop(mergeIntoOrder(cancelled, opened), addCrates(1)), "")
	forceEach(c)
	c.WantRecord("stock", `{"n":2}`)
}

func TestAForcedDeleteLetsNoOrderTakeItsStockTwice(t *testing.T) {
	c, _ := openShop(t)
	place := &pb.Op{Key: "order", Value: []byte(`{"status":"placed"}`), IfAbsent: true}
	c.Must(East, commitInShop(addCrates(4)))
	c.Converge()
	c.Strand("acme", commitInShop(&pb.Op{Key: "order"}), commitInShop(place, addCrates(-1)))
	c.Insist(West, commitInShop(&pb.Op{Key: "order"}), "")
	c.Insist(West, commitInShop(place.CloneVT(), addCrates(-1), &pb.Op{Key: "receipt", Value: []byte(`{}`)}), "")
	forceEach(c)
	c.WantRecord("stock", `{"n":4}`)
}

func TestAnOverrideOutlastsATakeoverThatStrandsIt(t *testing.T) {
	c, opened := openShop(t)
	c.Strand("acme",
		commitInShop(mergeIntoOrder(`{"status":"packed"}`, opened)),
		commitInShop(mergeIntoOrderIf(cancelled, `{"/status":"packed"}`), addCrates(1)))
	c.Insist(West, commitInShop(mergeIntoOrder(cancelled, opened), addCrates(1)), "")
	c.BringBack(East)
	items := c.Ledger(West)
	c.StrandInWest(Force(items[0].Id))
	c.BringBack(West)
	both := c.Ledger(East)
	c.Insist(East, Force(both[len(both)-1].Id), "")
	c.Do(East, Force(items[1].Id))
	c.Converge()
	c.WantRecord("stock", `{"n":2}`)
}

func TestAForcedMergeLeavesConditionsOnOtherFieldsAlone(t *testing.T) {
	c, opened := openShop(t)
	c.Strand("acme",
		commitInShop(mergeIntoOrder(`{"note":"rush"}`, "")),
		commitInShop(mergeIntoOrderIf(cancelled, `{"/status":"open"}`), addCrates(1)))
	c.Insist(West, commitInShop(mergeIntoOrder(`{"note":"later"}`, opened)), "")
	forceEach(c)
	c.WantRecord("stock", `{"n":2}`)
}

func TestAForcedAddLeavesTheGuardsAfterItAlone(t *testing.T) {
	c, opened := openShop(t)
	c.Cut()
	reservation := commitInShop(mergeIntoOrder(`{"status":"reserved"}`, opened), addCrates(-1))
	reserved := c.Must(East, reservation).GetCommit().Etag
	c.Strand("acme", commitInShop(mergeIntoOrder(cancelled, reserved), addCrates(1)))
	c.Insist(West, commitInShop(&pb.Op{Key: "stock", Value: []byte(`{"n":7}`)}), "")
	forceEach(c)
	c.WantRecord("stock", `{"n":7}`)
	c.WantRecord("order", cancelled)
}
