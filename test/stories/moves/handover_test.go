package moves

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// trade writes both regions' tenants through every node, and reads each write in the other region.
func trade(c *Cluster, bytes int, lasts time.Duration) Slowest {
	worst := Slowest{}
	timed := func(kind string, n *Node, request *pb.Request, then func(*pb.Response)) {
		began := c.Now()
		n.Core.Submit("test", []*pb.Request{request}, func(r *pb.Response) {
			if r.GetError() != nil {
				c.Errorf("%s: %v", kind, r)
			}
			worst[kind] = max(worst[kind], c.Now()-began)
			then(r)
		})
	}
	for i, end := 0, c.Now()+lasts; c.Now() < end; i++ {
		for _, owner := range []pb.Region{East, West} {
			here, there := c.Nodes[owner][i%3], c.Nodes[owner.Other()][i%3]
			timed("a remote write", there, Put(owner.Name(), "far", "1", ""), func(*pb.Response) {})
			timed("a write", here, Put(owner.Name(), "near", Noise(i, bytes), ""), func(r *pb.Response) {
				timed("a remote read of it", there, Get(owner.Name(), "near", r.GetCommit().GetToken()), func(*pb.Response) {})
			})
		}
		c.Run(2 * time.Millisecond)
	}
	c.Run(2 * time.Second)
	return worst
}

// The clock is simulated, so these times count round trips and timers, and nothing else.
func TestAPlannedHandoverCostsOneRoundTrip(t *testing.T) {
	t.Parallel()
	for name, setting := range map[string]struct {
		disk  time.Duration
		bytes int // of a document
	}{
		"the peer shard's data overtakes its greeting":        {100 * time.Microsecond, 1},
		"the peer shard is still committing the old leader's": {15 * time.Millisecond, 1},
		"the shard is busy": {time.Millisecond, 1500},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewSteadyCluster(t)
			for _, n := range c.Nodes[West] {
				n.Machine.Slowness = setting.disk
			}
			slowGreetings(c)
			handOverAndBack(c, setting.bytes)
		})
	}
}

// slowGreetings holds up the lane that West's greetings take.
func slowGreetings(c *Cluster) {
	usual, extra := c.Delay, time.Duration(0)
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		if extra = 0; topic == machine.TopicMirrorBeat && from.Site == machine.West {
			extra = 15 * time.Millisecond
		}
	}
	c.Delay = func(from, to machine.Peer) time.Duration { return usual(from, to) + extra }
}

func handOverAndBack(c *Cluster, bytes int) {
	const roundTrip, election = 74 * time.Millisecond, 20 * time.Millisecond
	usual := trade(c, bytes, time.Second)
	leader, peerShard := c.Leader(East, 0), c.Leader(West, 0)
	bystander := c.Nodes[West][0]
	if bystander == peerShard {
		bystander = c.Nodes[West][1]
	}
	for i := range 2 {
		// It has no use for that link, but it hands over for it, and takes the shard back after.
		if c.Heal(); i == 0 {
			c.Blocked = func(from, to machine.Peer) bool { return from == leader.Peer && to == bystander.Peer }
		}
		c.Run(1500 * time.Millisecond)
		before := c.Leader(East, 0)
		worst := trade(c, bytes, 3*time.Second)
		Equal(c, "that the leader changed", c.Leader(East, 0) != before, true)
		for kind, extra := range (Slowest{"a write": election, "a remote write": election + roundTrip, "a remote read of it": election + roundTrip}) {
			if worst[kind] > usual[kind]+extra {
				c.Errorf("%s took %v, and usually at most %v", kind, worst[kind], usual[kind])
			}
		}
	}
}

func TestNodesThatSlowDownTogetherKeepTheirShards(t *testing.T) {
	c := NewSteadyCluster(t)
	c.KeepsItsLeaders(func() {
		for range 4 {
			for _, slowness := range []time.Duration{time.Millisecond, 50 * time.Millisecond} {
				for _, n := range c.Nodes[East] {
					n.Machine.Slowness = slowness
				}
				c.Stream(East, "east", 2100*time.Millisecond, func(*Node, *pb.Response) {})
			}
		}
	})
}

// Its heartbeats still arrive, so its followers have no reason of their own to give it up.
func TestALeaderWhoseEntriesDoNotArriveIsReplaced(t *testing.T) {
	c := NewSteadyCluster(t)
	old, others := c.LeaderOf(East, "east")
	var stuck bool
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, _ []byte) {
		stuck = from.Peer == old.Peer && to.Site == machine.East && topic.Lane() == machine.LaneData
	}
	c.Blocked = func(_, _ machine.Peer) bool { return stuck }
	c.Eventually("a write", func() bool { return c.DoAt(others[0], Put("east", "a", "1", "key")).GetCommit() != nil })
	c.Heal()
	c.Eventually("the old leader leads again", func() bool { return len(old.Core.Vitals().Led) == 1 })
}
