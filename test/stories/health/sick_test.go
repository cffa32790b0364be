package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// sickness starves a node of one thing, and returns what ends that.
type sickness func(c *Cluster, n *Node) (cure func())

var sicknesses = map[string]sickness{
	"disk": func(_ *Cluster, n *Node) func() {
		n.Machine.Slowness = 200 * time.Millisecond
		return func() { n.Machine.Slowness = time.Millisecond }
	},
	"processor": func(_ *Cluster, n *Node) func() {
		return n.Machine.Throttle(5*time.Millisecond, 110*time.Millisecond)
	},
	"memory": func(_ *Cluster, n *Node) func() { // Whatever a worker reads has been paged out.
		n.Machine.ComputeTime = 200 * time.Millisecond
		return func() { n.Machine.ComputeTime = sim.UsualComputeTime }
	},
	"link": func(c *Cluster, n *Node) func() {
		usual := c.Delay
		c.Delay = func(from, to machine.Peer) time.Duration {
			if (from == n.Peer) != (to == n.Peer) {
				return usual(from, to) + 25*time.Millisecond
			}
			return usual(from, to)
		}
		return func() { c.Delay = usual }
	},
}

// latencies are those of the requests that succeeded.
type latencies struct{ writes, reads []time.Duration }

func p99(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)*99/100]
}

// shop writes 100 times a second at the leader, and reads each write with its token at the node that reader chooses.
func shop(c *Cluster, d time.Duration, reader func(leader *Node) *Node) (took latencies) {
	leader, _ := c.LeaderOf(East, "acme")
	timed := func(n *Node, request *pb.Request, times *[]time.Duration, then func(*pb.Response)) {
		began := c.Now()
		n.Core.Submit("test", []*pb.Request{request}, func(r *pb.Response) {
			if r.GetError() == nil {
				*times = append(*times, c.Now()-began)
				then(r)
			}
		})
	}
	for end := c.Now() + d; c.Now() < end; c.Run(10 * time.Millisecond) {
		if i := slices.IndexFunc(c.Nodes[East], leads); i >= 0 {
			leader = c.Nodes[East][i]
		}
		timed(leader, Put("acme", "order", "1", ""), &took.writes, func(r *pb.Response) {
			get := Get("acme", "order", r.GetCommit().GetToken())
			c.After(0, func() { timed(reader(leader), get, &took.reads, func(*pb.Response) {}) })
		})
	}
	return took
}

func leads(n *Node) bool { return !n.Machine.Dead() && len(n.Core.Vitals().Led) > 0 }

// asAClient reads at each follower in turn, unless that has asked for no reads.
func asAClient(c *Cluster) func(*Node) *Node {
	return func(leader *Node) *Node {
		for range 3 {
			if n := c.Next(East); n != leader && len(n.Core.Behind()) == 0 {
				return n
			}
		}
		return leader
	}
}

// named returns the nodes that East's alarms of one kind name.
func named(c *Cluster, code alarm.Code) string {
	var names []string
	alarms := c.Status(East).Alarms
	for _, n := range c.Nodes[East] {
		if slices.ContainsFunc(alarms, func(a string) bool { return code.In([]string{a}) && strings.Contains(a, n.Name) }) {
			names = append(names, n.Name)
		}
	}
	return strings.Join(names, " ")
}

func TestOneSickNodeIsPassedOverWithinTenSecondsAndNamed(t *testing.T) {
	for name, starve := range sicknesses {
		for _, role := range []string{"leader", "follower"} {
			t.Run(fmt.Sprintf("the %s of a %s", name, role), func(t *testing.T) {
				c := NewCluster(t, WithOneLog)
				sick, follower, _ := c.WithAFollower()
				if role == "follower" {
					sick = follower
				}
				usual := shop(c, 3*time.Second, asAClient(c))
				cure := starve(c, sick)
				shop(c, 10*time.Second, asAClient(c))
				now := shop(c, 5*time.Second, asAClient(c))
				if len(now.reads) < 490 || p99(now.reads) > 2*p99(usual.reads) || p99(now.writes) > 2*p99(usual.writes) {
					t.Errorf("%d reads; their p99 went from %v to %v, and that of writes from %v to %v",
						len(now.reads), p99(usual.reads), p99(now.reads), p99(usual.writes), p99(now.writes))
				}
				Equal(c, "the sick node", named(c, alarm.NodeSick), sick.Name)
				Equal(c, "that it leads the directory", c.Leader(East, replica.DirectoryGroup) == sick, false)

				cure()
				shop(c, 12*time.Second, asAClient(c))
				Equal(c, "the sick node, once it is cured", named(c, alarm.NodeSick), "")
				Equal(c, "the shards that it wants no reads of", len(sick.Core.Behind()), 0)
			})
		}
	}
}

// delayEntries has a node get its Raft messages late, and all else on time.
func delayEntries(c *Cluster, n *Node) {
	usual, late := c.Delay, false
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, _ []byte) {
		late = to == n.Peer && topic == machine.TopicRaft
	}
	c.Delay = func(from, to machine.Peer) time.Duration {
		if late {
			return 300 * time.Millisecond
		}
		return usual(from, to)
	}
}

