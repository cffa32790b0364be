package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// narrowLink has each connection between the regions carry only so many bytes a second.
func (c *cluster) narrowLink(bytesPerSecond int) {
	type connection struct {
		from, to machine.Peer
		lane     machine.Lane
	}
	busyUntil, usual := map[connection]time.Duration{}, c.Delay
	var queued time.Duration
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if queued = 0; from.Site != to.Site {
			on := connection{from.Peer, to, topic.Lane()}
			busyUntil[on] = max(busyUntil[on], c.Now()) + time.Duration(len(body))*time.Second/time.Duration(bytesPerSecond)
			queued = busyUntil[on] - c.Now()
		}
	}
	c.Delay = func(from, to machine.Peer) time.Duration { return usual(from, to) + queued }
}

func largePut(tenant string, i int, idempotencyKey string) *pb.Request {
	return put(tenant, fmt.Sprint(i), noise(i, 500<<10), idempotencyKey)
}

// sendAll sends requests to a node at once. Each place of the result is filled when its answer comes.
func (c *cluster) sendAll(n *node, requests ...*pb.Request) (responses []*pb.Response, await func()) {
	responses, left := make([]*pb.Response, len(requests)), len(requests)
	for i, request := range requests {
		n.core.Submit("test", []*pb.Request{request}, func(r *pb.Response) { responses[i], left = r.CloneVT(), left-1 })
	}
	return responses, func() { c.RunUntil(time.Minute, func() bool { return left == 0 }) }
}

func TestLargeRemoteWritesGetTimeForTheirSize(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]struct{ writes, bytesPerSecond int }{
		"one on a slow link": {1, 512 << 10}, "more than may cross at once": {10, 2 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSteadyCluster(t)
			c.narrowLink(load.bytesPerSecond)
			leader, others := c.leaderOf(west, "east")
			for _, n := range []*node{leader, others[0]} {
				var requests []*pb.Request
				for i := range load.writes {
					requests = append(requests, largePut("east", i, fmt.Sprint(n.name, i)))
				}
				responses, await := c.sendAll(n, requests...)
				c.Run(100 * time.Millisecond)
				c.must(west, put("east", "small", "1", "")) // it does not wait behind them
				await()
				for _, r := range responses {
					equal(c, "the error at "+n.name, r.GetError(), nil)
				}
				c.converge()
			}
			equal(c, "seq", c.tenant(east, "east").Seq, uint64(2*(load.writes+1)))
		})
	}
}

func TestALargeRemoteWriteWaitsForASlowCommit(t *testing.T) {
	c := newSteadyCluster(t)
	usual, slow := c.Delay, false
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		slow = from.Site == machine.East && topic == machine.TopicRaft && len(body) > 100<<10
	}
	c.Delay = func(from, to machine.Peer) time.Duration {
		if slow {
			return 1500 * time.Millisecond
		}
		return usual(from, to)
	}
	c.must(west, largePut("east", 0, ""))
}

// The cut falls at every stage of the write, and the link delivers what it held when it heals.
func TestALargeRemoteWriteInACutIsRefusedPromptlyAndNeverAppliedLate(t *testing.T) {
	c := newSteadyCluster(t)
	c.narrowLink(2 << 20)
	narrow := c.Delay
	for after := time.Duration(0); after < 700*time.Millisecond; after += 70 * time.Millisecond {
		cutAt := c.Now() + after
		healAt := cutAt + 3*time.Second
		c.Delay = func(from, to machine.Peer) time.Duration {
			takes := narrow(from, to)
			if crosses := from.Site != to.Site && from.Site != machine.Witness && to.Site != machine.Witness; crosses && c.Now()+takes > cutAt {
				return max(takes, healAt-c.Now())
			}
			return takes
		}
		before := c.tenant(east, "east").Seq
		e := c.do(west, largePut("east", 0, "")).GetError()
		if waited := c.Now() - cutAt; waited > time.Second {
			t.Fatalf("with a cut after %v, the answer came %v into the cut", after, waited)
		}
		c.Run(50 * time.Millisecond)
		answered := c.tenant(east, "east").Seq
		c.Run(healAt - c.Now() + time.Second)
		c.converge()
		equal(c, "seq after the heal", c.tenant(east, "east").Seq, answered)
		if e != nil && !e.OutcomeUnknown {
			equal(c, "seq after a refusal", answered, before)
		}
		if after < 400*time.Millisecond && (e == nil || e.OutcomeUnknown) {
			t.Fatalf("the body never crossed, but the answer is %v", e)
		}
	}
}

func TestALargeRemoteWriteThatWaitedInAFrozenNodeIsNotApplied(t *testing.T) {
	c := newSteadyCluster(t)
	leader, others := c.leaderOf(west, "east")
	leader.machine.TimerLag = 10 * time.Millisecond
	c.After(50*time.Millisecond, leader.machine.Pause) // the body has crossed, and its idempotency record has not
	equal(c, "outcome unknown", c.doAt(others[0], largePut("east", 0, "")).GetError().GetOutcomeUnknown(), true)
	c.Run(300 * time.Millisecond) // any longer, and the receiver would have dropped the body
	leader.machine.Resume()
	c.Run(time.Second)
	equal(c, "seq", c.tenant(east, "east").Seq, 0)
}
