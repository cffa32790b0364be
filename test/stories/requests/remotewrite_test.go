package requests

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestLargeRemoteWritesGetTimeForTheirSize(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]struct{ writes, bytesPerSecond int }{
		"one on a slow link": {1, 512 << 10}, "more than may cross at once": {10, 2 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewSteadyCluster(t)
			c.NarrowLink(load.bytesPerSecond)
			leader, others := c.LeaderOf(West, "east")
			for _, n := range []*Node{leader, others[0]} {
				var requests []*pb.Request
				for i := range load.writes {
					requests = append(requests, LargePut("east", i, fmt.Sprint(n.Name, i)))
				}
				responses, await := c.SendAll(n, requests...)
				c.Run(100 * time.Millisecond)
				c.Must(West, Put("east", "small", "1", "")) // it does not wait behind them
				await()
				for _, r := range responses {
					Equal(c, "the error at "+n.Name, r.GetError(), nil)
				}
				c.Converge()
			}
			Equal(c, "seq", c.Tenant(East, "east").Seq, uint64(2*(load.writes+1)))
		})
	}
}

func TestALargeRemoteWriteWaitsForASlowCommit(t *testing.T) {
	c := NewSteadyCluster(t)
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
	c.Must(West, LargePut("east", 0, ""))
}

// The cut falls at every stage of the write, and the link delivers what it held when it heals.
func TestALargeRemoteWriteInACutIsRefusedPromptlyAndNeverAppliedLate(t *testing.T) {
	c := NewSteadyCluster(t)
	c.NarrowLink(2 << 20)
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
		before := c.Tenant(East, "east").Seq
		e := c.Do(West, LargePut("east", 0, "")).GetError()
		if waited := c.Now() - cutAt; waited > time.Second {
			t.Fatalf("with a cut after %v, the answer came %v into the cut", after, waited)
		}
		c.Run(50 * time.Millisecond)
		answered := c.Tenant(East, "east").Seq
		c.Run(healAt - c.Now() + time.Second)
		c.Converge()
		Equal(c, "seq after the heal", c.Tenant(East, "east").Seq, answered)
		if e != nil && !e.OutcomeUnknown {
			Equal(c, "seq after a refusal", answered, before)
		}
		if after < 400*time.Millisecond && (e == nil || e.OutcomeUnknown) {
			t.Fatalf("the body never crossed, but the answer is %v", e)
		}
	}
}

func TestALargeRemoteWriteThatWaitedInAFrozenNodeIsNotApplied(t *testing.T) {
	c := NewSteadyCluster(t)
	leader, others := c.LeaderOf(West, "east")
	leader.Machine.TimerLag = 10 * time.Millisecond
	c.After(50*time.Millisecond, leader.Machine.Pause) // the body has crossed, and its idempotency record has not
	Equal(c, "outcome unknown", c.DoAt(others[0], LargePut("east", 0, "")).GetError().GetOutcomeUnknown(), true)
	c.Run(300 * time.Millisecond) // any longer, and the receiver would have dropped the body
	leader.Machine.Resume()
	c.Run(time.Second)
	Equal(c, "seq", c.Tenant(East, "east").Seq, 0)
}
