package olddisks

import (
	"fmt"
	"testing"

	. "tidewell.dev/homeport/test/stories"
)

// A true word says that no takeover was lost, so there is no epoch to pass. The epoch bump needs both regions.
func TestVouchesInACutPutTheEpochBumpOffUntilTheRegionsMeet(t *testing.T) {
	const powerLosses = 19
	c := TwoSitesWithATenantEach(t)
	last := c.Must(East, Put("acme", "first", "1", "")).GetCommit()
	inWest := c.EpochOfAWrite(West, "bolt")
	c.Cut()
	for i := range powerLosses {
		c.LosePowerAndBeVouchedFor()
		next := c.Must(East, Put("acme", fmt.Sprint(i), "1", "")).GetCommit()
		Equal(c, "the epoch in the cut", next.Epoch, last.Epoch)
		Equal(c, "the seq", next.Seq, last.Seq+1)
		last = next
	}
	c.Heal()
	c.Converge()
	c.Eventually("both regions have raised their epochs", func() bool {
		return c.EpochOfAWrite(East, "acme") > last.Epoch && c.EpochOfAWrite(West, "bolt") > inWest
	})
	for i := range powerLosses {
		c.Must(West, Get("acme", fmt.Sprint(i), ""))
	}
	Equal(c, "the count of stranded writes", len(c.Ledger(East)), 0)
}
