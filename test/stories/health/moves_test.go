package health

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func twelveShards(config *core.Config) {
	config.Shards = 12
	config.ReplaceAfter = 10 * time.Second
}

// startMore starts three more nodes in East, which are no founders.
func startMore(c *Cluster) (more []*Node) {
	for i := 3; i < 6; i++ {
		name := fmt.Sprint("east-", i)
		n := &Node{Name: name, Peer: machine.Peer{Site: machine.East, Address: name + ":1"}}
		c.StartNode(East, n, memfs.NewCrashable())
		more = append(more, n)
	}
	c.Nodes[East] = append(c.Nodes[East], more...)
	return more
}

func change(c *Cluster, what string, nodes ...*Node) {
	for _, n := range nodes {
		order := &pb.ChangeNodeRequest{Name: n.Name, Change: what}
		c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: order}})
	}
}

// shortShards counts those that lack three voters, apart from these nodes.
func shortShards(c *Cluster, useless ...*Node) (short int) {
	routes := c.Routes(East)
	for _, route := range routes.Shards {
		voters := slices.DeleteFunc(slices.Clone(route.Copies), func(i uint32) bool {
			return slices.ContainsFunc(useless, func(n *Node) bool { return n.Name == routes.Nodes[i].Name })
		})
		if len(voters) < 3 {
			short++
		}
	}
	return short
}

func votes(n *Node) bool {
	return slices.ContainsFunc(n.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool {
		return slices.Contains(r.Voters, n.Name)
	})
}

func TestANodeThatCannotBeDialledIsNamedAndHoldsUpNoRepair(t *testing.T) {
	for which := range 3 {
		t.Run(fmt.Sprint(which), func(t *testing.T) {
			c := NewCluster(t, twelveShards)
			more := startMore(c)
			walled, dead := more[which], c.Nodes[East][1]
			walled.Machine.Undialable = true
			c.Run(time.Second)
			change(c, "add", more...)
			c.Run(7 * time.Second)
			Equal(c, "the sick node", named(c, alarm.NodeSick), walled.Name)
			dead.Kill()
			c.Run(30 * time.Second)
			Equal(c, "the shards that lack a replica", shortShards(c, walled, dead), 0)
			Equal(c, "the sick node, later", named(c, alarm.NodeSick), walled.Name)

			walled.Machine.Undialable = false
			c.Run(2 * time.Second)
			Equal(c, "the sick node, once it can be dialled", named(c, alarm.NodeSick), "")
			c.Eventually("it has replicas", func() bool { return votes(walled) })
		})
	}
}

func TestAControllerThatCanDialNobodyBlamesNobody(t *testing.T) {
	c := NewCluster(t)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicKnock })
	c.RestartNode(East, c.Leader(East, replica.DirectoryGroup))
	c.Run(20 * time.Second)
	Equal(c, "the sick nodes", named(c, alarm.NodeSick), "")
}

func TestAMoveThatGetsNowhereIsGivenUpAndHoldsUpNoRepair(t *testing.T) {
	for which := range 3 {
		t.Run(fmt.Sprint(which), func(t *testing.T) {
			c := NewCluster(t, twelveShards)
			more := startMore(c)
			deaf, dead := more[which], c.Nodes[East][1]
			c.Starve(deaf, machine.TopicSnapshot)
			c.Run(time.Second)
			change(c, "add", more...)
			c.Run(10 * time.Second)
			dead.Kill()
			c.Run(45 * time.Second)
			Equal(c, "the shards that lack a replica", shortShards(c, deaf, dead), 0)
			Equal(c, "the node that moves are stuck at", named(c, alarm.MoveStuck), deaf.Name)

			c.Heal()
			c.Eventually("it has replicas", func() bool { return votes(deaf) })
			c.Eventually("the alarm ends", func() bool { return named(c, alarm.MoveStuck) == "" })
		})
	}
}

