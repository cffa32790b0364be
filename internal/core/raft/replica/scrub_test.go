package replica

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/vfs"
)

// startWithoutScrub starts nodes whose scrubs take until the returned function is called, as those of large stores do.
// A list reads all its values as it loads, which a shard does not. So damage that a start must not notice is done after it.
func (c *cluster) startWithoutScrub(nodes ...*node) (finish func()) {
	c.start(nodes...)
	for _, n := range nodes {
		n.host.compacting = true
	}
	return func() {
		for _, n := range nodes {
			n.host.compacting = false
		}
	}
}

// The only sound copy of a value is on a node that was down and has been replaced. It returns as the others restart, and so forget their damage.
func TestAReplacedNodeKeepsItsReplicaUntilItsLeaderHasBeenScrubbed(t *testing.T) {
	c := running(t, 4, 1)
	c.write(200)
	c.checkpoint()
	holder, others := c.node("c"), []*node{c.node("a"), c.node("b"), c.node("d")}
	c.kill(holder)
	c.place(0, "a", "b", "d")
	c.await("d to take c's place", time.Minute, func() bool {
		leader := c.leader(0)
		return leader != nil && leader.group.replicator.settled()
	})
	c.write(300)
	c.Run(2 * time.Minute)

	c.killProcess(others...)
	finish, place := c.startWithoutScrub(others...), c.large(0)[0]
	for _, n := range others {
		c.spoilValue(n, folder.Store, 0, place)
		n.spoil(folder.Log, c.history[0][place])
	}
	c.start(holder)
	c.Run(20 * time.Second)
	if !holder.holds(c.history[0][place]) {
		t.Fatal("the only sound copy was erased on the word of a leader that had not checked its own")
	}
	finish()
	c.await("c to leave", time.Minute, func() bool { return len(holder.host.sorted) == 0 })
	c.mended()
}

// Only the logs have the value whole, and no node knows that yet.
func TestALogIsKeptUntilTheStoreHasBeenScrubbed(t *testing.T) { keepsItsLogUntilScrubbed(t, nil) }

// No node restarts, and nothing reads the value until the logs have turned over.
func TestACheckpointIsReadBackBeforeItsLogIsReused(t *testing.T) {
	c := stored(t, 1)
	for _, n := range c.nodes {
		c.spoilValue(n, folder.Store, 0, slices.Max(c.large(0)))
	}
	for _, n := range c.nodes {
		c.turnOverLog(n)
	}
	c.mended()
}

// The disks have a tenth left, so they still take clients' writes.
func TestALogIsKeptOnADiskThatIsNearlyFull(t *testing.T) {
	keepsItsLogUntilScrubbed(t, &vfs.DiskUsage{TotalBytes: 10 << 30, AvailBytes: 1 << 30})
}

func keepsItsLogUntilScrubbed(t *testing.T, usage *vfs.DiskUsage) {
	c := stored(t, 1)
	c.killProcess(c.nodes...)
	for _, n := range c.nodes {
		if usage != nil {
			n.disk.SetDiskUsage(*usage)
		}
	}
	finish := c.startWithoutScrub(c.nodes...)
	for _, n := range c.nodes {
		c.spoilValue(n, folder.Store, 0, slices.Max(c.large(0)))
	}
	c.Run(5 * time.Second)
	for _, n := range c.nodes {
		c.turnOverLog(n)
	}
	finish()
	c.mended()
	c.Run(5 * time.Second)
	for _, n := range c.nodes {
		if n.host.logs.RetiredCount() > 0 {
			t.Errorf("%s is sound, and still keeps %d retired files of its log", n.name, n.host.logs.RetiredCount())
		}
	}
}
