package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
	. "tidewell.dev/homeport/test/stories"
)

// The machine that stays up tells the new directory that the region was never down. That says nothing of the epoch
// bumps which the other two may have forgotten (bug 394).
func TestAnUnconfirmedTakeoverTakesItsDateThoughAMachineStayedUp(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	c.Kill(East)
	c.ReplaceDisks(West, c.Nodes[West][1:])
	c.Run(10 * time.Second)

	date := c.Today().UnixMilli()
	c.Recover()
	epoch, least := c.EpochOfAWrite(West, "acme"), generation.Epochs(generation.OfDate(date))
	if epoch < least {
		t.Fatalf("acme is written under epoch %d, though the date gives %d", epoch, least)
	}
}
