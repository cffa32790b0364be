package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// In these stories no operator helps, and the other region stays out of reach.

// newSurvivor returns a cluster in which West has taken over from a dead East.
func newSurvivor(t *testing.T, nodes int) *cluster {
	c := newClusterOf(t, nodes)
	c.create("acme", east)
	c.kill(east)
	c.epochOfAWrite(west, "acme")
	return c
}

func (c *cluster) crash(region pb.Region) {
	for _, n := range c.nodes[region] {
		n.crash()
	}
}

func TestTheSurvivorGoesOnAfterTwoOfItsMachinesStall(t *testing.T) {
	c := newSurvivor(t, 12)
	directory := c.nodes[west][:2]
	for _, n := range directory {
		n.machine.Pause()
	}
	c.Run(6 * time.Second)
	for _, n := range directory {
		n.machine.Resume()
	}
	c.epochOfAWrite(west, "acme")
}

func TestTheSurvivorGoesOnAfterTwoOfItsProcessesRestart(t *testing.T) {
	c := newSurvivor(t, 12)
	directory := c.nodes[west][:2]
	for _, n := range directory {
		n.crash()
		c.Run(10 * time.Second)
	}
	for _, n := range directory {
		c.startNode(west, n, n.disk)
	}
	c.epochOfAWrite(west, "acme")
}

// The two disks may be old, and the third machine may have missed what only they had.
func TestTheSurvivorGoesOnWithAVouchAfterTwoOfItsMachinesReboot(t *testing.T) {
	c := newSurvivor(t, 12)
	directory := c.nodes[west][:2]
	for _, n := range directory {
		n.kill()
		c.Run(10 * time.Second)
	}
	for _, n := range directory {
		c.startNode(west, n, n.disk)
	}
	c.Run(20 * time.Second)
	equal(c, "that West takes a write", c.do(west, put("acme", "a", "1", "")).GetError() == nil, false)
	equal(c, "that the status names the way out", c.hasAlarm(west, "Or run `homeport recover`"), true)
	c.must(west, vouch("region"))
	c.epochOfAWrite(west, "acme")
}

func TestTheSurvivorGoesOnAfterItsProcessesRestart(t *testing.T) {
	c := newSurvivor(t, 3)
	c.crash(west)
	c.Run(20 * time.Second)
	c.start(west)
	equal(c, "the epoch", c.epochOfAWrite(west, "acme"), 2)
}

func TestARegionThatStallsAsTheOtherDiesTakesOver(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.kill(east)
	c.stall(west)
	equal(c, "the epoch", c.epochOfAWrite(west, "acme"), 2)
}

func TestARegionWhoseProcessesRestartInACutServes(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.cut()
	token := c.must(east, put("acme", "b", "1", "")).GetCommit().Token
	c.crash(east)
	c.Run(time.Second)
	c.start(east)
	equal(c, "the epoch", c.epochOfAWrite(east, "acme"), 1)
	c.must(east, get("acme", "b", token))
}

// Proved disks hold all that they ever did, but the other region may have gone on for hours.
func TestARegionThatRestartsOnProvedDisksListensBeforeItServes(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.must(east, put("acme", "a", "0", ""))
	c.crash(east)
	c.epochOfAWrite(west, "acme")
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site != to.Site {
			return 200 * time.Millisecond
		}
		return usual(from, to)
	}
	c.start(east)
	for end := c.Now() + 5*time.Second; c.Now() < end; c.Run(10 * time.Millisecond) {
		if value := c.do(east, get("acme", "a", "")).GetGet().GetValue(); string(value) == "0" {
			c.Fatal("East served a record from before the takeover")
		}
	}
}

func TestAStaleRegionThatRestartsOutOfEveryonesReachServesNothing(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.must(east, put("acme", "a", "0", ""))
	c.crash(east)
	c.epochOfAWrite(west, "acme")
	c.isolate(east)
	c.start(east)
	c.Run(20 * time.Second)
	c.expect(pb.Code_CODE_FENCED, east, put("acme", "a", "2", ""))
	c.expect(pb.Code_CODE_FENCED, east, get("acme", "a", ""))
}

func TestAProvedRestartDoesNotEndTheWaitOfAnUnprovedOne(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	c.cut()
	c.restartWith(east, c.disks(east))
	c.Run(10 * time.Second)
	c.crash(east)
	c.start(east)
	c.Run(10 * time.Second)
	c.expect(pb.Code_CODE_FENCED, east, get("acme", "a", ""))
}

func TestARegionThatLosesPowerInACutServesNothing(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.cut()
	c.kill(east)
	c.Run(30 * time.Second)
	c.start(east)
	c.Run(time.Minute)
	c.expect(pb.Code_CODE_FENCED, east, get("acme", "a", ""))
	equal(c, "the epoch in West", c.epochOfAWrite(west, "acme"), 2)
}

// The witness still holds West's vote, which says nothing of what West has written since its disks were copied.
func TestASurvivorOnOldDisksServesNothingHoweverBrieflyItWasAway(t *testing.T) {
	for name, machines := range map[string]int{"the whole region": 0, "the machines outside the directory": 3} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOf(t, 6)
			tenants := []string{"acme", "bolt", "cogs", "dyes"}
			for _, tenant := range tenants {
				c.create(tenant, east)
			}
			c.kill(east)
			for _, tenant := range tenants {
				c.epochOfAWrite(west, tenant)
			}
			old := c.disks(west)
			for _, tenant := range tenants {
				c.must(west, put(tenant, "a", "2", ""))
			}
			for _, n := range c.nodes[west][machines:] {
				n.kill()
			}
			for i, n := range c.nodes[west][machines:] {
				c.startNode(west, n, old[machines+i])
			}
			c.Run(20 * time.Second)
			for _, tenant := range tenants {
				if string(c.do(west, get(tenant, "a", "")).GetGet().GetValue()) == "1" {
					c.Fatalf("West served a record of %s that it had overwritten", tenant)
				}
			}
		})
	}
}

func TestASurvivorThatLosesPowerForLongWaitsForAVouch(t *testing.T) {
	c := newSurvivor(t, 3)
	c.kill(west)
	c.Run(20 * time.Second)
	c.start(west)
	c.Run(time.Minute)
	c.expect(pb.Code_CODE_FENCED, west, get("acme", "a", ""))
	c.must(west, vouch("region"))
	c.epochOfAWrite(west, "acme")
}

// One machine at a time leaves no doubt, however it comes back.
func TestMachinesThatRebootInTurnNeedNobodysWord(t *testing.T) {
	t.Parallel()
	for name, loseWest := range map[string]func(*cluster){"cut": (*cluster).cut, "dead": func(c *cluster) { c.kill(west) }} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			loseWest(c)
			c.Run(10 * time.Second)
			for _, n := range c.nodes[east] {
				c.restartNode(east, n)
				c.Run(4 * time.Second)
				c.epochOfAWrite(east, "acme")
				c.replaceDisks(east, []*node{n})
				c.Run(4 * time.Second)
				c.epochOfAWrite(east, "acme")
			}
		})
	}
}
