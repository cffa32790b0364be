package core_test

import (
	"testing"
	"time"
)

// A disk returns with a write that its client has retried since. It is filed while its tenant is on its way from West to East.
func TestARetryClosesAnItemThatIsFiledWhileItsTenantMoves(t *testing.T) {
	c := stocked(t)
	disks := c.loseInACut(func() { c.must(east, put("acme", "order", "1", "once")) })
	c.must(west, put("acme", "order", "1", "once"))
	c.converge()

	c.dropFrom(west, carriesEntries)
	c.must(west, move(east, "acme"))
	c.eventually("West has given the tenant up", func() bool { return c.tenant(west, "acme").GetOwner() == east })
	c.putBack(c.nodes[east][0], disks[0])
	c.Run(15 * time.Second)
	c.heal()
	c.awaitOwner("acme", east)
	c.converge()
	if ledger := c.outline(); ledger != "superseded" {
		t.Fatalf("the retry is in force, and the ledger is: %s", ledger)
	}
}
