package copies

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// startIgnoredCopies starts copies of nodes of East at other addresses, while the originals run.
func startIgnoredCopies(c *Cluster, originals []*Node) (copies []*Node) {
	for _, n := range originals {
		twin := &Node{Name: n.Name, Peer: machine.Peer{Site: n.Peer.Site, Address: "later-" + n.Peer.Address}}
		c.StartNode(East, twin, n.Synced())
		c.Cleanup(twin.Kill)
		copies = append(copies, twin)
	}
	c.Run(10 * time.Second)
	return copies
}

func demandCopiesStillIgnored(c *Cluster, originals []*Node) {
	c.Helper()
	c.Heal()
	c.Run(30 * time.Second)
	for _, n := range slices.Concat(c.Nodes[East], originals) {
		Equal(c, "that "+n.Name+" has ended", n.Machine.Dead(), false)
		Equal(c, "that "+n.Name+" takes a write", c.DoAt(n, Put("acme", "x", "2", "")).GetError() == nil, true)
	}
	for _, n := range originals {
		Equal(c, "that the copy is ignored", c.HasAlarm(East, "ignores the one at later-"+n.Peer.Address), true)
	}
}

// The node that restarts hears only the copies for a while.
func TestARestartBesideTwoIgnoredCopiesStopsNothing(t *testing.T) {
	for _, deafFor := range []time.Duration{2 * time.Second, 20 * time.Second} {
		t.Run(fmt.Sprint(deafFor), func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			c.Create("acme", East)
			originals, third := c.Nodes[East][:2], c.Nodes[East][2]
			startIgnoredCopies(c, originals)
			c.Must(East, Put("acme", "x", "1", ""))

			c.Blocked = func(from, to machine.Peer) bool { return IsAt(originals, from) && to == third.Peer }
			c.RestartNode(East, third)
			c.Run(deafFor)
			demandCopiesStillIgnored(c, originals)
		})
	}
}

// Nobody is left to tell the copies that their names are taken, and every node hears them first.
func TestEveryNodeRestartsBesideIgnoredCopies(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	all, originals := c.Nodes[East], c.Nodes[East][:2]
	startIgnoredCopies(c, originals)

	for _, n := range all {
		n.Crash()
	}
	c.Run(5 * time.Second)
	c.Blocked = func(from, to machine.Peer) bool { return from != to && IsAt(all, from) && IsAt(all, to) }
	c.StartRegion(East)
	c.Run(time.Second)
	demandCopiesStillIgnored(c, originals)
}

// The copies greet the next controller before any original does.
func TestANewControllerIgnoresTheCopiesThatItsNodeIgnores(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	leader := c.Leader(East, replica.DirectoryGroup)
	originals := Without(c.Nodes[East], []*Node{leader})
	startIgnoredCopies(c, originals)

	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicDirectory })
	ofDirectory := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool {
		return ofDirectory(from, to) && IsAt(originals, from) && IsAt(originals, to)
	}
	leader.Crash()
	c.Run(3 * time.Second)
	c.StartNode(East, leader, leader.Disk)
	demandCopiesStillIgnored(c, originals)
}

// The copies' first heartbeats reach a node that does not hear the originals, before any other has answered.
func TestCopiesThatStartBesideANodeWhichMissesTheOriginalsAreIgnored(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	originals, third := c.Nodes[East][:2], c.Nodes[East][2]
	c.Blocked = func(from, to machine.Peer) bool { return IsAt(originals, from) && to == third.Peer }
	c.Run(5 * time.Second)
	startIgnoredCopies(c, originals)
	demandCopiesStillIgnored(c, originals)
}

// onAddedNodes moves East from two founders to nodes that no settings name, so that copies of those find each other.
func onAddedNodes(t *testing.T) (c *Cluster, added []*Node, third *Node) {
	c = NewCluster(t, TwoSites)
	c.Create("acme", East)
	order := func(n *Node, change string) {
		request := &pb.ChangeNodeRequest{Name: n.Name, Change: change}
		c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: request}})
	}
	for i, founder := range c.Nodes[East][:2] {
		name := fmt.Sprint("east-", 3+i)
		n := &Node{Name: name, Peer: machine.Peer{Site: machine.East, Address: name + ":1"}}
		c.StartNode(East, n, memfs.NewCrashable())
		c.Cleanup(n.Kill)
		c.Run(3 * time.Second)
		order(n, "add")
		order(founder, "drain")
		c.Run(15 * time.Second)
		added = append(added, n)
	}
	return c, added, c.Nodes[East][2]
}

// cutBesideCopiesOfAddedNodes cuts the third node from the originals.
func cutBesideCopiesOfAddedNodes(t *testing.T) (c *Cluster, originals, copies []*Node) {
	c, originals, third := onAddedNodes(t)
	copies = startIgnoredCopies(c, originals)
	c.Blocked = func(from, to machine.Peer) bool {
		return IsAt(originals, from) && to == third.Peer || from == third.Peer && IsAt(originals, to)
	}
	c.Run(10 * time.Second)
	return c, originals, copies
}

func TestCopiesThatHaveFoundEachOtherStayIgnoredInACut(t *testing.T) {
	c, originals, _ := cutBesideCopiesOfAddedNodes(t)
	demandCopiesStillIgnored(c, originals)
}

func TestCopiesThatRestartInACutStayIgnored(t *testing.T) {
	c, originals, copies := cutBesideCopiesOfAddedNodes(t)
	for _, n := range copies {
		c.RestartNode(East, n)
	}
	c.Run(10 * time.Second)
	demandCopiesStillIgnored(c, originals)
}

func TestAnEmptyNodeIgnoresCopiesThatRestartWithIt(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	restartCopiesWithAnEmptyNode(c, c.Nodes[East][:2], c.Nodes[East][2])
}

// Its settings have the addresses of founders only.
func TestAnEmptyNodeIgnoresCopiesOfAddedNodes(t *testing.T) {
	restartCopiesWithAnEmptyNode(onAddedNodes(t))
}

// restartCopiesWithAnEmptyNode has that node hear the copies before anybody has told them again.
func restartCopiesWithAnEmptyNode(c *Cluster, originals []*Node, third *Node) {
	copies := startIgnoredCopies(c, originals)
	c.Blocked = func(from, to machine.Peer) bool { return IsAt(originals, from) && !IsAt(originals, to) }
	third.Kill()
	c.StartNode(East, third, memfs.NewCrashable())
	for _, n := range copies {
		c.RestartNode(East, n)
	}
	c.Run(300 * time.Millisecond)
	demandCopiesStillIgnored(c, originals)
}
