package deletions

import (
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

// West goes on from disks that have acme, writes it under a higher epoch, and deletes it again. That history then gives
// way to East's, whose only deletion has the lower epoch.
func TestATenantThatWasRevivedAndDeletedAgainIsPurged(t *testing.T) {
	c := withAcme(t, TwoSites)
	old := c.Disks(West)
	deleteAcme(c, East)
	c.Kill(East)
	c.RestartWith(West, old)
	c.TakeOverWithTheDisksThatAreLeft(West)
	c.EpochOfAWrite(West, "acme")
	c.Must(West, Put("acme", "revived", `"`+secret+`"`, ""))
	c.Must(West, deletion("acme", ""))
	c.Run(time.Second)
	c.Kill(West)
	c.StartRegion(East)
	c.TakeOverWithTheDisksThatAreLeft(East)
	c.Attend()
	c.StartRegion(West)
	c.Run(20 * time.Second)
	c.Converge()
	wantGone(c)
	wantEmptyLedger(c)
	awaitCleanFiles(c)
}