func TestASickNodePassesOnTheReadsThatWouldWaitForIt(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	_, sick, _ := c.WithAFollower()
	delayEntries(c, sick)
	there := func(*Node) *Node { return sick }
	shop(c, 10*time.Second, there)
	if took := p99(shop(c, 3*time.Second, there).reads); took > 10*time.Millisecond {
		t.Errorf("reads with a token take %v there", took)
	}
}

// neverSick looks at every node all the time, since the status would show only a verdict that lasts.
func neverSick(c *Cluster) {
	for _, n := range c.EveryNode() {
		if !n.Machine.Dead() && n.Core.Vitals().Health.Sick {
			c.Errorf("%s is found sick: %+v", n.Name, n.Core.Vitals().Health)
			return
		}
	}
	c.After(time.Second, func() { neverSick(c) })
}

func TestNodesThatAreAllAlikeAreNotSick(t *testing.T) {
	for name, starve := range sicknesses {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, WithOneLog)
			c.WithAFollower()
			neverSick(c)
			for _, n := range c.Nodes[East] {
				starve(c, n)
			}
			shop(c, 30*time.Second, asAClient(c))
		})
	}
}

func TestCallersCannotMakeANodeSickOrMoveItsLeadership(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			c := NewCluster(t, WithOneLog)
			busy, follower, _ := c.WithAFollower()
			if role == "follower" {
				busy = follower
			}
			neverSick(c)
			terms := c.RaftTerms()
			var spent time.Duration
			busy.Machine.Processor = &sim.Processor{Spent: func() time.Duration { return spent }}
			var flood func()
			flood = func() {
				busy.Machine.Post(func() { spent += 80 * time.Millisecond })
				c.After(90*time.Millisecond, flood)
			}
			flood()
			shop(c, 30*time.Second, asAClient(c))
			Equal(c, "the sum of the terms", c.RaftTerms(), terms)
		})
	}
}

func TestANodeThatCatchesUpAfterARestartIsNotSick(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	_, restarted, _ := c.WithAFollower()
	neverSick(c)
	atTheLeader := func(leader *Node) *Node { return leader }
	restarted.Crash()
	shop(c, 5*time.Second, atTheLeader)
	c.StartNode(East, restarted, restarted.Disk)
	delayEntries(c, restarted)
	shop(c, 10*time.Second, atTheLeader)
	Equal(c, "that it is current", restarted.Core.Ready(), true)
}

func TestReplicasLeaveANodeThatStaysSick(t *testing.T) {
	c := NewClusterOf(t, 4, WithOneLog, func(config *core.Config) { config.ReplaceAfter = 10 * time.Second })
	c.Create("acme", East)
	sick := NodesHolding(c, East, 0)[2]
	sicknesses["memory"](c, sick)
	atTheLeader := func(leader *Node) *Node { return leader }
	shop(c, 10*time.Second, atTheLeader)
	Equal(c, "that it keeps its replica at first", slices.Contains(NodesHolding(c, East, 0), sick), true)
	for range 3 {
		shop(c, 20*time.Second, atTheLeader)
		Equal(c, "that it has a replica", slices.Contains(NodesHolding(c, East, 0), sick), false)
		Equal(c, "the sick node", named(c, alarm.NodeSick), sick.Name)
	}
	Equal(c, "the replicas", len(NodesHolding(c, East, 0)), 3)
}

func TestASlowLeaderGivesWayBeforeTheUpgradeAndIsNamedAfterIt(t *testing.T) {
	c := NewCluster(t, WithOneLog, BeforeUpgrade)
	c.Create("acme", East)
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		Equal(c, "that it knocks where the last release has no lane", topic == machine.TopicKnock, false)
	}
	c.RollNodes()
	c.Run(10 * time.Second)
	sick, _ := c.LeaderOf(East, "acme")
	sick.Machine.Slowness = time.Second // Until the upgrade is finished, only a disk that keeps hanging is noticed.
	shop(c, 20*time.Second, asAClient(c))
	Equal(c, "that it leads", leads(sick), false)
	c.Sent = nil
	c.FinishUpgrade()
	shop(c, 10*time.Second, asAClient(c))
	Equal(c, "the sick node", named(c, alarm.NodeSick), sick.Name)
}

// Until the upgrade is finished, nodes compare only their syncs, and only when those are many. So the lead may come back.
func TestALeaderWithFewSlowSyncsGivesWayBeforeTheUpgrade(t *testing.T) {
	WithSeeds(t, 4, func(t *testing.T) {
		c := NewCluster(t, WithOneLog, BeforeUpgrade)
		c.Create("acme", East)
		c.RollNodes()
		c.Run(10 * time.Second)
		sick, _ := c.LeaderOf(East, "acme")
		sicknesses["disk"](c, sick)
		for began := c.Now(); leads(sick); shop(c, 500*time.Millisecond, asAClient(c)) {
			Equal(c, "that it has led for 20 s", c.Now()-began > 20*time.Second, false)
		}
	})
}

func TestASickNodeIsNamedThoughItsShardsRest(t *testing.T) {
	for name, role := range map[string]string{"processor": "leader", "memory": "follower"} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, WithOneLog, func(c *core.Config) { c.ActsLarge = true })
			sick, follower, _ := c.WithAFollower()
			if role == "follower" {
				sick = follower
			}
			shop(c, 5*time.Second, asAClient(c))
			sicknesses[name](c, sick)
			shop(c, 15*time.Second, asAClient(c))
			Equal(c, "the sick node", named(c, alarm.NodeSick), sick.Name)
		})
	}
}
