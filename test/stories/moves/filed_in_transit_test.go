package moves

import (
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

// A disk returns with a write that its client has retried since. It is filed while its tenant is on its way from West to East.
func TestARetryClosesAnItemThatIsFiledWhileItsTenantMoves(t *testing.T) {
	c := Stocked(t)
	disks := c.LoseInACut(func() { c.Must(East, Put("acme", "order", "1", "once")) })
	c.Must(West, Put("acme", "order", "1", "once"))
	c.Converge()

	c.DropFrom(West, CarriesEntries)
	c.Must(West, Move(East, "acme"))
	c.Eventually("West has given the tenant up", func() bool { return c.Tenant(West, "acme").GetOwner() == East })
	c.PutBack(c.Nodes[East][0], disks[0])
	c.Run(15 * time.Second)
	c.Heal()
	c.AwaitOwner("acme", East)
	c.Converge()
	if ledger := c.Outline(); ledger != "superseded" {
		t.Fatalf("the retry is in force, and the ledger is: %s", ledger)
	}
}
