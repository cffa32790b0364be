package requests

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func wantServedAt(c ShardApart, n *Node) {
	c.Helper()
	if refusal := c.DoAt(n, Put(c.TenantName, "a", "1", "a")).GetError(); refusal != nil {
		c.Fatalf("%s refuses the other cell's write: %v", n.Name, refusal)
	}
	Equal(c.Cluster, "the read's error", c.DoAt(n, Get(c.TenantName, "a", "")).GetError(), nil)
}

func TestANodeServesACellThatOnlyTheDirectorysLeaderCannotHear(t *testing.T) {
	c := NewShardApart(t)
	leader, cell := c.DirectoryLeader(), c.Machines[East]
	c.Blocked = func(from, to machine.Peer) bool {
		return from == leader.Peer && IsAt(cell, to) || IsAt(cell, from) && to == leader.Peer
	}
	c.Run(40 * time.Second)
	for _, n := range Without(c.Seats(), []*Node{leader}) {
		wantServedAt(c, n)
	}
}

func TestANodeServesACellWhoseLeaderAloneItCannotHear(t *testing.T) {
	c := NewShardApart(t)
	leader, asked := c.ShardLeader(), Without(c.Seats(), []*Node{c.DirectoryLeader()})[0]
	c.Blocked = func(from, to machine.Peer) bool { return from == leader.Peer && to == asked.Peer }
	c.Run(40 * time.Second)
	wantServedAt(c, asked)
}

// apartAlarms returns those that a node's status has about two nodes that cannot reach each other.
func apartAlarms(c ShardApart, at *Node) []string {
	status := c.DoAt(at, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus()
	return slices.DeleteFunc(status.Alarms, func(a string) bool { return !alarm.NodesApart.In([]string{a}) })
}

func TestACutBetweenCellsIsGoneRoundAndNamedUntilItHeals(t *testing.T) {
	for name, way := range map[string]struct{ there, back bool }{
		"questions are lost": {there: true}, "answers are": {back: true}, "both are": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewShardApart(t)
			leader, asked := c.ShardLeader(), Without(c.Seats(), []*Node{c.DirectoryLeader()})[0]
			c.Blocked = func(from, to machine.Peer) bool {
				return way.there && from == asked.Peer && to == leader.Peer ||
					way.back && from == leader.Peer && to == asked.Peer
			}
			wantServedAt(c, asked)
			c.Run(10 * time.Second)
			keyless := Put(c.TenantName, "b", "1", "")
			Equal(c.Cluster, "the error of a write with no key", c.DoAt(asked, keyless).GetError(), nil)
			for _, n := range c.Nodes[East] {
				alarms := apartAlarms(c, n)
				said := strings.Join(alarms, " ")
				if len(alarms) != 1 || !strings.Contains(said, leader.Name) || !strings.Contains(said, asked.Name) {
					t.Fatalf("%s says %q of a cut between %s and %s", n.Name, alarms, leader.Name, asked.Name)
				}
			}

			c.Heal()
			c.Run(time.Second)
			c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
				goesRound := topic == machine.TopicDetour || topic == machine.TopicDetourPing
				Equal(c.Cluster, "that it still goes round", goesRound, false)
			}
			wantServedAt(c, asked)
			Equal(c.Cluster, "the alarms", len(apartAlarms(c, asked)), 0)
			c.Run(5 * time.Second)
		})
	}
}

// With a packet always on its way, the two ends are never idle together.
func TestADetourEndsUnderLoad(t *testing.T) {
	c := NewShardApart(t)
	leader, asked := c.ShardLeader(), Without(c.Seats(), []*Node{c.DirectoryLeader()})[0]
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration { return usual(from, to) + 2*time.Millisecond }
	detoured := 0
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		if topic == machine.TopicDetour {
			detoured++
		}
	}
	read := func(d time.Duration) {
		for end := c.Now() + d; c.Now() < end; c.Run(2 * time.Millisecond) {
			asked.Core.Submit("test", []*pb.Request{Get(c.TenantName, "a", "")}, func(*pb.Response) {})
		}
	}
	c.Blocked = func(from, to machine.Peer) bool { return from == leader.Peer && to == asked.Peer }
	read(2 * time.Second)
	Equal(c.Cluster, "that it went round the cut", detoured > 0, true)
	c.Heal()
	read(time.Second)
	detoured = 0
	read(2 * time.Second)
	Equal(c.Cluster, "the packets that still go round", detoured, 0)
}

func TestADetourOutlivesItsThirdNode(t *testing.T) {
	c := NewShardApart(t)
	leader, asked := c.ShardLeader(), Without(c.Seats(), []*Node{c.DirectoryLeader()})[0]
	c.Blocked = func(from, to machine.Peer) bool { return from == leader.Peer && to == asked.Peer }
	var third machine.Peer
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, _ []byte) {
		if topic == machine.TopicDetour && from.Peer == asked.Peer {
			third = to
		}
	}
	wantServedAt(c, asked)
	for _, n := range c.Nodes[East] {
		if n.Peer == third {
			n.Kill()
		}
	}
	c.Run(2 * time.Second)
	Equal(c.Cluster, "the error", c.DoAt(asked, Put(c.TenantName, "b", "1", "")).GetError(), nil)
}

func TestNoCutIsGoneRoundUntilTheUpgradeIsFinished(t *testing.T) {
	c := NewClusterOf(t, 6, AtPreviousLevel)
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		Equal(c, "that a way round is sought", topic == machine.TopicDetourPing, false)
	}
	asked := c.Nodes[East][0]
	c.Blocked = func(_, to machine.Peer) bool { return to == asked.Peer }
	c.DoAt(asked, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}})
	c.Run(3 * time.Second)
}
