package requests

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// restartSetting restarts the nodes one at a time, with changed settings.
func restartSetting(c *Cluster, region pb.Region, nodes []*Node, change func(*core.Config)) {
	usual := c.Config
	change(&c.Config)
	for _, n := range nodes {
		n.Crash()
		c.Run(2 * time.Second)
		c.StartNode(region, n, n.Disk)
		c.Run(10 * time.Second)
	}
	c.Config = usual
}

// leadWithOddNode gives one node other settings, and restarts the rest until it leads the directory.
func leadWithOddNode(c *Cluster, region pb.Region, change func(*core.Config)) {
	odd := c.Nodes[region][0]
	restartSetting(c, region, []*Node{odd}, change)
	for range 10 {
		leader := c.Leader(region, replica.DirectoryGroup)
		if leader == odd {
			Equal(c, "that the node is named in an alarm", c.HasAlarm(region, "the settings of "+odd.Name+" are refused"), true)
			return
		}
		restartSetting(c, region, []*Node{leader}, func(*core.Config) {})
	}
	c.Fatal("the node never leads")
}

func demandBothWriteThroughACut(c *Cluster) {
	c.Helper()
	c.Sever()
	c.Run(time.Minute)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Must(West, Put("bolt", "a", "1", ""))
	c.Heal()
	c.Converge()
	Equal(c, "the number of takeovers", len(c.Takeovers(East)), 0)
}

func TestALeaderThatLacksTheWitnessSettingActsAsItsRegionAgreed(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Create("bolt", West)
	leadWithOddNode(c, East, TwoSites)
	demandBothWriteThroughACut(c)

	c.Blocked = func(from, to machine.Peer) bool { return (from.Site == machine.East) != (to.Site == machine.East) }
	c.AwaitOwner("acme", West)
	c.Expect(pb.Code_CODE_FENCED, East, Put("acme", "a", "2", ""))
}

func TestManualFailoverEndsOnlyOnceEveryNodeIsWithoutIt(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	automatic := func(config *core.Config) { config.ManualFailover = false }
	leadWithOddNode(c, West, automatic)
	c.Stall(East)
	c.Run(time.Minute)
	Equal(c, "the number of takeovers", len(c.Takeovers(West)), 0)

	restartSetting(c, West, c.Nodes[West][1:], automatic)
	Equal(c, "that settings are refused", c.HasAlarm(West, "the settings of"), false)
	c.Kill(East)
	c.AwaitOwner("acme", West)
}

// The witness keeps running, and remembers both regions.
func TestTheWitnessIsRemovedAndAddedByRollingRestartsWithOneWriterThroughout(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Create("bolt", West)
	for _, step := range []struct {
		first            pb.Region
		address, witness string
	}{{East, "", "none"}, {West, c.Config.Witness, "up"}} {
		change := func(config *core.Config) { config.Witness = step.address }
		restartSetting(c, step.first, c.Nodes[step.first], change)
		c.Sever()
		c.Run(time.Minute)
		for region, tenant := range map[pb.Region]string{East: "acme", West: "bolt"} {
			Equal(c, "that the regions are said to differ", c.HasAlarm(region, "whether there is a witness"), true)
			c.Expect(pb.Code_CODE_FENCED, region, Put(tenant, "a", "1", ""))
		}
		c.Heal()
		restartSetting(c, step.first.Other(), c.Nodes[step.first.Other()], change)
		Equal(c, "the witness", c.Status(East).Witness, step.witness)
		demandBothWriteThroughACut(c)
	}
	c.Kill(East)
	c.AwaitOwner("acme", West)
}
