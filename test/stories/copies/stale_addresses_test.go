package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// moveANodeWithStaleSettings returns that node. Its own settings name only machines that are gone.
// The others' have been corrected.
func moveANodeWithStaleSettings(t *testing.T) (*Cluster, *Node) {
	c := NewClusterOf(t, 6, ManualFailover)
	for _, name := range []string{"acme", "brief", "zest"} {
		c.Create(name, East)
	}
	all := c.Nodes[East]
	moved := all[5]
	moved.Kill()
	moved.Peer.Address = "elsewhere:1"
	c.Readdress(all[:5])

	c.Nodes[East] = slices.Clone(all)
	for i, n := range all[:5] {
		c.Nodes[East][i] = &Node{Name: n.Name, Peer: machine.Peer{Address: "gone-" + n.Peer.Address}}
	}
	c.StartNode(East, moved, moved.Synced())
	c.Nodes[East] = all
	return c, moved
}

func awaitMember(c *Cluster, moved *Node) {
	c.Eventually("it is a member again", func() bool { return moved.Core.Ready() && len(c.Status(East).NodesSilent) == 0 })
}

func TestAMovedNodeReturnsOnceItsOwnSettingsAreCorrected(t *testing.T) {
	c, moved := moveANodeWithStaleSettings(t)
	c.Run(20 * time.Second)
	c.RestartNode(East, moved)
	awaitMember(c, moved)
}

func TestASilentMemberIsCalledWhereTheSettingsPutIt(t *testing.T) {
	awaitMember(moveANodeWithStaleSettings(t))
}
