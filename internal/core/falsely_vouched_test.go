package core_test

import (
	"slices"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// takeOverWithTheDisksThatAreLeft gives the true words for a region that is back on old disks while the other is down. It does not give way later.
func (c *cluster) takeOverWithTheDisksThatAreLeft(survivor pb.Region) {
	c.Helper()
	c.Run(10 * time.Second)
	c.must(survivor, vouch("disks"))
	c.must(survivor, c.dated(confirmDown(survivor.Other())))
	c.eventually("the shards ask for their word", func() bool { return c.hasAlarm(survivor, "some shards do not take over") })
	c.must(survivor, vouch("disks"))
}

// East comes back on disks from before a write that both regions had. It is vouched for, falsely, and takes over while West is down.
func TestFalselyVouchedDisksGiveWayToAWriteThatBothRegionsHad(t *testing.T) {
	t.Parallel()
	for _, tenant := range []string{"acme", "bolt"} { // East's and West's
		for _, disks := range []string{"old", "empty"} {
			t.Run(tenant+" on "+disks+" disks", func(t *testing.T) {
				c := twoSitesWithATenantEach(t)
				c.converge()
				old := c.disks(east)
				if disks == "empty" {
					old = nil
				}
				write := put(tenant, "both", "1", "")
				write.GetCommit().Both = true
				both := c.must(c.tenant(east, tenant).Owner, write).GetCommit()
				c.kill(west)
				c.restartWith(east, old)
				c.eventually("the vouch is taken", func() bool { return c.do(east, vouch("region")).GetDone() != nil })
				c.must(east, confirmDown(west))
				c.Run(10 * time.Second)
				if disks == "empty" {
					c.must(east, creation(tenant, east))
				}
				meanwhile := c.epochOfAWrite(east, tenant)

				c.start(west)
				c.converge()
				c.must(east, get(tenant, "both", both.Token))
				filed := func(item *pb.StrandedWrite) bool { return item.Epoch == meanwhile && len(item.Ops) > 0 }
				equal(c, "that East's write is in the ledger", slices.ContainsFunc(c.ledger(east), filed), true)
				equal(c, "that the epoch has risen", c.epochOfAWrite(east, tenant) > meanwhile, true)
			})
		}
	}
}

// The same word is true, and West has a write for both regions that never crossed. East's writes must stay in force.
func TestTrulyVouchedDisksDoNotGiveWay(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.converge()
	c.sever()
	write := put("bolt", "both", "1", "")
	write.GetCommit().Both = true
	equal(c, "that the write is acknowledged", c.do(west, write).GetCommit() != nil, false)
	c.kill(west)
	c.restartWith(east, c.disks(east))
	c.eventually("the vouch is taken", func() bool { return c.do(east, vouch("region")).GetDone() != nil })
	c.must(east, confirmDown(west))
	c.epochOfAWrite(east, "bolt")
	kept := c.must(east, put("bolt", "kept", "1", "")).GetCommit()
	c.heal()
	c.start(west)
	c.converge()
	c.must(west, get("bolt", "kept", kept.Token))
}