func TestASlowMoveIsNotGivenUp(t *testing.T) {
	c := NewClusterOf(t, 4, WithOneLog)
	c.Create("acme", East)
	for i := range 25 {
		c.Must(East, Put("acme", fmt.Sprint("page-", i), Noise(i, 4<<10), ""))
	}
	c.SlowTopic(East, machine.TopicSnapshot, time.Second)
	drained := NodesHolding(c, East, 0)[2]
	change(c, "drain", drained)
	began := c.Now()
	c.Eventually("the drain ends", func() bool {
		Equal(c, "the node that moves are stuck at", named(c, alarm.MoveStuck), "")
		return !slices.Contains(NodesHolding(c, East, 0), drained)
	})
	Equal(c, "that the move was slow", c.Now()-began > time.Minute, true)
}

func TestAReplicaIsRebuiltOnASickNodeIfThereIsNoOther(t *testing.T) {
	c := NewClusterOf(t, 4, WithOneLog, func(config *core.Config) { config.ReplaceAfter = 10 * time.Second })
	c.Create("acme", East)
	sick := NodesHolding(c, East, 0)[2]
	cure := sicknesses["memory"](c, sick)
	shop(c, 30*time.Second, func(leader *Node) *Node { return leader })
	Equal(c, "that it has a replica", votes(sick), false)
	cure()
	dead := NodesHolding(c, East, 0)[1]
	dead.Kill()
	c.Run(20 * time.Second)
	Equal(c, "the shards that lack a replica", shortShards(c, dead), 0)
}

func TestADrainEndsWithoutTheNodeThatIsLeaving(t *testing.T) {
	c := NewClusterOf(t, 4, WithOneLog)
	c.Create("acme", East)
	drained := NodesHolding(c, East, 0)[2]
	drained.Machine.HangDisk()
	c.Must(East, Put("acme", "a", "1", ""))
	c.Run(5 * time.Second)
	change(c, "drain", drained)
	c.Run(15 * time.Second)
	Equal(c, "the shards that lack a replica", shortShards(c, drained), 0)
	list := &pb.Request{Body: &pb.Request_ListNodes{ListNodes: &pb.ListNodesRequest{}}}
	nodes := c.Must(East, list).GetListNodes().Items
	isDrained := func(n *pb.Node) bool { return n.Name == drained.Name && n.State == "drained" }
	Equal(c, "that it is drained", slices.ContainsFunc(nodes, isDrained), true)
}

// slowlyReplace has a node's replicas copied to the others of a region of four, and returns those that were ever
// unready.
func slowlyReplace(c *Cluster, leaving *Node, how string) (unready []*Node) {
	c.SlowTopic(East, machine.TopicSnapshot, time.Second)
	change(c, how, leaving)
	for end := c.Now() + time.Minute; c.Now() < end && shortShards(c, leaving) > 0; c.Run(20 * time.Millisecond) {
		for _, n := range Without(c.Nodes[East], []*Node{leaving}) {
			if (!n.Core.Ready() || n.Core.Avoided()) && !slices.Contains(unready, n) { // as /readyz judges
				unready = append(unready, n)
			}
		}
	}
	Equal(c, "the shards that lack a replica", shortShards(c, leaving), 0)
	return unready
}

func TestARoutineMoveMakesNoNodeUnready(t *testing.T) {
	c := NewClusterOf(t, 4, twelveShards)
	c.Run(5 * time.Second)
	Equal(c, "the nodes that were unready", len(slowlyReplace(c, c.Nodes[East][3], "drain")), 0)
}

// Its shards have two replicas meanwhile, so no other node may be stopped.
func TestANodeThatReplacesADeadOneIsUnready(t *testing.T) {
	c := NewClusterOf(t, 4, twelveShards)
	c.Run(5 * time.Second)
	dead := c.Nodes[East][3]
	dead.Kill()
	c.Run(5 * time.Second)
	Equal(c, "that some node was unready", len(slowlyReplace(c, dead, "remove")) > 0, true)
}
