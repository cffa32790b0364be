package takeovers

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A tenant is imported from a cluster that had five epoch bumps, and that creation is stranded. The survivor creates the name
// again, and the tenant is then raised past the import. This cluster's own first bump must still raise it.
func TestARaisePastAnImportIsNotTakenForEpochBumps(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		t.Parallel()
		for _, raiser := range []pb.Region{West, East} {
			t.Run("by "+raiser.Name(), func(t *testing.T) {
				c := NewCluster(t, ManualFailover)
				c.Part()
				tenant := "a"
				for ; ; tenant += "a" {
					imported := Creation(tenant, East)
					imported.GetCreateTenant().AfterEpoch = 5 * EpochsPerBump
					if c.Do(East, imported).GetError() == nil {
						break
					}
				}
				imported := c.EpochOfAWrite(East, tenant)
				c.Crash(East)
				c.OrderTakeoverInWest()
				c.Run(10 * time.Second)
				c.Must(West, Creation(tenant, East))
				c.Heal()
				if raiser == East { // West dies before it has filed the import, so East's takeover passes that.
					c.DropFrom(East, CarriesEntries)
					c.StartRegion(East)
					c.Run(10 * time.Second)
					c.Crash(West)
					c.Must(East, ConfirmDown(West))
					c.EpochOfAWrite(East, tenant)
					c.Heal()
				}
				c.StartRegion(raiser.Other())
				c.Converge()
				Equal(c, "that it has passed the import", c.EpochOfAWrite(raiser, tenant) > imported, true)

				c.Converge()
				c.Cut()
				old := c.Disks(raiser)
				first := c.Must(raiser, Put(tenant, "a", "1", "")).GetCommit()
				c.RestartWith(raiser, old)
				c.Heal()
				c.Converge()
				bump := uint64(generation.Step) // An order has made the first.
				if raiser == West && WayOf(t) == ByACutBeforeTheUpgrade {
					bump = EpochsPerBump
				}
				Equal(c, "the epoch after a bump", c.EpochOfAWrite(raiser, tenant), first.Epoch+bump)
			})
		}
	})
}
