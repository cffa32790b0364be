package lease_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// These are the faults that must stop nobody and depose nobody.

// scenario runs a story on a few seeds, each time from a cluster in which both regions write.
func scenario(t *testing.T, config lease.Config, story func(*cluster)) {
	t.Parallel()
	for seed := range uint64(*storySeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { story(startCluster(t, seed, config)) })
	}
}

// loseLeaders kills and restarts each region's directory leader in turn, twice.
func (c *cluster) loseLeaders() {
	for _, r := range []pb.Region{pb.East, pb.West, pb.East, pb.West} {
		c.within(5*time.Second, "the directory has a leader", func() bool { return c.leader(r) != nil })
		leader := c.leader(r)
		c.kill(leader)
		c.throughout(c.world.Between(0, 8*time.Second), "both regions write without "+leader.name, c.undisturbed)
		c.start(leader)
		c.within(4*time.Second, leader.name+" writes again", c.undisturbed)
		c.throughout(5*time.Second, "both regions write", c.undisturbed)
	}
}

func TestLostMachinesDuringACut(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.cut()
		c.throughout(20*time.Second, "both regions write", c.undisturbed)
		c.loseLeaders()
	})
}

func TestLostMachinesWithTheWitnessDead(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.witnessMachine.Kill()
		c.throughout(20*time.Second, "both regions write", c.undisturbed)
		c.loseLeaders()
	})
}

func TestLostMachinesDuringACutBetweenTwoSites(t *testing.T) {
	scenario(t, twoSites, func(c *cluster) {
		c.cut()
		c.throughout(20*time.Second, "both regions write", c.undisturbed)
		c.loseLeaders()
	})
}

func TestTheWitnessRestartsDuringACut(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.cut()
		c.wait(10 * time.Second)
		c.startWitness()
		c.throughout(20*time.Second, "both regions write", c.undisturbed)
		if !c.witness.Ready() {
			c.fail("the witness is not ready")
		}
	})
}

func TestEveryNodeSeesACutWithinTwoSeconds(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		linked := func(up bool) func() bool {
			test := func(s *lease.Service) bool { return s.Standing().LinkUp == up }
			return func() bool { return c.every(pb.East, test)() && c.every(pb.West, test)() }
		}
		c.kill(c.leader(pb.East))
		c.throughout(c.world.Between(3*time.Second, 4*time.Second), "the link is up", linked(true))
		c.cut()
		c.throughout(1200*time.Millisecond, "the link counts as up", linked(true))
		c.within(800*time.Millisecond, "the link counts as down", linked(false))
		c.heal()
		c.within(500*time.Millisecond, "the link is up again", linked(true))
	})
}

func TestNoVoteIsRequestedAgainstARegionThatHasNeverRun(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, withWitness)
	c.start(c.region(pb.East)...)
	c.startWitness()
	c.throughout(time.Minute, "east waits", c.every(pb.East, fenced))
	c.start(c.region(pb.West)...)
	began := c.world.Now()
	c.initialize()
	c.within(10*time.Second-(c.world.Now()-began), "both regions write", c.undisturbed)
}

func TestARegionThatRestartsQuicklyIsNotTakenOver(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.kill(c.region(pb.East)...)
		c.wait(3 * time.Second)
		c.start(c.region(pb.East)...)
		c.within(5*time.Second, "both regions write", c.undisturbed)
		c.throughout(10*time.Second, "both regions write", c.undisturbed)
	})
}

func TestRegionsThatBothRestartedWaitForARecovery(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.kill(c.nodes...)
		c.wait(20 * time.Second)
		c.start(c.region(pb.East)...)
		c.throughout(20*time.Second, "east waits", c.every(pb.East, fenced))
		c.start(c.region(pb.West)...)
		bothWait := func() bool { return c.every(pb.East, fenced)() && c.every(pb.West, fenced)() }
		c.throughout(30*time.Second, "both wait", bothWait)
		c.answerWaits()
		c.within(10*time.Second, "both regions write", c.undisturbed)
	})
}

func TestAWitnessThatWasAwayHearsBothBeforeItVotes(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.isolate(pb.East)
		c.isolate(pb.West)
		c.wait(20 * time.Second)
		c.heal()
		c.cut()
		c.sever(machine.East, machine.Witness)
		c.wait(time.Second)
		c.heal()
		c.within(2*time.Second, "both regions write", c.undisturbed)
		c.throughout(10*time.Second, "both regions write", c.undisturbed)
	})
}
