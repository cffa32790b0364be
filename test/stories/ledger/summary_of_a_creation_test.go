package ledger

import (
	"testing"

	. "tidewell.dev/homeport/test/stories"
)

// With no takeover, the shard has never stored who may create its tenants.
func TestASummaryTriesALostCreationInAShardThatWasNeverTakenOver(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Attend()
	disks := c.LoseInBothRegions(func() { c.Must(East, Creation("shop", East)) })
	c.HandOver(0, disks[0])
	Equal(c, "East's summary", summary(c, East, "shop"), "shop 1=1+0")
	Equal(c, "West's summary", summary(c, West, "shop"), "shop 1=1+0")
	c.Done(West, c.Begin(West, ReplayClean("shop")), 1)
}
