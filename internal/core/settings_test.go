package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// restartSetting restarts the nodes one at a time, with changed settings.
func (c *cluster) restartSetting(region pb.Region, nodes []*node, change func(*core.Config)) {
	usual := c.config
	change(&c.config)
	for _, n := range nodes {
		n.crash()
		c.Run(2 * time.Second)
		c.startNode(region, n, n.disk)
		c.Run(10 * time.Second)
	}
	c.config = usual
}

// leadWithOddNode gives one node other settings, and restarts the rest until it leads the directory.
func (c *cluster) leadWithOddNode(region pb.Region, change func(*core.Config)) {
	odd := c.nodes[region][0]
	c.restartSetting(region, []*node{odd}, change)
	for range 10 {
		leader := c.leader(region, replica.DirectoryGroup)
		if leader == odd {
			equal(c, "that the node is named in an alarm", c.hasAlarm(region, "the settings of "+odd.name+" are refused"), true)
			return
		}
		c.restartSetting(region, []*node{leader}, func(*core.Config) {})
	}
	c.Fatal("the node never leads")
}

func (c *cluster) demandBothWriteThroughACut() {
	c.Helper()
	c.sever()
	c.Run(time.Minute)
	c.must(east, put("acme", "a", "1", ""))
	c.must(west, put("bolt", "a", "1", ""))
	c.heal()
	c.converge()
	equal(c, "the number of takeovers", len(c.takeovers(east)), 0)
}

func TestALeaderThatLacksTheWitnessSettingActsAsItsRegionAgreed(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.create("bolt", west)
	c.leadWithOddNode(east, twoSites)
	c.demandBothWriteThroughACut()

	c.Blocked = func(from, to machine.Peer) bool { return (from.Site == machine.East) != (to.Site == machine.East) }
	c.awaitOwner("acme", west)
	c.expect(pb.Code_CODE_FENCED, east, put("acme", "a", "2", ""))
}

func TestManualFailoverEndsOnlyOnceEveryNodeIsWithoutIt(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	automatic := func(config *core.Config) { config.ManualFailover = false }
	c.leadWithOddNode(west, automatic)
	c.stall(east)
	c.Run(time.Minute)
	equal(c, "the number of takeovers", len(c.takeovers(west)), 0)

	c.restartSetting(west, c.nodes[west][1:], automatic)
	equal(c, "that settings are refused", c.hasAlarm(west, "the settings of"), false)
	c.kill(east)
	c.awaitOwner("acme", west)
}

// The witness keeps running, and remembers both regions.
func TestTheWitnessIsRemovedAndAddedByRollingRestartsWithOneWriterThroughout(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.create("bolt", west)
	for _, step := range []struct {
		first            pb.Region
		address, witness string
	}{{east, "", "none"}, {west, c.config.Witness, "up"}} {
		change := func(config *core.Config) { config.Witness = step.address }
		c.restartSetting(step.first, c.nodes[step.first], change)
		c.sever()
		c.Run(time.Minute)
		for region, tenant := range map[pb.Region]string{east: "acme", west: "bolt"} {
			equal(c, "that the regions are said to differ", c.hasAlarm(region, "whether there is a witness"), true)
			c.expect(pb.Code_CODE_FENCED, region, put(tenant, "a", "1", ""))
		}
		c.heal()
		c.restartSetting(step.first.Other(), c.nodes[step.first.Other()], change)
		equal(c, "the witness", c.status(east).Witness, step.witness)
		c.demandBothWriteThroughACut()
	}
	c.kill(east)
	c.awaitOwner("acme", west)
}
