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

// forgetAMoveOfTheDirectory drains two of the three seats of East's directory. The three nodes that then hold it
// return on disks from before the drain. Only the one that stayed has a replica, which counts the drained as voters.
func forgetAMoveOfTheDirectory(t *testing.T) (c *Cluster, stayed *Node) {
	c = NewClusterOf(t, 6, TwoSites)
	c.Create("shop", East)
	c.Must(East, Put("shop", "kept", "1", ""))
	c.Converge()
	seats := func() []*Node { return NodesHolding(c, East, replica.DirectoryGroup) }
	drained, stayed := seats()[:2], seats()[2]
	disks := map[*Node]*memfs.FS{}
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
	for _, n := range seats() {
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
	knownissue.Expect(t, 1195, "nobody leads East's directory")
	c, _ := forgetAMoveOfTheDirectory(t)
	demandADirectory(c)
}

func TestADirectoryFormsOnceTheSeatThatStayedIsEmptied(t *testing.T) {
	c, stayed := forgetAMoveOfTheDirectory(t)
	c.PutBack(stayed, memfs.NewCrashable())
	c.Run(30 * time.Second)
	demandADirectory(c)
}
