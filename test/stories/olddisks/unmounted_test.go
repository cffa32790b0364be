package olddisks

import (
	"slices"
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

// The survivor starts once with its volumes not mounted. Its real disks are then put back, one node at a time.
func TestRealDisksAreNotErasedForEmptyOnesThatNeverServed(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", West)
	c.Kill(West)
	c.AwaitOwner("acme", East)
	c.Insist(East, Put("acme", "x", "1", ""), "")
	c.Run(3 * time.Second)
	disks := c.Disks(East)
	c.RestartWith(East, nil)
	for i, n := range c.Nodes[East] {
		c.Run(10 * time.Second)
		n.Kill()
		c.StartNode(East, n, disks[i])
	}
	c.Run(10 * time.Second)
	c.Recover()
	Equal(c, "that the write is in force", c.InForce(East, "acme", "x"), true)
	c.StartRegion(West)
	c.Recover()
	c.Converge()
	Equal(c, "that it is so once West is back", c.InForce(West, "acme", "x"), true)
}

// That disk's node ignores the empty directory, so `init` finds a founder missing. The operator asks that very node.
func TestRecoverEndsTheWaitOfOneRealDiskAmongEmptyOnes(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.Run(3 * time.Second)
	holder := c.Nodes[East][0]
	disk := holder.Synced()
	c.RestartWith(West, nil)
	c.RestartWith(East, nil)
	c.Run(10 * time.Second)
	holder.Kill()
	c.StartNode(East, holder, disk)
	c.Run(15 * time.Second)
	c.Recover()
	c.Converge()
	c.Run(30 * time.Second)
	c.WantInForceOrFiled(West, "acme", "x")
}

// The directory is back on disks from before a change of the map, and has placed every group when the node returns.
func TestRecoverWorksAtANodeThatIgnoresTheOnlyDirectory(t *testing.T) {
	c := NewClusterOf(t, 4, WithOneLog)
	c.Create("acme", East)
	spare := c.Nodes[East][3]
	c.Run(3 * time.Second)
	old := c.Disks(East)
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		c.Must(East, PutCredential(name, name))
	}
	c.Run(3 * time.Second)
	c.Kill(West)
	c.Kill(East)
	for i, n := range c.Nodes[East][:3] {
		c.StartNode(East, n, old[i])
	}
	c.Run(10 * time.Second)
	c.StartNode(East, spare, spare.Disk)
	c.StartRegion(West)
	c.Run(5 * time.Second)
	Equal(c, "that the node ignores the directory", spare.HasAlarm(c, "directory_ignored"), true)
	slices.Reverse(c.Nodes[East]) // The operator asks the first.
	c.Recover()
	c.Converge()
}
