package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// hangTheOnlyHolder leaves an acknowledged write on one node of East, which runs while its disk hangs. The others have
// rebooted, one on a disk from before the write.
func hangTheOnlyHolder(t *testing.T, configure ...func(*core.Config)) (_ *Cluster, holder *Node) {
	c := NewCluster(t, append(configure, ManualFailover, WithOneLog)...)
	c.Create("acme", East)
	c.Converge()
	holder, old := c.Leader(East, 0), c.Disks(East)
	c.Cut()
	c.Must(East, Put("acme", "order", "1", ""))
	holder.Machine.HangDisk()
	for i, n := range c.Nodes[East] {
		if n != holder {
			n.Kill()
			c.StartNode(East, n, old[i])
		}
	}
	c.Run(10 * time.Second)
	return c, holder
}

func TestNoWordLeavesOutANodeThatRuns(t *testing.T) {
	for name, speak := range map[string]func(*Cluster, *Node){
		"for the disks": func(c *Cluster, holder *Node) { c.DoAt(Without(c.Nodes[East], []*Node{holder})[0], Vouch("disks")) },
		"standing":      func(*Cluster, *Node) {},
	} {
		t.Run(name, func(t *testing.T) {
			c, holder := hangTheOnlyHolder(t, StandingWord)
			speak(c, holder)
			c.Run(time.Minute)
			Equal(c, "that the status names the node", c.WaitsFor(East, pb.WaitNodeNeeded), true)
			holder.Machine.FreeDisk()
			c.Heal()
			c.Run(30 * time.Second)
			c.Converge()
			c.Must(West, Get("acme", "order", ""))
		})
	}
}

func TestRecoverGoesOnOnceAStuckNodeIsStopped(t *testing.T) {
	c, holder := hangTheOnlyHolder(t)
	holder.Kill()
	c.Heal()
	c.Run(10 * time.Second)
	c.Recover()
	c.EpochOfAWrite(East, "acme")
	Equal(c, "that a loss is listed", len(c.Losses(East)) > 0, true)
}
