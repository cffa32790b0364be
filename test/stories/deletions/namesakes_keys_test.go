package deletions

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// In these stories Ann's tenant is stranded whole, and Bob gets its name. Every tenant begins with the same write.

func openingBalance() *pb.Request { return Put("shop", "balance", `{"n":0}`, "opening") }

func withAnnStranded(t *testing.T, writes ...*pb.Request) *Cluster {
	c := withAcme(t)
	c.Strand("acme", append([]*pb.Request{CreationUnder("ann", "shop", East)}, writes...)...)
	c.Must(West, CreationUnder("bob", "shop", West))
	return c
}

func bringAnnBack(c *Cluster) {
	c.Ended(West, c.Begin(West, deletion("shop", "")), "done")
	c.Must(West, Resolve(c.ItemsOfShop()[0].Id, false))
}

func TestAnotherTenantsWriteIsNoRetryOfAStrandedOne(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		t.Parallel()
		for when, early := range map[string]bool{"before the item is filed": true, "afterwards": false} {
			t.Run(when, func(t *testing.T) {
				c := withAnnStranded(t, openingBalance())
				if early {
					c.Must(West, openingBalance())
				}
				c.BringBack(East)
				c.Must(West, openingBalance())
				Equal(c, "the seq of Bob's repeat", c.Must(West, openingBalance()).GetCommit().Seq, 1)
				Equal(c, "the ledger", c.Outline(), "open tenant, open earlier")
				bringAnnBack(c)
				Equal(c, "the replays that are refused", c.ReplayAll(West), "")
				c.Converge()
				c.ReadsTenant("shop", "balance", `{"n":0}`)
			})
		}
	})
}

func TestItIsARetryOnceTheTenantsAreDeclaredOne(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withAnnStranded(t, openingBalance())
		c.BringBack(East)
		c.Must(West, openingBalance())
		c.Must(West, Put("shop", "balance", "5", ""))
		c.Must(West, Force(c.ItemsOfShop()[0].Id))
		c.Run(time.Second)
		Equal(c, "the ledger", c.Outline(), "replayed, superseded")
		c.ReadsTenant("shop", "balance", "5")
	})
}

func TestADecisionAboutAWriteSparesAnotherTenantsUnderTheSameKey(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		t.Parallel()
		for want, discard := range map[string]bool{
			"open tenant, open earlier, discarded": true,
			"open tenant, open earlier, replayed":  false,
		} {
			t.Run(want, func(t *testing.T) {
				c := withAcme(t)
				c.Strand("acme", CreationUnder("ann", "shop", East), openingBalance())
				c.Must(West, CreationUnder("bob", "shop", West))
				c.BringBack(East)
				c.StrandInWest(openingBalance())
				c.BringBack(West)
				items := c.ItemsOfShop()
				c.Must(East, Resolve(items[2].Id, discard))
				Equal(c, "the ledger", c.Outline(), want)
			})
		}
	})
}

func inPlaceOf(item *pb.StrandedWrite) *pb.Request {
	commit := Put("shop", "note", "1", "")
	commit.GetCommit().Resolves = []string{item.Id}
	return commit
}

func TestNoCommitResolvesAWriteOfItsTenantsNamesake(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		t.Parallel()
		begin := func(t *testing.T) (*Cluster, *pb.StrandedWrite) {
			c := withAnnStranded(t, openingBalance())
			c.BringBack(East)
			return c, c.ItemsOfShop()[1]
		}
		t.Run("after its retry", func(t *testing.T) {
			c, write := begin(t)
			c.Must(West, openingBalance())
			c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, inPlaceOf(write))
		})
		t.Run("before its retry", func(t *testing.T) {
			c, write := begin(t)
			c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, inPlaceOf(write))
			c.Must(West, openingBalance())
		})
		t.Run("until its creation is forced", func(t *testing.T) {
			c, write := begin(t)
			c.Must(West, Force(c.ItemsOfShop()[0].Id))
			c.Must(West, inPlaceOf(write))
			c.Expect(pb.Code_CODE_CONFLICT, West, openingBalance())
		})
	})
}

func TestAPurgeLeavesAnotherTenantsStrandedEditsInOrder(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		sale := Put("shop", "stock", "", "")
		sale.GetCommit().Ops[0].Add = &pb.Add{Path: "/n", By: -5}
		c := withAnnStranded(t, Put("shop", "stock", `{"n":10}`, ""), Put("shop", "stock", `{"n":100}`, ""), sale)
		c.BringBack(East)
		bringAnnBack(c)
		items := c.ItemsOfShop()
		c.Must(West, Resolve(items[1].Id, false))
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Resolve(items[3].Id, false))
		c.Converge()
		Equal(c, "the replays that are refused", c.ReplayAll(West), "")
		c.Converge()
		c.ReadsTenant("shop", "stock", `{"n":95}`)
	})
}

func TestAPurgeLeavesTheKeysOfAnotherTenantsStrandedQuotas(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		first := func() *pb.Request {
			request := KeyedQuota("first", 1<<20)
			request.GetSetQuota().Tenant = "shop"
			return request
		}
		c := withAnnStranded(t, first(), SetQuota("shop", new(uint64(2<<20))), SetQuota("shop", new(uint64(3<<20))))
		c.BringBack(East)
		bringAnnBack(c)
		c.Must(West, first())
		c.Converge()
		c.WantQuota("shop", 3<<20)
	})
}
