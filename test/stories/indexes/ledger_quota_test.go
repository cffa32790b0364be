package indexes

import (
	"testing"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// fullShop has one record in an index, and no room left in its quota.
func fullShop(t *testing.T, configure ...func(*core.Config)) *Cluster {
	c := shop(t, configure...)
	c.Must(East, define("seats", false, "/seat"))
	awaitState(c, East, "seats", pb.IndexReady)
	c.Must(East, Put("acme", "ticket", `{"seat":1}`, ""))
	c.Converge()
	held := c.Tenant(East, "acme")
	c.Must(East, SetQuota("acme", new(held.Bytes+held.IndexBytes)))
	c.Converge()
	return c
}

// refund makes the document longer, and takes it out of the index, which frees room in all.
func refund() *pb.Request { return Put("acme", "ticket", `{"refund":1}`, "") }

// inFullShops runs a story at the previous feature level and at the newest.
func inFullShops(t *testing.T, story func(c *Cluster)) {
	t.Run("previous", func(t *testing.T) { story(fullShop(t, AtPreviousLevel)) })
	t.Run("newest", func(t *testing.T) { story(fullShop(t)) })
}

func TestAnItemThatFreesRoomInAnIndexDoesNotSayQuota(t *testing.T) {
	inFullShops(t, func(c *Cluster) {
		c.Strand("acme", refund())
		c.BringBack(East)
		Equal(c, "the ledger", c.Outline(), "open")
		c.Must(West, Resolve(c.Ledger(West)[0].Id, false))
	})
}

func TestAQuotaHidesNoConflictOfAStrandedReplay(t *testing.T) {
	inFullShops(t, func(c *Cluster) {
		c.Strand("acme", refund(), Put("acme", "ticket", `{"seat":2}`, ""))
		c.BringBack(East)
		c.StrandInWest(Resolve(c.Ledger(West)[0].Id, false))
		c.BringBack(West)
		items := c.Ledger(East)
		c.Must(East, Force(items[1].Id))
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Resolve(items[2].Id, false))
		c.Converge()
		c.WantRecord("ticket", `{"seat":2}`)
	})
}
