package core_test

import (
	"testing"
	"time"
)

// East has been re-seeded, so its keys are in the second bank. All three replicas then lose the state that says so, and the page of the index
// that has the tenants. The entries of the unsent writes are intact.
func TestAShardThatHasLostItsStateAndItsTenantsHandsOverTheBankInUse(t *testing.T) {
	c := stocked(t)
	c.putOrders(1, "1")
	c.must(east, put("acme", "zz", `"the last page"`, ""))
	c.converge()
	c.restartWith(east, nil)
	c.awaitOwner("acme", west)
	c.converge()
	c.must(west, failback(east))
	c.awaitOwner("acme", east)
	c.Run(10 * time.Second)
	c.cut()
	c.must(east, put("acme", "f", scrambled("f"), ""))
	c.pushOutOfTheRaftLog()
	c.checkpoint()
	c.kill(east)
	c.spoilState(c.nodes[east])
	for _, n := range c.nodes[east] {
		c.spoilText(n, "the last page")
	}
	c.start(east)
	c.heal()
	c.Run(2 * time.Minute)
	c.converge()
	c.wantInForceOrFiled(west, "acme", "f")
}
