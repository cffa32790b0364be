package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	. "tidewell.dev/homeport/test/stories"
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
	c := TwoSitesWithATenantEach(t)
	c.DropFrom(East, func(topic machine.Topic, body []byte) bool {
		counted, _ := bumpsIn(topic, body)
		return counted > 0 || CarriesEntries(topic, body)
	})
	c.RestartWith(East, c.Disks(East))
	lost := c.EpochOfAWrite(East, "acme")
	Equal(c, "the count of East's epoch bumps", lost/EpochsPerBump, 1)

	c.RestartWith(East, nil)
	c.DropFrom(East, func(topic machine.Topic, body []byte) bool {
		_, reserved := bumpsIn(topic, body)
		return reserved.GetProposed() > 1
	})
	for end := c.Now() + 30*time.Second; c.Now() < end; c.Run(200 * time.Millisecond) {
		if commit := c.Do(West, Put("acme", "a", "1", "")).GetCommit(); commit != nil && commit.Epoch <= lost {
			t.Fatalf("acme was written under epoch %d, and then under %d", lost, commit.Epoch)
		}
	}
	c.Heal()
	c.Converge()
	c.DemandHigherEpochs(West, map[string]uint64{"acme": lost})
}

// A shard of East's asks for an epoch bump, and West agrees it. Before East hears so, the shard loses its disks and the
// directory's processes restart in turn. Nothing in East wants that bump any more, so nobody would count it.
func TestAReseedDoesNotWaitForAnEpochBumpThatWasGivenUp(t *testing.T) {
	c := NewClusterOf(t, 6, TwoSites)
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	var agreed bool
	c.DropFrom(West, func(topic machine.Topic, body []byte) bool {
		_, reserved := bumpsIn(topic, body)
		agreed = agreed || reserved.GetAgreed() > 0
		return agreed
	})
	c.CopyDisksOf(East, machines)()
	c.Eventually("West has agreed the bump", func() bool { return agreed })
	for _, n := range machines {
		n.Kill()
	}
	for _, n := range c.Nodes[East] {
		if !n.Machine.Dead() {
			n.Crash()
			c.StartNode(East, n, n.Disk)
			c.Run(3 * time.Second)
		}
	}
	for _, n := range machines {
		c.StartNode(East, n, memfs.NewCrashable())
	}
	c.Heal()
	c.Converge()
	c.EpochOfAWrite(West, tenant)
}
