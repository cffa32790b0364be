package requests

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// In these stories no operator helps, and the other region stays out of reach.

// newSurvivor returns a cluster in which West has taken over from a dead East.
func newSurvivor(t *testing.T, nodes int) *Cluster {
	c := NewClusterOf(t, nodes)
	c.Create("acme", East)
	c.Kill(East)
	c.EpochOfAWrite(West, "acme")
	return c
}

func TestTheSurvivorGoesOnAfterTwoOfItsMachinesStall(t *testing.T) {
	c := newSurvivor(t, 12)
	directory := c.Nodes[West][:2]
	for _, n := range directory {
		n.Machine.Pause()
	}
	c.Run(6 * time.Second)
	for _, n := range directory {
		n.Machine.Resume()
	}
	c.EpochOfAWrite(West, "acme")
}

func TestTheSurvivorGoesOnAfterTwoOfItsProcessesRestart(t *testing.T) {
	c := newSurvivor(t, 12)
	directory := c.Nodes[West][:2]
	for _, n := range directory {
		n.Crash()
		c.Run(10 * time.Second)
	}
	for _, n := range directory {
		c.StartNode(West, n, n.Disk)
	}
	c.EpochOfAWrite(West, "acme")
}

// The two disks may be old, and the third machine may have missed what only they had.
func TestTheSurvivorGoesOnWithAVouchAfterTwoOfItsMachinesReboot(t *testing.T) {
	c := newSurvivor(t, 12)
	directory := c.Nodes[West][:2]
	for _, n := range directory {
		n.Kill()
		c.Run(10 * time.Second)
	}
	for _, n := range directory {
		c.StartNode(West, n, n.Disk)
	}
	c.Run(20 * time.Second)
	Equal(c, "that West takes a write", c.Do(West, Put("acme", "a", "1", "")).GetError() == nil, false)
	Equal(c, "that the status names the way out", c.HasAlarm(West, "Or run `homeport recover`"), true)
	c.Must(West, Vouch("region"))
	c.EpochOfAWrite(West, "acme")
}

func TestTheSurvivorGoesOnAfterItsProcessesRestart(t *testing.T) {
	c := newSurvivor(t, 3)
	c.Crash(West)
	c.Run(20 * time.Second)
	c.StartRegion(West)
	Equal(c, "the epoch", c.EpochOfAWrite(West, "acme"), 2)
}

func TestARegionThatStallsAsTheOtherDiesTakesOver(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Kill(East)
	c.Stall(West)
	Equal(c, "the epoch", c.EpochOfAWrite(West, "acme"), 2)
}

func TestARegionWhoseProcessesRestartInACutServes(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Cut()
	token := c.Must(East, Put("acme", "b", "1", "")).GetCommit().Token
	c.Crash(East)
	c.Run(time.Second)
	c.StartRegion(East)
	Equal(c, "the epoch", c.EpochOfAWrite(East, "acme"), 1)
	c.Must(East, Get("acme", "b", token))
}

// Proved disks hold all that they ever did, but the other region may have gone on for hours.
func TestARegionThatRestartsOnProvedDisksListensBeforeItServes(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "0", ""))
	c.Crash(East)
	c.EpochOfAWrite(West, "acme")
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site != to.Site {
			return 200 * time.Millisecond
		}
		return usual(from, to)
	}
	c.StartRegion(East)
	for end := c.Now() + 5*time.Second; c.Now() < end; c.Run(10 * time.Millisecond) {
		if value := c.Do(East, Get("acme", "a", "")).GetGet().GetValue(); string(value) == "0" {
			c.Fatal("East served a record from before the takeover")
		}
	}
}

func TestAStaleRegionThatRestartsOutOfEveryonesReachServesNothing(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "0", ""))
	c.Crash(East)
	c.EpochOfAWrite(West, "acme")
	c.Isolate(East)
	c.StartRegion(East)
	c.Run(20 * time.Second)
	c.Expect(pb.Code_CODE_FENCED, East, Put("acme", "a", "2", ""))
	c.Expect(pb.Code_CODE_FENCED, East, Get("acme", "a", ""))
}

func TestAProvedRestartDoesNotEndTheWaitOfAnUnprovedOne(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	c.Cut()
	c.RestartWith(East, c.Disks(East))
	c.Run(10 * time.Second)
	c.Crash(East)
	c.StartRegion(East)
	c.Run(10 * time.Second)
	c.Expect(pb.Code_CODE_FENCED, East, Get("acme", "a", ""))
}

func TestARegionThatLosesPowerInACutServesNothing(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Cut()
	c.Kill(East)
	c.Run(30 * time.Second)
	c.StartRegion(East)
	c.Run(time.Minute)
	c.Expect(pb.Code_CODE_FENCED, East, Get("acme", "a", ""))
	Equal(c, "the epoch in West", c.EpochOfAWrite(West, "acme"), 2)
}

// The witness still holds West's vote, which says nothing of what West has written since its disks were copied.
func TestASurvivorOnOldDisksServesNothingHoweverBrieflyItWasAway(t *testing.T) {
	for name, machines := range map[string]int{"the whole region": 0, "the machines outside the directory": 3} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, 6)
			tenants := []string{"acme", "bolt", "cogs", "dyes"}
			for _, tenant := range tenants {
				c.Create(tenant, East)
			}
			c.Kill(East)
			for _, tenant := range tenants {
				c.EpochOfAWrite(West, tenant)
			}
			old := c.Disks(West)
			for _, tenant := range tenants {
				c.Must(West, Put(tenant, "a", "2", ""))
			}
			for _, n := range c.Nodes[West][machines:] {
				n.Kill()
			}
			for i, n := range c.Nodes[West][machines:] {
				c.StartNode(West, n, old[machines+i])
			}
			c.Run(20 * time.Second)
			for _, tenant := range tenants {
				if string(c.Do(West, Get(tenant, "a", "")).GetGet().GetValue()) == "1" {
					c.Fatalf("West served a record of %s that it had overwritten", tenant)
				}
			}
		})
	}
}

func TestASurvivorThatLosesPowerForLongWaitsForAVouch(t *testing.T) {
	c := newSurvivor(t, 3)
	c.Kill(West)
	c.Run(20 * time.Second)
	c.StartRegion(West)
	c.Run(time.Minute)
	c.Expect(pb.Code_CODE_FENCED, West, Get("acme", "a", ""))
	c.Must(West, Vouch("region"))
	c.EpochOfAWrite(West, "acme")
}

// One machine at a time leaves no doubt, however it comes back.
func TestMachinesThatRebootInTurnNeedNobodysWord(t *testing.T) {
	t.Parallel()
	for name, loseWest := range map[string]func(*Cluster){"cut": (*Cluster).Cut, "dead": func(c *Cluster) { c.Kill(West) }} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			loseWest(c)
			c.Run(10 * time.Second)
			for _, n := range c.Nodes[East] {
				c.RestartNode(East, n)
				c.Run(4 * time.Second)
				c.EpochOfAWrite(East, "acme")
				c.ReplaceDisks(East, []*Node{n})
				c.Run(4 * time.Second)
				c.EpochOfAWrite(East, "acme")
			}
		})
	}
}
