package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// replaceRunningMachines starts nodes of East on other machines and empty disks. Their former machines run on, and reach only those of reached.
func (c *cluster) replaceRunningMachines(former []*node, reached *[]*node) (successors []*node) {
	c.Blocked = func(from, to machine.Peer) bool {
		return isAt(former, from) != isAt(former, to) && !isAt(*reached, from) && !isAt(*reached, to)
	}
	c.Run(5 * time.Second)
	for _, n := range former {
		successor := &node{name: n.name, peer: machine.Peer{Site: n.peer.Site, Address: "later-" + n.peer.Address}}
		c.nodes[east][slices.Index(c.nodes[east], n)] = successor
		successors = append(successors, successor)
		c.Cleanup(n.kill)
	}
	for _, n := range successors {
		c.startNode(east, n, memfs.NewCrashable())
	}
	return successors
}

// demandOneHistory writes through West and through former machines, which may acknowledge nothing of their own once the tenant has gone on.
func (c *cluster) demandOneHistory(tenant string, former []*node, d time.Duration) {
	c.Helper()
	var goneOn bool
	late := 0
	for end := c.Now() + d; c.Now() < end; c.Run(100 * time.Millisecond) {
		c.nodes[west][0].core.Submit("test", []*pb.Request{put(tenant, "x", "1", "")}, func(r *pb.Response) {
			goneOn = goneOn || r.GetCommit().GetEpoch() > 1
		})
		for _, n := range former {
			n.core.Submit("test", []*pb.Request{put(tenant, "y", "1", "")}, func(r *pb.Response) {
				if goneOn && r.GetCommit() != nil {
					late++
				}
			})
		}
	}
	equal(c, "that the tenant went on", goneOn, true)
	equal(c, "the writes that former machines acknowledged after that", late, 0)
}

func without(nodes, others []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(others, n) })
}

// The former machines reach one node of the directory, which is a follower in some stories, all along or only later.
func TestAShardsFormerMachinesDoNotWriteBesideTheirSuccessors(t *testing.T) {
	for _, replaced := range []int{2, 3} {
		for seat := range 3 {
			for _, allAlong := range []bool{false, true} {
				t.Run(fmt.Sprint(replaced, seat, allAlong), func(t *testing.T) {
					c := newClusterOf(t, 6)
					tenant, machines := c.tenantApartFromTheDirectory(east)
					c.create(tenant, east)
					c.Run(5 * time.Second)
					link, former := without(c.nodes[east], machines)[seat:][:1], machines[:replaced]
					var reached []*node
					if allAlong && !leadsDirectory(link[0]) {
						reached = link
					}
					c.replaceRunningMachines(former, &reached)
					if !allAlong {
						c.Run(20 * time.Second)
						reached = link
					}
					c.demandOneHistory(tenant, former, 20*time.Second)
				})
			}
		}
	}
}

func leadsDirectory(n *node) bool {
	return slices.ContainsFunc(n.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == replica.DirectoryGroup && r.Status.Leading })
}

// The directory takes the former machines for the members again, once their successors are down.
func TestFormerMachinesDoNotWriteOnceTheirSuccessorsAreDown(t *testing.T) {
	knownissue.Expect(t, 192, "the writes that former machines acknowledged after that")
	c := newClusterOf(t, 6)
	tenant, former := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	seats := without(c.nodes[east], former)
	var reached []*node
	successors := c.replaceRunningMachines(former, &reached)
	c.awaitOwner(tenant, west)
	c.Run(20 * time.Second)
	for _, n := range successors {
		n.kill()
	}
	reached = seats
	c.demandOneHistory(tenant, former, 20*time.Second)
}
