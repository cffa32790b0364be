package core_test

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A tenant is imported from a cluster that had five epoch bumps, and that creation is stranded. The survivor creates the name
// again, and the tenant is then raised past the import. This cluster's own first bump must still raise it.
func TestARaisePastAnImportIsNotTakenForEpochBumps(t *testing.T) {
	t.Parallel()
	for _, raiser := range []pb.Region{west, east} {
		t.Run("by "+raiser.Name(), func(t *testing.T) {
			c := newCluster(t, manualFailover)
			c.cut()
			tenant := "a"
			for ; ; tenant += "a" {
				imported := creation(tenant, east)
				imported.GetCreateTenant().AfterEpoch = 5 * epochsPerBump
				if c.do(east, imported).GetError() == nil {
					break
				}
			}
			imported := c.epochOfAWrite(east, tenant)
			c.crash(east)
			c.must(west, confirmDown(east))
			c.Run(10 * time.Second)
			c.must(west, creation(tenant, east))
			c.heal()
			if raiser == east { // West dies before it has filed the import, so East's takeover passes that.
				c.dropFrom(east, carriesEntries)
				c.start(east)
				c.Run(10 * time.Second)
				c.crash(west)
				c.must(east, confirmDown(west))
				c.epochOfAWrite(east, tenant)
				c.heal()
			}
			c.start(raiser.Other())
			c.converge()
			equal(c, "that it has passed the import", c.epochOfAWrite(raiser, tenant) > imported, true)

			c.converge()
			c.cut()
			old := c.disks(raiser)
			first := c.must(raiser, put(tenant, "a", "1", "")).GetCommit()
			c.restartWith(raiser, old)
			c.heal()
			c.converge()
			equal(c, "the epoch after a bump", c.epochOfAWrite(raiser, tenant), first.Epoch+epochsPerBump)
		})
	}
}
