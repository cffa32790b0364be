package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// bumpsIn returns what a message between the directories says of epoch bumps.
func bumpsIn(topic machine.Topic, body []byte) (counted uint64, reserved *leasepb.Reservation) {
	var e leasepb.Envelope
	if topic != machine.TopicGrant || e.UnmarshalVT(body) != nil {
		return 0, nil
	}
	record, answer := e.GetAsk().GetLeaseRecord(), e.GetRegionAnswer()
	return max(record.GetFailoverTerm().GetEpochBumps(), answer.GetFailoverTerm().GetEpochBumps()), record.GetReservation().Max(answer.GetReservation())
}

// East writes under an epoch bump that West has agreed, but has not heard to be in use. East then loses its disks,
// and its shards ask for a re-seed before its directory has proposed the next bump.
func TestAReseedPassesAnEpochBumpThatOnlyTheLostDisksHadUsed(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.dropFrom(east, func(topic machine.Topic, body []byte) bool {
		counted, _ := bumpsIn(topic, body)
		return counted > 0 || carriesEntries(topic, body)
	})
	c.restartWith(east, c.disks(east))
	lost := c.epochOfAWrite(east, "acme")
	equal(c, "the count of East's epoch bumps", lost/epochsPerBump, 1)

	c.restartWith(east, nil)
	c.dropFrom(east, func(topic machine.Topic, body []byte) bool {
		_, reserved := bumpsIn(topic, body)
		return reserved.GetProposed() > 1
	})
	for end := c.Now() + 30*time.Second; c.Now() < end; c.Run(200 * time.Millisecond) {
		if commit := c.do(west, put("acme", "a", "1", "")).GetCommit(); commit != nil && commit.Epoch <= lost {
			t.Fatalf("acme was written under epoch %d, and then under %d", lost, commit.Epoch)
		}
	}
	c.heal()
	c.converge()
	c.demandHigherEpochs(west, map[string]uint64{"acme": lost})
}

// A shard of East's asks for an epoch bump, and West agrees it. Before East hears so, the shard loses its disks and the
// directory's processes restart in turn. Nothing in East wants that bump any more, so nobody would count it.
func TestAReseedDoesNotWaitForAnEpochBumpThatWasGivenUp(t *testing.T) {
	c := newClusterOf(t, 6, twoSites)
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	var agreed bool
	c.dropFrom(west, func(topic machine.Topic, body []byte) bool {
		_, reserved := bumpsIn(topic, body)
		agreed = agreed || reserved.GetAgreed() > 0
		return agreed
	})
	c.copyDisksOf(east, machines)()
	c.eventually("West has agreed the bump", func() bool { return agreed })
	for _, n := range machines {
		n.kill()
	}
	for _, n := range c.nodes[east] {
		if !n.machine.Dead() {
			n.crash()
			c.startNode(east, n, n.disk)
			c.Run(3 * time.Second)
		}
	}
	for _, n := range machines {
		c.startNode(east, n, memfs.NewCrashable())
	}
	c.heal()
	c.converge()
	c.epochOfAWrite(west, tenant)
}
