package requests

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// holdUp sends a request to a node whose messages to its neighbours take half a minute just then, and waits for them.
func holdUp(c *Cluster, n *Node, request *pb.Request) *pb.Response {
	usual, until := c.Delay, c.Now()+5*time.Millisecond
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from == n.Peer && to != from && to.Site == from.Site && c.Now() < until {
			return 30 * time.Second
		}
		return usual(from, to)
	}
	response := c.DoAt(n, request)
	c.Run(time.Minute)
	c.Delay = usual
	return response
}

func TestAWriteThatIsHeldUpInItsRegionIsNotAppliedLater(t *testing.T) {
	for _, home := range []pb.Region{East, West} {
		t.Run(home.Name(), func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", home)
			_, others := c.LeaderOf(East, "acme")
			Equal(c, "the first write's seq", c.DoAt(others[0], Put("acme", "a", "1", "")).GetCommit().GetSeq(), 1)
			Equal(c, "outcome unknown", holdUp(c, others[0], Put("acme", "a", "2", "")).GetError().GetOutcomeUnknown(), true)
			Equal(c, "seq", c.Tenant(home, "acme").Seq, 1)
		})
	}
}

func TestAWriteThatWaitedForAFrozenLoopIsNotApplied(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", West)
	_, others := c.LeaderOf(East, "acme")
	others[0].Machine.Pause()
	c.After(10*time.Second, others[0].Machine.Resume)
	Equal(c, "the answer", c.DoAt(others[0], Put("acme", "a", "1", "key")).GetError().GetCode(), pb.Code_CODE_UNAVAILABLE)
	c.Converge()
	Equal(c, "seq", c.Tenant(West, "acme").Seq, 0)
}

func TestAnOrderThatIsHeldUpInItsRegionIsNotCarriedOutLater(t *testing.T) {
	for i := range 3 { // two of them do not lead the directory
		t.Run("", func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			c.Create("acme", East)
			c.DoAt(c.Nodes[West][i], &pb.Request{Body: &pb.Request_ListNodes{ListNodes: &pb.ListNodesRequest{}}})
			before := c.Status(West).Term
			if refusal := holdUp(c, c.Nodes[West][i], ConfirmDown(East)).GetError(); refusal != nil && c.Status(West).Term != before {
				t.Fatalf("west took over after it had answered %v", refusal)
			}
		})
	}
}

func TestAnOrderDoesNotOutlastAFrozenRegion(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Isolate(West)
	c.Submit(West, ConfirmDown(East))
	c.Run(100 * time.Millisecond) // it is waiting for the witness's vote
	for _, region := range []pb.Region{East, West} {
		for _, n := range c.Nodes[region] {
			n.Machine.Pause()
			c.After(time.Minute, n.Machine.Resume)
		}
	}
	c.Run(time.Minute + 3*time.Second)
	Equal(c, "west's term", c.Status(West).Term, 1)
}
