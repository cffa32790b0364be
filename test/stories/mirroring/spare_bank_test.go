package mirroring

import (
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

// East has been re-seeded, so its keys are in the second bank. All three replicas then lose the state that says so, and the page of the index
// that has the tenants. The entries of the unsent writes are intact.
func TestAShardThatHasLostItsStateAndItsTenantsHandsOverTheBankInUse(t *testing.T) {
	c := Stocked(t)
	c.PutOrders(1, "1")
	c.Must(East, Put("acme", "zz", `"the last page"`, ""))
	c.Converge()
	c.RestartWith(East, nil)
	c.AwaitOwner("acme", West)
	c.Converge()
	c.Must(West, Failback(East))
	c.AwaitOwner("acme", East)
	c.Run(10 * time.Second)
	c.Cut()
	c.Must(East, Put("acme", "f", Scrambled("f"), ""))
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	c.Kill(East)
	c.SpoilState(c.Nodes[East])
	for _, n := range c.Nodes[East] {
		c.SpoilText(n, "the last page")
	}
	c.StartRegion(East)
	c.Heal()
	c.Run(2 * time.Minute)
	c.Converge()
	c.WantInForceOrFiled(West, "acme", "f")
}
