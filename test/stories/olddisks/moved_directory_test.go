package olddisks

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// moveTheDirectory drains two of the three seats of East's directory. It returns every node's disk from before that.
func moveTheDirectory(t *testing.T) (c *Cluster, stayed *Node, disks map[*Node]*memfs.FS) {
	c = NewClusterOf(t, 6, TwoSites)
	c.Create("shop", East)
	c.Must(East, Put("shop", "kept", "1", ""))
	c.Converge()
	seats := func() []*Node { return NodesHolding(c, East, replica.DirectoryGroup) }
	drained, stayed := seats()[:2], seats()[2]
	disks = map[*Node]*memfs.FS{}
	for _, n := range c.Nodes[East] {
		disks[n] = n.Synced()
	}
	for _, n := range drained {
		drain := &pb.ChangeNodeRequest{Name: n.Name, Change: "drain"}
		c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: drain}})
	}
	c.Eventually("the drained nodes hold nothing", func() bool {
		return len(drained[0].Core.Vitals().Replicas)+len(drained[1].Core.Vitals().Replicas) == 0
	})
	c.Converge()
	return c, stayed, disks
}

// forgetAMoveOfTheDirectory has the seats return on those disks. Only the one that stayed has a replica, which counts
// the drained as voters.
func forgetAMoveOfTheDirectory(t *testing.T) (*Cluster, *Node) {
	c, stayed, disks := moveTheDirectory(t)
	for _, n := range NodesHolding(c, East, replica.DirectoryGroup) {
		c.PutBack(n, disks[n])
	}
	c.Run(30 * time.Second)
	return c, stayed
}

func demandADirectory(c *Cluster) {
	c.Helper()
	_, err := c.RunRecover(0)
	if !c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(c.Nodes[East], LeadsDirectory) }) {
		c.Fatalf("nobody leads East's directory; recover said %v; East lists %v", err, c.Status(East).GetWaits())
	}
	Equal(c, "the error of recover", err, nil)
	c.EpochOfAWrite(East, "shop")
	c.Must(East, Get("shop", "kept", ""))
}

func TestADirectoryFormsOnDisksFromBeforeItsMove(t *testing.T) {
	c, _ := forgetAMoveOfTheDirectory(t)
	demandADirectory(c)
}

func TestADirectoryFormsOnceTheSeatThatStayedIsEmptied(t *testing.T) {
	c, stayed := forgetAMoveOfTheDirectory(t)
	c.PutBack(stayed, memfs.NewCrashable())
	c.Run(30 * time.Second)
	demandADirectory(c)
}

// forgetAMoveWithASeatDown leaves one of the new seats down, with its current disk.
func forgetAMoveWithASeatDown(t *testing.T) (c *Cluster, down *Node, unseated []*Node) {
	c, stayed, disks := moveTheDirectory(t)
	seats := NodesHolding(c, East, replica.DirectoryGroup)
	added := Without(seats, []*Node{stayed})
	added[0].Kill()
	c.PutBack(stayed, disks[stayed])
	c.PutBack(added[1], disks[added[1]])
	return c, added[0], Without(c.Nodes[East], seats)
}

func TestFormerSeatsStayOutWhileASeatMayRememberTheMove(t *testing.T) {
	c, down, unseated := forgetAMoveWithASeatDown(t)
	joined := func() bool {
		return slices.ContainsFunc(unseated, func(n *Node) bool {
			return slices.ContainsFunc(n.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool {
				return r.ID == replica.DirectoryGroup
			})
		})
	}
	Equal(c, "that a former seat has joined", c.RunUntil(time.Minute, joined), false)
	c.StartNode(East, down, down.Disk)
	c.Run(30 * time.Second)
	demandADirectory(c)
}

func TestAWordSparesADeadSeatOfADirectoryOnDisksFromBeforeItsMove(t *testing.T) {
	knownissue.Expect(t, 1195, "nobody leads East's directory")
	c, _, _ := forgetAMoveWithASeatDown(t)
	c.Run(30 * time.Second)
	_, _ = c.RunRecover(0) // It may succeed by a takeover.
	demandADirectory(c)
}

func TestADirectoryFormsOnDisksFromBeforeItsMoveThoughASeatIsDead(t *testing.T) {
	c, down, _ := forgetAMoveWithASeatDown(t)
	c.Run(30 * time.Second)
	Equal(c, "that the status lists the wait", c.WaitsFor(East, pb.WaitNodeNeeded), true)
	c.RecoverByStarting(down)
	demandADirectory(c)
	Equal(c, "that the wait is still listed", c.WaitsFor(East, pb.WaitNodeNeeded), false)
}
