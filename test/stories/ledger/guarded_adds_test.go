package ledger

import (
	"testing"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// withOpenOrders runs a story before an upgrade is finished, and after. It has a stock of 5, and the orders a, b and c
// under one ETag.
func withOpenOrders(t *testing.T, story func(c *Cluster, etag string)) {
	levels := map[string]func(*core.Config){"upgrading": BeforeUpgrade, "upgraded": func(*core.Config) {}}
	for name, level := range levels {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, WithOneLog, level)
			c.Create("acme", East)
			opening := Put("acme", "stock", `{"n":5}`, "")
			for _, order := range []string{"a", "b", "c"} {
				opening.GetCommit().Ops = append(opening.GetCommit().Ops, &pb.Op{Key: order, Value: []byte("{}")})
			}
			etag := c.Must(East, opening).GetCommit().Etag
			c.Converge()
			story(c, etag)
		})
	}
}

func cancelOrder(order, etag string) *pb.Request {
	request := Conditionally(Put("acme", order, `{"cancelled":true}`, ""), etag)
	restock := &pb.Op{Key: "stock", Add: &pb.Add{Path: "/n", By: 1}}
	request.GetCommit().Ops = append(request.GetCommit().Ops, restock)
	return request
}

func TestAnOrderThatBothRegionsCancelledIsRestockedOnce(t *testing.T) {
	withOpenOrders(t, func(c *Cluster, etag string) {
		c.Strand("acme", cancelOrder("a", etag))
		c.Insist(West, cancelOrder("a", etag), "")
		c.BringBack(East)
		Equal(c, "the ledger", c.Outline(), "open guard")
		for _, region := range []pb.Region{East, West} {
			c.Expect(pb.Code_CODE_PRECONDITION_FAILED, region, Force(c.Ledger(West)[0].Id))
		}
		c.Converge()
		c.WantRecord("stock", `{"n":6}`)
	})
}

func TestForceAddsToAStockThatWasPutWhileItsOrderIsAsItWas(t *testing.T) {
	withOpenOrders(t, func(c *Cluster, etag string) {
		c.Strand("acme", cancelOrder("a", etag))
		c.Insist(West, Put("acme", "stock", `{"n":20}`, ""), "")
		c.BringBack(East)
		Equal(c, "the ledger", c.Outline(), "open written")
		c.Must(West, Force(c.Ledger(West)[0].Id))
		c.Converge()
		c.WantRecord("stock", `{"n":21}`)
	})
}

func TestABulkReplayRestocksOnceThoughTwoTakeoversStrandedACancellation(t *testing.T) {
	withOpenOrders(t, func(c *Cluster, etag string) {
		c.Strand("acme", cancelOrder("a", etag), cancelOrder("b", etag))
		c.BringBack(East)
		c.StrandInWest(cancelOrder("a", etag), cancelOrder("c", etag))
		c.BringBack(West)
		Equal(c, "the summary", summary(c, West, "acme"), "acme 4=3+1")
		replay := c.Begin(West, ReplayClean(""))
		c.Done(West, replay, 3)
		Equal(c, "the conflicts", c.Ended(West, replay, "done").Conflicting, 1)
		Equal(c, "the ledger", c.Outline(), "replayed, replayed, open guard, replayed")
		c.WantRecord("stock", `{"n":8}`)
	})
}
