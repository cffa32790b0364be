package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func twoSites(config *core.Config) { config.Witness = "" }

// leaderOf returns the node that leads a tenant's shard, and the region's other nodes.
func (c *cluster) leaderOf(region pb.Region, tenant string) (leader *node, others []*node) {
	leads := func(s *pb.ShardStatus) bool { return s.Shard == pb.ShardOf(tenant, c.config.Shards) }
	i := slices.IndexFunc(c.nodes[region], func(n *node) bool { return slices.ContainsFunc(n.core.Vitals().Led, leads) })
	return c.nodes[region][i], slices.Delete(slices.Clone(c.nodes[region]), i, i+1)
}

// holdUp sends a request to a node whose messages to its neighbours take half a minute just then, and waits for them.
func (c *cluster) holdUp(n *node, request *pb.Request) *pb.Response {
	usual, until := c.Delay, c.Now()+5*time.Millisecond
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from == n.peer && to != from && to.Site == from.Site && c.Now() < until {
			return 30 * time.Second
		}
		return usual(from, to)
	}
	response := c.doAt(n, request)
	c.Run(time.Minute)
	c.Delay = usual
	return response
}

func TestAWriteThatIsHeldUpInItsRegionIsNotAppliedLater(t *testing.T) {
	for _, home := range []pb.Region{east, west} {
		t.Run(home.Name(), func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", home)
			_, others := c.leaderOf(east, "acme")
			equal(c, "the first write's seq", c.doAt(others[0], put("acme", "a", "1", "")).GetCommit().GetSeq(), 1)
			equal(c, "outcome unknown", c.holdUp(others[0], put("acme", "a", "2", "")).GetError().GetOutcomeUnknown(), true)
			equal(c, "seq", c.tenant(home, "acme").Seq, 1)
		})
	}
}

func TestAWriteThatWaitedForAFrozenLoopIsNotApplied(t *testing.T) {
	c := newCluster(t)
	c.create("acme", west)
	_, others := c.leaderOf(east, "acme")
	others[0].machine.Pause()
	c.After(10*time.Second, others[0].machine.Resume)
	equal(c, "the answer", c.doAt(others[0], put("acme", "a", "1", "key")).GetError().GetCode(), pb.Code_CODE_UNAVAILABLE)
	c.converge()
	equal(c, "seq", c.tenant(west, "acme").Seq, 0)
}

func TestAnOrderThatIsHeldUpInItsRegionIsNotCarriedOutLater(t *testing.T) {
	for i := range 3 { // two of them do not lead the directory
		t.Run("", func(t *testing.T) {
			c := newCluster(t, twoSites)
			c.create("acme", east)
			c.doAt(c.nodes[west][i], &pb.Request{Body: &pb.Request_ListNodes{ListNodes: &pb.ListNodesRequest{}}})
			before := c.status(west).Term
			if refusal := c.holdUp(c.nodes[west][i], confirmDown(east)).GetError(); refusal != nil && c.status(west).Term != before {
				t.Fatalf("west took over after it had answered %v", refusal)
			}
		})
	}
}

func TestAnOrderDoesNotOutlastAFrozenRegion(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.isolate(west)
	c.submit(west, confirmDown(east))
	c.Run(100 * time.Millisecond) // it is waiting for the witness's vote
	for _, region := range []pb.Region{east, west} {
		for _, n := range c.nodes[region] {
			n.machine.Pause()
			c.After(time.Minute, n.machine.Resume)
		}
	}
	c.Run(time.Minute + 3*time.Second)
	equal(c, "west's term", c.status(west).Term, 1)
}
