package requests

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// persist writes East's tenant through each of the nodes, again and again, and repeats what fails as a
// client would. It returns the longest that a write through each node took.
func persist(c *Cluster, through []*Node, keyed bool) Slowest {
	worst := Slowest{}
	var try func(n *Node, request *pb.Request, began time.Duration)
	try = func(n *Node, request *pb.Request, began time.Duration) {
		n.Core.Submit("test", []*pb.Request{request}, func(r *pb.Response) {
			worst[n.Name] = max(worst[n.Name], c.Now()-began)
			if r.GetError() != nil {
				c.After(20*time.Millisecond, func() { try(n, request, began) })
			}
		})
	}
	for end := c.Now() + 3*time.Second; c.Now() < end; c.Run(20 * time.Millisecond) {
		for _, n := range through {
			request := Put("east", "a", "1", "")
			if keyed {
				request.GetCommit().IdempotencyKey = pb.NilIfEmpty(fmt.Sprint(n.Name, c.Now()))
			}
			try(n, request, c.Now())
		}
	}
	c.Run(4 * time.Second)
	return worst
}

// The clock is simulated, so these times count timers and round trips, and nothing else. Half the nodes
// have no replica of the shard. A write with no key must also wait until it can no longer start at the old leader.
func TestALeaderThatStopsCostsItsTenantsLittleTime(t *testing.T) {
	t.Parallel()
	for keyed, limit := range map[bool]time.Duration{true: 700 * time.Millisecond, false: 1200 * time.Millisecond} {
		t.Run(fmt.Sprint("keyed=", keyed), func(t *testing.T) {
			c := NewClusterOf(t, 6, func(config *core.Config) { config.Shards = 1 })
			c.Create("east", East)
			c.Run(10 * time.Second)
			leader, others := c.LeaderOf(East, "east")
			c.After(500*time.Millisecond, leader.Machine.Pause)
			waits := persist(c, append(others, c.Nodes[West]...), keyed)
			for name, wait := range waits {
				if wait > limit {
					t.Errorf("a write through %s took %v", name, wait)
				}
			}
		})
	}
}

// Clients can still reach the node, and repeat what it refuses at another.
func TestANodeThatIsUnpluggedDoesNotHoldItsClientsWrites(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			c := NewClusterOf(t, 3, func(config *core.Config) { config.Shards = 1 })
			c.Create("east", East)
			c.Run(10 * time.Second)
			unplugged, others := c.LeaderOf(East, "east")
			if role == "follower" {
				unplugged = others[1]
			}
			at := unplugged.Machine.Self().Peer
			c.Blocked = func(from, to machine.Peer) bool { return from == at || to == at }

			var longest time.Duration
			unanswered := 0
			var try func(n *Node, request *pb.Request, began time.Duration)
			try = func(n *Node, request *pb.Request, began time.Duration) {
				n.Core.Submit("test", []*pb.Request{request}, func(r *pb.Response) {
					longest = max(longest, c.Now()-began)
					if r.GetError() != nil {
						c.After(20*time.Millisecond, func() { try(others[0], request, began) })
					} else {
						unanswered--
					}
				})
			}
			for i := range 60 {
				unanswered++
				try(unplugged, Put("east", "a", "1", fmt.Sprint("key", i)), c.Now())
				c.Run(50 * time.Millisecond)
			}
			c.Run(4 * time.Second)
			Equal(c, "the writes with no answer", unanswered, 0)
			if longest > 1200*time.Millisecond {
				t.Errorf("a write took %v", longest)
			}
		})
	}
}
