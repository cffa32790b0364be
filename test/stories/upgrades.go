package stories

import (
	"strings"
	"sync"
	"testing"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// BeforeUpgrade starts a cluster at the oldest feature level, which it keeps until Upgrade.
func BeforeUpgrade(config *core.Config) { config.NewestLevel = release.Oldest }

// AtPreviousLevel starts a cluster at the previous release's feature level, which it keeps until Upgrade.
func AtPreviousLevel(config *core.Config) { config.NewestLevel = release.Previous }

// beforeUpgrade has the name of each test that has called StartBeforeUpgrade.
var beforeUpgrade sync.Map

// StartBeforeUpgrade gives BeforeUpgrade to every cluster of a test and of its subtests, whichever helper makes it. It
// is for a story that only the oldest level can tell. One that strands a creation or a quota uses InEachWay.
func StartBeforeUpgrade(t *testing.T) { beforeUpgrade.Store(t.Name(), true) }

func startsBeforeUpgrade(t testing.TB) bool {
	test, _, _ := strings.Cut(t.Name(), "/")
	_, found := beforeUpgrade.Load(test)
	return found
}

// Upgrade restarts the nodes on the newest feature level, one at a time, and then finishes the upgrade.
func (c *Cluster) Upgrade() {
	c.Helper()
	c.RollNodes()
	c.FinishUpgrade()
}

// RollNodes restarts each node's process in turn, as one that can work at the newest feature level.
func (c *Cluster) RollNodes() {
	c.Helper()
	c.Config.NewestLevel = release.Newest
	for _, region := range []pb.Region{East, West} {
		for _, n := range c.Nodes[region] {
			n.Crash()
			c.StartNode(region, n, n.Disk)
			c.Eventually(n.Name+" is ready", n.Core.Ready)
		}
	}
}

// FinishUpgrade returns once every node knows that the newest feature level is in use.
func (c *Cluster) FinishUpgrade() {
	c.Helper()
	finish := &pb.Request{Body: &pb.Request_FinishUpgrade{FinishUpgrade: &pb.FinishUpgradeRequest{}}}
	c.Eventually("the upgrade is finished", func() bool { return c.Do(East, finish).GetError() == nil })
	for _, region := range []pb.Region{East, West} {
		for _, n := range c.Nodes[region] {
			c.Eventually(n.Name+" knows the level", func() bool { return n.Core.Level() == release.Newest })
		}
	}
}
