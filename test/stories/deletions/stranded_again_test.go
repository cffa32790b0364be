package deletions

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// withALosingAttempt has each region take one attempt at the creation of shop. West's has the higher epoch and loses,
// so East's is raised past it.
func withALosingAttempt(t *testing.T) *Cluster {
	c := beforeTheLoserReturns(t)
	depose(c)
	Equal(c, "the losing attempt's state", c.Ledger(East)[0].State, pb.StrandedState_STRANDED_STATE_SUPERSEDED)
	return c
}

func beforeTheLoserReturns(t *testing.T) *Cluster {
	c := withAcme(t, TwoSites, longLogs)
	c.Sever()
	c.Do(East, CreationUnder("shop", "shop", East))
	c.Kill(East)
	c.Must(West, c.Dated(ConfirmDown(East)))
	c.AwaitOwner("acme", West)
	c.Must(West, CreationUnder("shop", "shop", East))
	c.Must(West, secretPut("shop", "of-the-loser"))
	c.Kill(West)
	c.StartRegion(East)
	c.TakeOverWithTheDisksThatAreLeft(East)
	c.Heal()
	return c
}

func strandAWriteOfShop(c *Cluster) {
	c.Cut()
	c.Must(East, secretPut("shop", "stranded"))
	c.Kill(East)
	c.Must(West, c.Dated(ConfirmDown(East)))
	c.AwaitOwner("shop", West)
	c.BringBack(East)
}

func deleteShop(c *Cluster) { c.Ended(West, c.Begin(West, deletion("shop", "")), "done") }

func ledgerShows(c *Cluster, key string) bool {
	return strings.Contains(fmt.Sprint(c.Must(West, LedgerOfShop())), secret+key)
}

func TestADeletionTakesWritesThatFollowALosingAttemptAtItsCreation(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withALosingAttempt(t)
		strandAWriteOfShop(c)
		deleteShop(c)
		Equal(c, "that the ledger shows the document", ledgerShows(c, "stranded"), false)
	})
}

func TestADeletionTakesALosingAttemptsWritesAndThoseOfAForgottenEpoch(t *testing.T) {
	c := withALosingAttempt(t)
	strandAWriteOfShop(c)
	c.FailBack("shop")
	c.Converge()
	for range 6 {
		c.MoveThereAndBack("shop")
	}
	deleteShop(c)
	Equal(c, "that the ledger shows the winner's document", ledgerShows(c, "stranded"), false)
	Equal(c, "that it shows the loser's", ledgerShows(c, "of-the-loser"), false)
}

func TestADeletionTakesALosingAttemptThatIsFiledAfterItsOrder(t *testing.T) {
	knownissue.Expect(t, 1190, "that the ledger shows the document")
	c := beforeTheLoserReturns(t)
	c.DropFrom(West, CarriesEntries)
	c.Attend()
	c.StartRegion(West)
	c.Run(20 * time.Second)
	order := c.Begin(East, deletion("shop", ""))
	c.Run(5 * time.Second)
	c.Heal()
	c.Ended(East, order, "done")
	c.Converge()
	Equal(c, "that the ledger shows the document", ledgerShows(c, "of-the-loser"), false)
}

func TestALosingAttemptShieldsNoWriteThatADiskBringsBack(t *testing.T) {
	c := withALosingAttempt(t)
	disks := c.LoseInBothRegions(func() { c.Must(East, secretPut("shop", "lost")) })
	deleteShop(c)
	c.Converge()
	c.HandOver(0, disks[0])
	Equal(c, "that the ledger shows the document", ledgerShows(c, "lost"), false)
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
