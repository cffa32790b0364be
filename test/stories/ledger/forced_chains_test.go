package ledger

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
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
	knownissue.Expect(t, 1570, `the record stock is .*:3}`)
	c, opened := openShop(t)
	c.Cut()
	put := &pb.Op{Key: "order", Value: []byte(`{"status":"open","note":1}`), IfMatch: &opened}
	noted := c.Must(East, commitInShop(put)).GetCommit().Etag
	c.Strand("acme", commitInShop(mergeIntoOrder(cancelled, noted), addCrates(1)))
	c.Insist(West, commitInShop(mergeIntoOrder(cancelled, opened), addCrates(1)), "")
	forceEach(c)
	c.WantRecord("stock", `{"n":2}`)
}

func TestAForcedMergeMeetsNoIfOfALaterRestock(t *testing.T) {
	knownissue.Expect(t, 1570, `the record stock is .*:3}`)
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

func TestForceRestocksNothingWhoseReservationItRefused(t *testing.T) {
	knownissue.Expect(t, 1571, `the record stock is .*:1}`)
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
