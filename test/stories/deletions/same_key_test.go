package deletions

import (
	"fmt"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// keyUnlessSurvivor returns a key for East's deletion of a tenant that it has just created. A survivor refuses one that
// has a key.
func keyUnlessSurvivor(t *testing.T) string {
	if WayOf(t) == ByARival {
		return ""
	}
	return "once"
}

// withShopCreatedAgain strands Ann's tenant with some requests and its deletion. West then makes Bob's under her key.
func withShopCreatedAgain(t *testing.T, requests ...*pb.Request) (c *Cluster, asAnn func(*pb.Request) *pb.Request) {
	c = withAcme(t)
	c.Part()
	c.Must(East, CreationUnder("shop", "shop", East))
	asAnn = c.TokenOf(East, "ann", "shop")
	c.Strand("acme", append(requests, deletion("shop", keyUnlessSurvivor(t)))...)
	c.Must(West, CreationUnder("shop", "shop", East))
	c.Must(West, Put("shop", "bobs", "1", ""))
	return c, asAnn
}

func TestATenantThatASurvivorCreatesAgainTakesNoCredentialOfTheDeletedOne(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c, asAnn := withShopCreatedAgain(t)
		c.Expect(pb.Code_CODE_UNAVAILABLE, West, asAnn(Get("shop", "bobs", "")))
		c.Expect(pb.Code_CODE_UNAVAILABLE, West, asAnn(Put("shop", "bobs", "2", "")))
		c.BringBack(East)
		for _, region := range []pb.Region{East, West} {
			stale := Put("shop", "bobs", "2", "")
			stale.GetCommit().Epoch = 1
			c.Expect(pb.Code_CODE_FORBIDDEN, region, asAnn(stale))
			c.Expect(pb.Code_CODE_FORBIDDEN, region, asAnn(Get("shop", "bobs", "")))
		}
		c.Expect(pb.Code_CODE_CONFLICT, West, TenantCredential("ann", "shop"))
		c.Must(East, c.TokenOf(West, "bob", "shop")(Put("shop", "bobs", "3", "")))
	})
}

func TestATenantThatASurvivorCreatesAgainTakesNoQuotaOfTheDeletedOne(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		quota := func() *pb.Request {
			request := KeyedQuota("plan", 50)
			request.GetSetQuota().Tenant = "shop"
			return request
		}
		stranded := []*pb.Request{quota()}
		for i := range 12 { // They put the deletion in a later batch than the quota.
			stranded = append(stranded, Put("acme", "filler", Noise(i, 400_000), ""))
		}
		c, _ := withShopCreatedAgain(t, stranded...)
		c.BringBack(East)
		c.Must(West, Put("shop", "large", fmt.Sprintf(`"%0100d"`, 0), ""))
		c.StrandInWest()
		c.Must(East, Put("shop", "larger", fmt.Sprintf(`"%0200d"`, 0), ""))
		c.BringBack(West)
		c.Must(East, quota())
		c.WantQuota("shop", 50)
	})
}

func TestATenantThatIsCreatedAgainTakesNoQuotaOfADeletedOneFromAReturningDisk(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withAcme(t)
		c.Attend()
		disks := c.LoseInACut(func() {
			c.Must(East, CreationUnder("shop", "shop", East))
			c.Must(East, SetQuota("shop", new(uint64(50))))
			c.Must(East, deletion("shop", ""))
			c.Run(time.Second)
		})
		c.Must(West, CreationUnder("shop", "shop", East))
		c.HandOver(0, disks[0])
		c.Must(West, Put("shop", "bobs", "1", ""))
		c.WantQuota("shop", 0)
	})
}

func TestNoCreationIsForcedIntoATenantWhoseDeletionMayBeStranded(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withAnnStranded(t, Put("shop", "anns", "1", ""))
		c.BringBack(East)
		creation := c.ItemsOfShop()[0]
		c.StrandInWest(deletion("shop", "bob"))
		c.Expect(pb.Code_CODE_UNAVAILABLE, East, Force(creation.Id))
		c.BringBack(West)
		c.Ended(East, c.Begin(East, deletion("shop", "bob")), "done")
		Equal(c, "the replays that are refused", c.ReplayAll(East), "")
		c.Converge()
		c.ReadsTenant("shop", "anns", "1")
	})
}

