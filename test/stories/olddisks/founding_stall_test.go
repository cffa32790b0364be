package olddisks

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// The stall costs both directories their leaders, at some point between `homeport init` and their first leases.
func TestAStallJustAfterTheFoundingNeedsNoOperator(t *testing.T) {
	for after := time.Duration(0); after < 700*time.Millisecond; after += 50 * time.Millisecond {
		t.Run(fmt.Sprint("two sites, ", after), func(t *testing.T) { stallAfterFounding(t, TwoSites, after) })
		t.Run(fmt.Sprint("a witness, ", after), func(t *testing.T) { stallAfterFounding(t, WithWitness, after) })
	}
}

func stallAfterFounding(t *testing.T, sites func(*core.Config), after time.Duration) {
	c := NewCluster(t, sites)
	c.Kill(West)
	c.Config.NameIsNew = true
	c.RestartWith(East, nil)
	c.RestartWith(West, nil)
	for c.Do(East, InitRequest()).GetError() != nil {
		c.Run(50 * time.Millisecond)
	}
	c.Run(after)
	c.Blocked = func(from, to machine.Peer) bool { return from != to }
	c.Run(time.Second)
	c.Heal()
	c.Run(30 * time.Second)
	Equal(c, "East's state", c.Status(East).State, "serving")
	Equal(c, "West's state", c.Status(West).State, "serving")
}
