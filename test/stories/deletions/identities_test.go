package deletions

import (
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

// depose has West return to a rival takeover that wins.
func depose(c *Cluster) {
	c.Attend()
	c.StartRegion(West)
	c.Run(20 * time.Second)
	c.Converge()
}

// Bug 341. West goes on from disks that have the first acme, and writes it. East has deleted that, and has a second.
func TestWritesToARevivedTenantDoNotEnterTheNextOfItsName(t *testing.T) {
	c := withAcme(t, TwoSites, longLogs)
	old := c.Disks(West)
	deleteAcme(c, East)
	c.Must(East, Creation("acme", East))
	c.Kill(East)
	c.RestartWith(West, old)
	c.TakeOverWithTheDisksThatAreLeft(West)
	c.EpochOfAWrite(West, "acme")
	c.Must(West, PutManyShaped("acme", secret))
	c.Kill(West)
	c.StartRegion(East)
	c.TakeOverWithTheDisksThatAreLeft(East)
	depose(c)

	Equal(c, "the replays that are refused", c.ReplayAll(East), "")
	Equal(c, "the second tenant's records", c.Tenant(East, "acme").Records, 0)
	wantEmptyLedger(c)
	wantNoRouteToTheSecret(c)
	Equal(c, "the count of the writes that went", audited(c, East, "acme"), 2)
}

// Bug 340. The first shop's creation is in East's log and its write in West's. East forgets both, and has a second.
func TestADeletionSparesAWriteThatWasStrandedApartFromItsCreation(t *testing.T) {
	c := withAcme(t, TwoSites, longLogs)
	old := c.Disks(East)
	c.Must(East, CreationUnder("first", "shop", East))
	c.Converge()
	c.Kill(East)
	c.Run(10 * time.Second)
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("shop", West)
	c.Must(West, Put("shop", "order", "1", ""))
	c.Kill(West)
	c.RestartWith(East, old)
	c.TakeOverWithTheDisksThatAreLeft(East)
	c.EpochOfAWrite(East, "acme")
	c.Must(East, CreationUnder("second", "shop", East))
	depose(c)

	c.Ended(East, c.Begin(East, deletion("shop", "")), "done")
	wantCounted(c, "shop", 0)
	Equal(c, "the replays that are refused", c.ReplayAll(East), "")
	c.Converge()
	c.ReadsTenant("shop", "order", "1")
}
