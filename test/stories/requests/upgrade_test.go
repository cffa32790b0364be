package requests

import (
	"testing"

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
