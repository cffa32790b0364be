package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

func TestNoFaults(t *testing.T) {
	r := start(t, local.Options{})
	for range 5 {
		r.traffic(east, west)
	}
	r.finishUnharmed()
}

func TestKillEachNode(t *testing.T) {
	r := start(t, local.Options{})
	for i := range 5 {
		victims := []string{fmt.Sprint("east-", i), fmt.Sprint("west-", i)}
		if i >= 3 { // and then the leaders, of which the last two may have been none
			victims = []string{r.leader(east), r.leader(west)}
		}
		restart := together(r.kill(victims[0]), r.kill(victims[1]))
		r.writesAll(east, allTenants(east)...)
		r.writesAll(west, allTenants(west)...)
		r.writeToBoth(east, westShop)
		restart()
		r.ready(victims[0])
		r.ready(victims[1])
	}
	r.finishUnharmed()
}

// With more nodes than copies, most requests are served by another node than the one asked.
func TestKillEachNodeOfALargerRegion(t *testing.T) {
	r := start(t, local.Options{Nodes: 5})
	for _, node := range r.nodes("east") {
		restart := r.kill(node)
		r.writesAll(east, allTenants(east)...)
		restart()
		r.ready(node)
	}
	r.finishUnharmed()
}

func TestRestartEveryNodeAtOnce(t *testing.T) {
	r := start(t, local.Options{})
	for range 3 {
		together(r.kill("east"), r.kill("west"), r.kill("witness"))()
		r.settled()
		r.traffic(east, west)
	}
	r.finishUnharmed()
}

func (r *run) leadsNothing(region pb.Region, node string) *pb.StatusResponse {
	r.t.Helper()
	return r.status(region, "has leaders other than "+node, func(s *pb.StatusResponse) bool {
		return s.ShardsSilent == 0 && !slices.ContainsFunc(s.Shards, func(shard *pb.ShardStatus) bool { return shard.Leader == node })
	})
}

func TestStalledNode(t *testing.T) {
	r := start(t, local.Options{})
	for _, node := range r.nodes("east") {
		resume := r.pause(node)
		r.leadsNothing(east, node)
		r.traffic(east)
		resume()
		r.ready(node)
	}
	r.finishUnharmed()
}

// A node that runs only now and then keeps believing in leaderships that it has lost.
func TestStutteringNode(t *testing.T) {
	r := start(t, local.Options{})
	leader := r.leader(east)
	for i := range 12 {
		resume := r.pause(leader)
		time.Sleep(time.Duration(i+1) * 150 * time.Millisecond)
		resume()
		time.Sleep(200 * time.Millisecond)
	}
	r.finishUnharmed()
}

func TestPartitionsInsideARegion(t *testing.T) {
	t.Parallel()
	for name, blocks := range map[string][][2]int{
		"one node apart":        {{0, 1}, {1, 0}, {0, 2}, {2, 0}},
		"one node deaf":         {{1, 0}, {2, 0}},
		"one node mute":         {{0, 1}, {0, 2}},
		"two joined by a third": {{0, 1}, {1, 0}},
		// Node 0 leads.
		"a follower deaf": {{0, 2}, {1, 2}},
		"a follower mute": {{2, 0}, {2, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, local.Options{Partitionable: true})
			r.status(east, "is led by east-0", func(s *pb.StatusResponse) bool { return leaderIn(s) == "east-0" })
			for _, b := range blocks {
				r.block(fmt.Sprint("east-", b[0]), fmt.Sprint("east-", b[1]))
			}
			outlastLease()
			r.writesAll(east, allTenants(east)...)
			r.finishUnharmed()
		})
	}
}

func TestALostMachineIsReplaced(t *testing.T) {
	r := start(t, local.Options{Nodes: 4, Settings: []string{"replace-after=3s"}})
	r.wipe("east-0")
	nodes := &pb.Request{Body: &pb.Request_ListNodes{ListNodes: &pb.ListNodesRequest{}}}
	r.until(east, nodes, "has moved the copies of east-0", func(c *history.Call) bool {
		return c.OK() && !slices.ContainsFunc(c.Response.GetListNodes().Items, func(n *pb.Node) bool {
			return n.CopiesBehind > 0 || n.Name == "east-0" && (n.Copies > 0 || n.Directory)
		})
	})
	// Only if every group has three copies again can the region spare another machine.
	r.kill(r.leader(east))
	r.writesAll(east, allTenants(east)...)
	r.finishUnharmed()
}
