package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// moveOnAWord moves all of East while West cannot hear it. A vouch then gets it the witness's lease again, so that nothing but the witness can stop it.
// That word is false in a story which then starts the former machines before the regions have met. Such a story asks for more than is promised.
func moveOnAWord(c *Cluster) (former, moved []*Node) {
	c.Helper()
	former, moved = c.Readdress(c.Nodes[East])
	c.Must(East, Vouch("region"))
	c.Run(2 * time.Second)
	Equal(c, "that East holds a lease", moved[0].Core.Vitals().HoldsLease, true)
	return former, moved
}

// foundAgainUnseen is foundAgain for an East that West cannot hear.
func foundAgainUnseen(c *Cluster) (founders, later []*Node) {
	founders, later = moveOnAWord(c)
	c.FoundBeside(founders, later)
	return founders, later
}

func TestARegionThatHasMovedUnseenWaitsForTheLinkOrAWord(t *testing.T) {
	for name, end := range map[string]func(*Cluster, *Node){
		"the link": func(c *Cluster, _ *Node) { c.Heal() },
		"a word":   func(c *Cluster, n *Node) { c.DoAt(n, Vouch("region")) },
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			c.Create("acme", East)
			c.Cut()
			_, later := c.ReaddressFounders()
			c.Run(5 * time.Second)
			Equal(c, "that East tells of the move", later[0].Core.Vitals().Standing.MovedUnseen, true)
			Equal(c, "that it holds a lease", later[0].Core.Vitals().HoldsLease, false)

			end(c, later[0])
			c.Run(5 * time.Second)
			c.Cut()
			c.Run(10 * time.Second)
			Equal(c, "that it writes in a cut", c.DoAt(later[0], Put("acme", "x", "1", "")).GetCommit() != nil, true)
		})
	}
}

// The first of the directory's machines to die in a cut is replaced. The second keeps its seat until the heal, and East writes throughout.
func TestReplacingDeadMachinesInACutCostsNoLease(t *testing.T) {
	c := NewClusterOf(t, 6, TwoSites)
	c.Create("acme", East)
	c.Run(5 * time.Second)
	c.Cut()
	seats := NodesHolding(c, East, replica.DirectoryGroup)
	stays, living := seats[2], slices.Clone(c.Nodes[East])
	holders := func() (count int) {
		for _, n := range living {
			if slices.ContainsFunc(n.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == replica.DirectoryGroup }) {
				count++
			}
		}
		return count
	}
	for i, dead := range seats[:2] {
		dead.Kill()
		living = slices.DeleteFunc(living, func(n *Node) bool { return n == dead })
		c.Run(10 * time.Second)
		remove := &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: dead.Name, Change: "remove"}}}
		Equal(c, "that the removal is taken", c.DoAt(stays, remove).GetError() == nil, true)
		c.Run(20 * time.Second)
		Equal(c, "the directory's replicas", holders(), 3-i)
		Equal(c, "that East writes", c.DoAt(stays, Put("acme", "x", "1", "")).GetCommit() != nil, true)
	}
	c.Heal()
	c.Eventually("the directory is whole", func() bool { return holders() == 3 })
}
