package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

func (c *cluster) startOnTheirDisks(nodes ...*node) {
	for _, n := range nodes {
		c.startNode(n.peer.Site.Region(), n, n.disk)
	}
}

// An upgrade stops the witness first, and starts it last.
func TestAProcessThatStartsLateBeginsNoHistory(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*core.Config){"two sites": twoSites, "no witness yet": withWitness} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithATenantEach(t, configure)
			histories := c.status(east).History + c.status(west).History
			if c.witness != nil {
				c.witness.Kill()
			}
			c.crash(east)
			c.crash(west)
			c.startOnTheirDisks(c.nodes[east][1:]...)
			c.startOnTheirDisks(c.nodes[west][1:]...)
			c.Run(10 * time.Second)
			c.startOnTheirDisks(c.nodes[east][0], c.nodes[west][0])
			if c.witness != nil {
				c.rebootWitnessOnItsDisk()
			}
			c.demandEveryTenantWritable()
			equal(c, "the directories' histories", c.status(east).History+c.status(west).History, histories)
		})
	}
}

func TestRecoverEndsTheWaitForAProcessThatNeverStarts(t *testing.T) {
	c := newClusterWithATenantEach(t, twoSites)
	c.nodes[east][2].kill()
	c.crash(east)
	c.startOnTheirDisks(c.nodes[east][:2]...)
	c.Run(10 * time.Second)
	equal(c, "that East says why it waits", c.waitsFor(east, pb.WaitVotersMissing), true)
	_, err := c.runRecover(0)
	equal(c, "the command's error", err, nil)
	c.demandEveryTenantWritable()
}

func TestARegionThatWasTakenOverDoesNotWaitForItsLastProcess(t *testing.T) {
	c := newClusterWithATenantEach(t, twoSites)
	c.crash(east)
	c.recover()
	c.startOnTheirDisks(c.nodes[east][1:]...)
	c.demandEveryTenantWritable()
}

func TestOneRebootDuringARestartOfProcessesListsNoLoss(t *testing.T) {
	t.Parallel()
	for rebooted := range 3 {
		t.Run(fmt.Sprint(rebooted), func(t *testing.T) {
			c := newClusterWithATenantEach(t)
			c.nodes[east][rebooted].kill()
			c.stopFor(2*time.Second, c.crash, east)
			c.witness.Pause() // It is further away than the other replicas.
			c.Run(300 * time.Millisecond)
			c.witness.Resume()
			c.demandEveryTenantWritable()
			equal(c, "the possible losses", len(c.losses(east)), 0)
		})
	}
}

func TestOneRebootInAWholeRestartWaitsAWhileForTheWitness(t *testing.T) {
	t.Parallel()
	restart := func(t *testing.T) *cluster {
		c := newClusterWithATenantEach(t)
		c.rebootWitnessOnItsDisk()
		c.awaitWitness()
		c.witness.Kill()
		c.nodes[east][0].kill()
		c.stopFor(7*time.Second, c.crash, east, west)
		c.Run(10 * time.Second)
		return c
	}
	t.Run("it starts", func(t *testing.T) {
		c := restart(t)
		c.rebootWitnessOnItsDisk()
		c.demandEveryTenantWritable()
		equal(c, "the possible losses", len(c.losses(east)), 0)
	})
	t.Run("it stays down", func(t *testing.T) {
		c := restart(t)
		c.recover()
		c.demandEveryTenantWritable()
	})
}

func TestBetweenTwoSitesOneRebootDuringARestartNeedsNobody(t *testing.T) {
	knownissue.Expect(t, 244, "never: both regions at rest")
	c := newClusterWithATenantEach(t, twoSites)
	c.nodes[east][0].kill()
	c.stopFor(0, c.crash, east)
	c.demandEveryTenantWritable()
	equal(c, "the possible losses", len(c.losses(east)), 0)
}
