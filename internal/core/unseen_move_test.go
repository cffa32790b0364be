package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// readdressFounders restarts East's first three nodes in turn, each with its own disk at another address. Unlike a drain, that
// moves the directory whether or not West hears of it. It returns empty machines at the former addresses, and the nodes.
func (c *cluster) readdressFounders() (former, moved []*node) {
	return c.readdress(c.nodes[east][:3])
}

func (c *cluster) readdress(nodes []*node) (former, moved []*node) {
	for _, n := range nodes {
		former = append(former, &node{name: n.name, peer: n.peer, machine: n.machine, disk: memfs.NewCrashable()})
		n.crash()
		n.peer.Address = "later-" + n.peer.Address
		c.startNode(east, n, n.disk)
		c.Run(8 * time.Second)
	}
	return former, nodes
}

// moveOnAWord moves all of East while West cannot hear it. A vouch then gets it the witness's lease again, so that nothing but the witness can stop it.
// That word is false in a story which then starts the former machines before the regions have met. Such a story asks for more than is promised.
func (c *cluster) moveOnAWord() (former, moved []*node) {
	c.Helper()
	former, moved = c.readdress(c.nodes[east])
	c.must(east, vouch("region"))
	c.Run(2 * time.Second)
	equal(c, "that East holds a lease", moved[0].core.Vitals().HoldsLease, true)
	return former, moved
}

// foundAgainUnseen is foundAgain for an East that West cannot hear.
func (c *cluster) foundAgainUnseen() (founders, later []*node) {
	founders, later = c.moveOnAWord()
	c.foundBeside(founders, later)
	return founders, later
}

func TestARegionThatHasMovedUnseenWaitsForTheLinkOrAWord(t *testing.T) {
	for name, end := range map[string]func(*cluster, *node){
		"the link": func(c *cluster, _ *node) { c.heal() },
		"a word":   func(c *cluster, n *node) { c.doAt(n, vouch("region")) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, twoSites)
			c.create("acme", east)
			c.cut()
			_, later := c.readdressFounders()
			c.Run(5 * time.Second)
			equal(c, "that East tells of the move", later[0].core.Vitals().Standing.MovedUnseen, true)
			equal(c, "that it holds a lease", later[0].core.Vitals().HoldsLease, false)

			end(c, later[0])
			c.Run(5 * time.Second)
			c.cut()
			c.Run(10 * time.Second)
			equal(c, "that it writes in a cut", c.doAt(later[0], put("acme", "x", "1", "")).GetCommit() != nil, true)
		})
	}
}

// The first of the directory's machines to die in a cut is replaced. The second keeps its seat until the heal, and East writes throughout.
func TestReplacingDeadMachinesInACutCostsNoLease(t *testing.T) {
	c := newClusterOf(t, 6, twoSites)
	c.create("acme", east)
	c.Run(5 * time.Second)
	c.cut()
	seats := nodesHolding(c, east, replica.DirectoryGroup)
	stays, living := seats[2], slices.Clone(c.nodes[east])
	holders := func() (count int) {
		for _, n := range living {
			if slices.ContainsFunc(n.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == replica.DirectoryGroup }) {
				count++
			}
		}
		return count
	}
	for i, dead := range seats[:2] {
		dead.kill()
		living = slices.DeleteFunc(living, func(n *node) bool { return n == dead })
		c.Run(10 * time.Second)
		remove := &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: dead.name, Change: "remove"}}}
		equal(c, "that the removal is taken", c.doAt(stays, remove).GetError() == nil, true)
		c.Run(20 * time.Second)
		equal(c, "the directory's replicas", holders(), 3-i)
		equal(c, "that East writes", c.doAt(stays, put("acme", "x", "1", "")).GetCommit() != nil, true)
	}
	c.heal()
	c.eventually("the directory is whole", func() bool { return holders() == 3 })
}
