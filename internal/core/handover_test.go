package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// slowest is the longest that each kind of request has taken.
type slowest map[string]time.Duration

// trade writes both regions' tenants through every node, and reads each write in the other region.
func (c *cluster) trade(bytes int, lasts time.Duration) slowest {
	worst := slowest{}
	timed := func(kind string, n *node, request *pb.Request, then func(*pb.Response)) {
		began := c.Now()
		n.core.Submit("test", []*pb.Request{request}, func(r *pb.Response) {
			if r.GetError() != nil {
				c.Errorf("%s: %v", kind, r)
			}
			worst[kind] = max(worst[kind], c.Now()-began)
			then(r)
		})
	}
	for i, end := 0, c.Now()+lasts; c.Now() < end; i++ {
		for _, owner := range []pb.Region{east, west} {
			here, there := c.nodes[owner][i%3], c.nodes[owner.Other()][i%3]
			timed("a remote write", there, put(owner.Name(), "far", "1", ""), func(*pb.Response) {})
			timed("a write", here, put(owner.Name(), "near", noise(i, bytes), ""), func(r *pb.Response) {
				timed("a remote read of it", there, get(owner.Name(), "near", r.GetCommit().GetToken()), func(*pb.Response) {})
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
			c := newSteadyCluster(t)
			for _, n := range c.nodes[west] {
				n.machine.Slowness = setting.disk
			}
			c.slowGreetings()
			c.handOverAndBack(setting.bytes)
		})
	}
}

// slowGreetings holds up the lane that West's greetings take.
func (c *cluster) slowGreetings() {
	usual, extra := c.Delay, time.Duration(0)
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		if extra = 0; topic == machine.TopicMirrorBeat && from.Site == machine.West {
			extra = 15 * time.Millisecond
		}
	}
	c.Delay = func(from, to machine.Peer) time.Duration { return usual(from, to) + extra }
}

func (c *cluster) handOverAndBack(bytes int) {
	const roundTrip, election = 74 * time.Millisecond, 20 * time.Millisecond
	usual := c.trade(bytes, time.Second)
	leader, peerShard := c.leader(east, 0), c.leader(west, 0)
	bystander := c.nodes[west][0]
	if bystander == peerShard {
		bystander = c.nodes[west][1]
	}
	for i := range 2 {
		// It has no use for that link, but it hands over for it, and takes the shard back after.
		if c.heal(); i == 0 {
			c.Blocked = func(from, to machine.Peer) bool { return from == leader.peer && to == bystander.peer }
		}
		c.Run(1500 * time.Millisecond)
		before := c.leader(east, 0)
		worst := c.trade(bytes, 3*time.Second)
		equal(c, "that the leader changed", c.leader(east, 0) != before, true)
		for kind, extra := range (slowest{"a write": election, "a remote write": election + roundTrip, "a remote read of it": election + roundTrip}) {
			if worst[kind] > usual[kind]+extra {
				c.Errorf("%s took %v, and usually at most %v", kind, worst[kind], usual[kind])
			}
		}
	}
}

func TestNodesThatSlowDownTogetherKeepTheirShards(t *testing.T) {
	c := newSteadyCluster(t)
	c.keepsItsLeaders(func() {
		for range 4 {
			for _, slowness := range []time.Duration{time.Millisecond, 50 * time.Millisecond} {
				for _, n := range c.nodes[east] {
					n.machine.Slowness = slowness
				}
				c.stream(east, "east", 2100*time.Millisecond, func(*node, *pb.Response) {})
			}
		}
	})
}

// Its heartbeats still arrive, so its followers have no reason of their own to give it up.
func TestALeaderWhoseEntriesDoNotArriveIsReplaced(t *testing.T) {
	c := newSteadyCluster(t)
	old, others := c.leaderOf(east, "east")
	var stuck bool
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, _ []byte) {
		stuck = from.Peer == old.peer && to.Site == machine.East && topic.Lane() == machine.LaneData
	}
	c.Blocked = func(_, _ machine.Peer) bool { return stuck }
	c.eventually("a write", func() bool { return c.doAt(others[0], put("east", "a", "1", "key")).GetCommit() != nil })
	c.heal()
	c.eventually("the old leader leads again", func() bool { return len(old.core.Vitals().Led) == 1 })
}
