package olddisks

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// loseTwoDisksBesideDrainedMembers drains and stops all but East's first three nodes, and then empties two of those.
func loseTwoDisksBesideDrainedMembers(t *testing.T, drained int) *Cluster {
	c := NewClusterOf(t, 3+drained)
	c.Create("acme", East)
	c.Must(East, Put("acme", "x", "1", ""))
	for _, n := range c.Nodes[East][3:] {
		drain := &pb.ChangeNodeRequest{Name: n.Name, Change: "drain"}
		c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: drain}})
		c.Eventually(n.Name+" holds nothing", func() bool { return len(n.Core.Vitals().Replicas) == 0 })
		n.Kill()
	}
	c.Run(5 * time.Second)
	restartEmpty(c, c.Nodes[East][:2])
	return c
}

func restartEmpty(c *Cluster, nodes []*Node) {
	for _, n := range nodes {
		n.Kill()
		c.StartNode(East, n, memfs.NewCrashable())
	}
}

func TestADrainedMemberDoesNotKeepEmptyDisksFromBeingRefilled(t *testing.T) {
	c := loseTwoDisksBesideDrainedMembers(t, 1)
	c.Converge()
	Equal(c, "that the write is in force", c.InForce(East, "acme", "x"), true)
}

// So many could hold a shard between them, had the directory forgotten a move.
func TestTheWaitForADrainedCellIsListedAndRecoverEndsIt(t *testing.T) {
	c := loseTwoDisksBesideDrainedMembers(t, 3)
	c.Run(30 * time.Second)
	Equal(c, "that the wait is listed", c.WaitsFor(East, pb.WaitVotersMissing), true)
	c.Recover()
	c.Converge()
	Equal(c, "that the write is in force", c.InForce(East, "acme", "x"), true)
}

func TestRecoverPlacesAShardThatHasNoReplicaLeftThoughAMemberIsDead(t *testing.T) {
	c := WithAShardApart(NewClusterOf(t, 7))
	holdsNothing := func(n *Node) bool { return len(n.Core.Vitals().Replicas) == 0 }
	dead := c.Nodes[East][slices.IndexFunc(c.Nodes[East], holdsNothing)]
	dead.Kill()
	c.PowerCycle(Without(c.Seats(), []*Node{dead}))
	restartEmpty(c.Cluster, c.Machines[East])
	c.Run(20 * time.Second)
	Equal(c.Cluster, "that the wait is listed", c.WaitsFor(East, pb.WaitVotersMissing), true)
	c.Recover()
	c.Converge()
}
