package deletions

import (
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

// reviveAcmeInWest has East delete acme and die. West goes on from disks that have acme, and writes it.
func reviveAcmeInWest(c *Cluster) {
	old := c.Disks(West)
	deleteAcme(c, East)
	c.Kill(East)
	c.RestartWith(West, old)
	c.TakeOverWithTheDisksThatAreLeft(West)
	c.EpochOfAWrite(West, "acme")
}

// giveWayToEast has East take over in turn, and West rejoin it.
func giveWayToEast(c *Cluster) {
	c.Kill(West)
	c.StartRegion(East)
	c.TakeOverWithTheDisksThatAreLeft(East)
	c.Attend()
	c.StartRegion(West)
	c.Run(20 * time.Second)
	c.Converge()
}

func TestWritesToARevivedTenantGoWithItsDeletion(t *testing.T) {
	c := withAcme(t, TwoSites, longLogs)
	reviveAcmeInWest(c)
	giveWayToEast(c)
	wantGone(c)
	wantEmptyLedger(c)
}

// West deletes acme under a higher epoch. That history then gives way to East's, whose only deletion has the lower.
func TestATenantThatWasRevivedAndDeletedAgainIsPurged(t *testing.T) {
	c := withAcme(t, TwoSites)
	reviveAcmeInWest(c)
	c.Must(West, Put("acme", "revived", `"`+secret+`"`, ""))
	c.Must(West, deletion("acme", ""))
	c.Run(time.Second)
	giveWayToEast(c)
	wantGone(c)
	wantEmptyLedger(c)
	awaitCleanFiles(c)
}
