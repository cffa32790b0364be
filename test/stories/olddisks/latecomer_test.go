package olddisks

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func startOnTheirDisks(c *Cluster, nodes ...*Node) {
	for _, n := range nodes {
		c.StartNode(n.Peer.Site.Region(), n, n.Disk)
	}
}

// An upgrade stops the witness first, and starts it last.
func TestAProcessThatStartsLateBeginsNoHistory(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*core.Config){"two sites": TwoSites, "no witness yet": WithWitness} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterWithATenantEach(t, configure)
			histories := c.Status(East).History + c.Status(West).History
			if c.Witness != nil {
				c.Witness.Kill()
			}
			c.Crash(East)
			c.Crash(West)
			startOnTheirDisks(c, c.Nodes[East][1:]...)
			startOnTheirDisks(c, c.Nodes[West][1:]...)
			c.Run(10 * time.Second)
			startOnTheirDisks(c, c.Nodes[East][0], c.Nodes[West][0])
			if c.Witness != nil {
				c.RebootWitnessOnItsDisk()
			}
			c.DemandEveryTenantWritable()
			Equal(c, "the directories' histories", c.Status(East).History+c.Status(West).History, histories)
		})
	}
}

func TestRecoverEndsTheWaitForAProcessThatNeverStarts(t *testing.T) {
	c := NewClusterWithATenantEach(t, TwoSites)
	c.Nodes[East][2].Kill()
	c.Crash(East)
	c.Run(6 * time.Second) // long enough for a successor
	startOnTheirDisks(c, c.Nodes[East][:2]...)
	c.Run(10 * time.Second)
	Equal(c, "that East says why it waits", c.WaitsFor(East, pb.WaitVotersMissing), true)
	_, err := c.RunRecover(0)
	Equal(c, "the command's error", err, nil)
	c.DemandEveryTenantWritable()
}

func TestABriefRestartDoesNotWaitForAProcessThatNeverStarts(t *testing.T) {
	c := NewClusterWithATenantEach(t, TwoSites)
	c.Nodes[East][2].Kill()
	c.Crash(East)
	startOnTheirDisks(c, c.Nodes[East][:2]...)
	Equal(c, "the epoch", c.EpochOfAWrite(East, "acme"), 1)
	c.DemandEveryTenantWritable()
	Equal(c, "the possible losses", len(c.Losses(East)), 0)
}

func TestARegionThatWasTakenOverDoesNotWaitForItsLastProcess(t *testing.T) {
	c := NewClusterWithATenantEach(t, TwoSites)
	c.Crash(East)
	c.Recover()
	startOnTheirDisks(c, c.Nodes[East][1:]...)
	c.DemandEveryTenantWritable()
}

func TestOneRebootDuringARestartOfProcessesListsNoLoss(t *testing.T) {
	t.Parallel()
	for rebooted := range 3 {
		t.Run(fmt.Sprint(rebooted), func(t *testing.T) {
			c := NewClusterWithATenantEach(t)
			c.Nodes[East][rebooted].Kill()
			c.StopFor(2*time.Second, c.Crash, East)
			c.Witness.Pause() // It is further away than the other replicas.
			c.Run(300 * time.Millisecond)
			c.Witness.Resume()
			c.DemandEveryTenantWritable()
			Equal(c, "the possible losses", len(c.Losses(East)), 0)
		})
	}
}

func TestOneRebootInAWholeRestartWaitsAWhileForTheWitness(t *testing.T) {
	t.Parallel()
	restart := func(t *testing.T) *Cluster {
		c := NewClusterWithATenantEach(t)
		c.RebootWitnessOnItsDisk()
		c.AwaitWitness()
		c.Witness.Kill()
		c.Nodes[East][0].Kill()
		c.StopFor(7*time.Second, c.Crash, East, West)
		c.Run(10 * time.Second)
		return c
	}
	t.Run("it starts", func(t *testing.T) {
		c := restart(t)
		c.RebootWitnessOnItsDisk()
		c.DemandEveryTenantWritable()
		Equal(c, "that a loss is listed for what the witness missed", len(c.Losses(East)) > 0, true)
	})
	t.Run("it stays down", func(t *testing.T) {
		c := restart(t)
		c.Recover()
		c.DemandEveryTenantWritable()
	})
}

func TestBetweenTwoSitesOneRebootDuringARestartNeedsNobody(t *testing.T) {
	c := NewClusterWithATenantEach(t, TwoSites)
	c.Nodes[East][0].Kill()
	c.StopFor(0, c.Crash, East)
	c.DemandEveryTenantWritable()
	Equal(c, "the possible losses", len(c.Losses(East)), 0)
}

// The node has heard nobody for longer than vouch-after, and then hears one voter a moment before the other.
func TestANodeThatRestartsCutOffGivesNoVoterUpAsItReturns(t *testing.T) {
	c := NewClusterWithATenantEach(t, TwoSites, StandingWord)
	late, restarted := c.Nodes[East][0], c.Nodes[East][2]
	c.Blocked = func(from, _ machine.Peer) bool { return from == restarted.Peer }
	restarted.Crash()
	startOnTheirDisks(c, restarted)
	c.Run(c.Config.VouchAfter + time.Second)
	c.Blocked = func(from, to machine.Peer) bool { return from == restarted.Peer && to == late.Peer }
	c.Run(400 * time.Millisecond)
	c.Heal()
	c.DemandEveryTenantWritable()
	Equal(c, "the possible losses", len(c.Losses(East)), 0)
}
