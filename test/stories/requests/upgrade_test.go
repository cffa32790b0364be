package requests

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// expectStoredLevel writes to each region, and waits until every replica's state names a level.
func expectStoredLevel(c *Cluster, want release.Level) {
	c.Helper()
	for _, region := range []pb.Region{East, West} {
		c.Must(region, Put("of-"+region.Name(), "k", "1", ""))
	}
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		for _, n := range c.Nodes[region] {
			for s := range n.Core.Replicas {
				Equal(c, n.Name+"'s stored level", release.Level(s.State().Level), want)
			}
		}
	}
}

func TestAShardChangesItsRulesOnlyOnceTheUpgradeIsFinished(t *testing.T) {
	c := NewCluster(t, WithOneLog, BeforeUpgrade)
	c.Create("of-east", East)
	c.Create("of-west", West)
	expectStoredLevel(c, 0)

	c.RollNodes()
	expectStoredLevel(c, 0)

	c.FinishUpgrade()
	expectStoredLevel(c, release.Newest)

	c.RollNodes() // A node that has just started knows no level.
	expectStoredLevel(c, release.Newest)
}

func TestAnUpgradeCanBeFinishedAsSoonAsTheLastNodeIsReady(t *testing.T) {
	finish := &pb.Request{Body: &pb.Request_FinishUpgrade{FinishUpgrade: &pb.FinishUpgradeRequest{}}}
	for i := range 3 {
		t.Run(fmt.Sprint("asked at node ", i), func(t *testing.T) {
			c := NewCluster(t, WithOneLog, AtPreviousLevel)
			c.RollNodes()
			asked, last := c.Nodes[East][i], c.Nodes[West][2]
			restartLast := func(level release.Level) {
				c.Config.NewestLevel = level
				last.Crash()
				c.StartNode(West, last, last.Disk)
				for end := c.Now() + time.Minute; !last.Core.Ready() && c.Now() < end; {
					c.Run(time.Millisecond)
				}
			}
			usual := c.Delay
			c.Delay = func(from, to machine.Peer) time.Duration {
				if from.Site == machine.West && to.Site == machine.East {
					return 400 * time.Millisecond
				}
				return usual(from, to)
			}
			restartLast(release.Previous)
			c.Run(5 * time.Second)
			Equal(c, "the answer", c.DoAt(asked, finish.CloneVT()).GetError().GetCode(), pb.Code_CODE_CONFLICT)
			restartLast(release.Newest)
			if refusal := c.DoAt(asked, finish.CloneVT()).GetError(); refusal != nil {
				t.Error(refusal)
			}
		})
	}
}
