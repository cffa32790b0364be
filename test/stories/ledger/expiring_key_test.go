package ledger

import (
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

// East is down for some minutes, so its generations of keys end later than West's.
func TestBothRegionsEndAKeyConflictTogether(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Strand("acme", Put("acme", "a", "1", "misused"))
	c.Insist(West, Put("acme", "b", "2", "misused"), "")
	c.Run(7 * time.Minute)
	c.BringBack(East)
	Equal(c, "the ledger", c.Outline(), "open key")
	c.Run(50 * time.Minute)
	for range 25 {
		c.Run(2 * time.Minute)
		if c.Outline() == "open" { // It demands that both regions say the same.
			return
		}
	}
	t.Error("the key never expired")
}