func TestAWriteThatWentByNameGoesWithTheTenantThatItEntered(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withAcme(t)
		replayed := Put("shop", "replayed", "1", "")
		c.Strand("acme", CreationByName("1", East), replayed, Put("shop", "open", "1", ""))
		c.Must(West, CreationByName("2", East))
		c.BringBack(East)
		c.Must(West, Resolve(c.ItemsOfShop()[1].Id, false))
		c.Ended(West, c.Begin(West, deletion("shop", "")), "done")
		Equal(c, "the items that are left", len(c.ItemsOfShop()), 2)
		Equal(c, "the replays that are refused", c.ReplayAll(West), "")
		c.Converge()
		c.ReadsTenant("shop", "open", "1")
	})
}

func TestADeletionTakesTheItemsOfBothAttemptsAtItsTenantsCreation(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withAcme(t)
		c.Strand("acme", CreationUnder("shop", "shop", East))
		c.BringBack(East)
		c.FailBack("acme")
		c.Converge()
		c.Strand("acme", CreationUnder("shop", "shop", East), secretPut("shop", "replayed"), secretPut("shop", "open"))
		c.BringBack(East)
		items := c.ItemsOfShop()
		c.Must(West, Resolve(items[0].Id, false))
		c.Must(West, Resolve(items[2].Id, false))
		c.Ended(West, c.Begin(West, deletion("shop", "")), "done")
		wantEmptyLedger(c)
	})
}

func TestAWriteThatWentByNameGoesThoughItsOwnCreationWasDiscarded(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withAcme(t)
		c.Strand("acme", CreationByName("1", East), Put("shop", "replayed", "1", ""))
		c.Must(West, CreationByName("2", East))
		c.BringBack(East)
		items := c.ItemsOfShop()
		c.Must(West, Resolve(items[1].Id, false))
		c.Must(West, Resolve(items[0].Id, true))
		c.Ended(West, c.Begin(West, deletion("shop", "")), "done")
		Equal(c, "the items that are left", len(c.ItemsOfShop()), 1)
	})
}

func TestACutRefusesTheRemoteWriteOfASecretFromBeforeARetriedCreation(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withAcme(t)
		c.Part()
		c.Must(East, CreationUnder("shop", "shop", East))
		asAnn := c.TokenOf(East, "ann", "shop")
		c.Strand("acme")
		c.Must(West, CreationUnder("shop", "shop", East))
		c.BringBack(East)
		c.Cut()
		c.Run(5 * time.Second)
		c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, East, asAnn(Put("shop", "a", "1", "")))
	})
}

func TestNoWriteIsReplayedByNameIntoATenantWhoseDeletionMayBeStranded(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withAcme(t)
		c.Strand("acme", CreationByName("ann", East), Put("shop", "anns", "1", ""))
		c.Must(West, CreationByName("bob", East))
		c.BringBack(East)
		write := c.ItemsOfShop()[1]
		c.StrandInWest(deletion("shop", "bob"))
		c.Expect(pb.Code_CODE_UNAVAILABLE, East, Resolve(write.Id, false))
		c.Expect(pb.Code_CODE_UNAVAILABLE, East, Force(write.Id))
		listed := c.Must(East, LedgerOfShop()).GetListStranded().Items
		Equal(c, "its conflict", listed[len(listed)-1].Conflict, pb.StrandedConflict_STRANDED_CONFLICT_TENANT)
		c.BringBack(West)
		c.Ended(East, c.Begin(East, deletion("shop", "bob")), "done")
		Equal(c, "the replays that are refused", c.ReplayAll(East), "")
		c.Converge()
		c.ReadsTenant("shop", "anns", "1")
	})
}

func TestATenantWhoseCreationAndDeletionWereStrandedIsListedAsDeleted(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c, asAnn := withShopCreatedAgain(t)
		epoch := asAnn(&pb.Request{}).Scope.FirstEpoch
		c.BringBack(East)
		for _, region := range []pb.Region{East, West} {
			request := &pb.Request{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{Deleted: true}}}
			listed := ""
			for _, tenant := range c.Must(region, request).GetListTenants().Items {
				listed += fmt.Sprint(tenant.Name, " at ", tenant.Epoch)
			}
			Equal(c, "the deleted tenants", listed, fmt.Sprint("shop at ", epoch))
		}
	})
}
