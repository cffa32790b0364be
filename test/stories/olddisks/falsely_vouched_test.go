package olddisks

import (
	"slices"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// East comes back on disks from before a write that both regions had. It is vouched for, falsely, and takes over while West is down.
func TestFalselyVouchedDisksGiveWayToAWriteThatBothRegionsHad(t *testing.T) {
	t.Parallel()
	for _, tenant := range []string{"acme", "bolt"} { // East's and West's
		for _, disks := range []string{"old", "empty"} {
			t.Run(tenant+" on "+disks+" disks", func(t *testing.T) {
				c := NewCluster(t, TwoSites)
				c.Attend()
				old := c.Disks(East) // They have the cluster, but no tenant.
				c.Create("acme", East)
				c.Create("bolt", West)
				c.Converge()
				if disks == "old" {
					old = c.Disks(East)
				}
				write := Put(tenant, "both", "1", "")
				write.GetCommit().Both = true
				both := c.Must(c.Tenant(East, tenant).Owner, write).GetCommit()
				c.Kill(West)
				c.RestartWith(East, old)
				c.Eventually("the vouch is taken", func() bool { return c.Do(East, Vouch("region")).GetDone() != nil })
				c.Must(East, ConfirmDown(West))
				c.Run(10 * time.Second)
				if disks == "empty" {
					c.Must(East, Creation(tenant, East))
				}
				meanwhile := c.EpochOfAWrite(East, tenant)

				c.StartRegion(West)
				c.Converge()
				c.Must(East, Get(tenant, "both", both.Token))
				filed := func(item *pb.StrandedWrite) bool { return item.Epoch == meanwhile && len(item.Ops) > 0 }
				Equal(c, "that East's write is in the ledger", slices.ContainsFunc(c.Ledger(East), filed), true)
				Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, tenant) > meanwhile, true)
			})
		}
	}
}

// The same word is true, and West has a write for both regions that never crossed. East's writes must stay in force.
func TestTrulyVouchedDisksDoNotGiveWay(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.Converge()
	c.Sever()
	write := Put("bolt", "both", "1", "")
	write.GetCommit().Both = true
	Equal(c, "that the write is acknowledged", c.Do(West, write).GetCommit() != nil, false)
	c.Kill(West)
	c.RestartWith(East, c.Disks(East))
	c.Eventually("the vouch is taken", func() bool { return c.Do(East, Vouch("region")).GetDone() != nil })
	c.Must(East, ConfirmDown(West))
	c.EpochOfAWrite(East, "bolt")
	kept := c.Must(East, Put("bolt", "kept", "1", "")).GetCommit()
	c.Heal()
	c.StartRegion(West)
	c.Converge()
	c.Must(West, Get("bolt", "kept", kept.Token))
}
