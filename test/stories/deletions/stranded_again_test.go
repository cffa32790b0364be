package deletions

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

// Each region takes one attempt at a creation. West's has the higher epoch and loses, so East's is raised past it.
func TestADeletionTakesWritesThatFollowALosingAttemptAtItsCreation(t *testing.T) {
	StartBeforeUpgrade(t)
	c := withAcme(t, TwoSites, longLogs)
	c.Cut()
	c.Must(East, CreationUnder("shop", "shop", East))
	c.Kill(East)
	c.Must(West, c.Dated(ConfirmDown(East)))
	c.AwaitOwner("acme", West)
	c.Must(West, CreationUnder("shop", "shop", East))
	c.Kill(West)
	c.StartRegion(East)
	c.TakeOverWithTheDisksThatAreLeft(East)
	c.Heal()
	depose(c)

	c.Cut()
	c.Must(East, secretPut("shop", "stranded"))
	c.Kill(East)
	c.Must(West, c.Dated(ConfirmDown(East)))
	c.AwaitOwner("shop", West)
	c.BringBack(East)
	c.Ended(West, c.Begin(West, deletion("shop", "")), "done")
	Equal(c, "that the ledger shows the document", strings.Contains(fmt.Sprint(c.Ledger(West)), secret), false)
}

// East files a disk's writes of a deleted tenant, and erases them. A takeover then strands both entries.
func TestAStrandedRescueDoesNotFileAnErasedWriteAgain(t *testing.T) {
	c := withAcme(t)
	c.Attend()
	disks := c.LoseInBothRegions(func() { c.Must(East, secretPut("acme", "lost")) })
	deleteAcme(c, East)
	c.Converge()
	_, followers := c.LeaderOf(East, "acme2")
	c.DropFrom(East, CarriesEntries)
	c.PutBack(followers[0], disks[slices.Index(c.Nodes[East], followers[0])])
	c.Eventually("east has erased the writes", func() bool { return audited(c, East, "acme") > 0 })
	c.Strand("acme2")
	c.Heal()
	c.StartRegion(East)
	c.Run(30 * time.Second)
	c.Converge()
	wantCounted(c, "acme", audited(c, West, "acme"))
}
