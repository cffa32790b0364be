package mirroring

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestALeaderWithABadLinkHandsOverOnce(t *testing.T) {
	t.Parallel()
	for name, blocked := range map[string]func(leader, peerShard, from, to machine.Peer) bool{
		"it cannot send": func(leader, peerShard, from, to machine.Peer) bool {
			return from == leader && to.Site == peerShard.Site
		},
		"it cannot hear": func(leader, peerShard, from, to machine.Peer) bool {
			return to == leader && from.Site == peerShard.Site
		},
		"its peer shard cannot hear it": func(leader, peerShard, from, to machine.Peer) bool { return from == leader && to == peerShard },
		"neither hears the other": func(leader, peerShard, from, to machine.Peer) bool {
			return from == leader && to == peerShard || from == peerShard && to == leader
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewSteadyCluster(t)
			leader, peerShard := c.Leader(East, 0), c.Leader(West, 0)
			c.Blocked = func(from, to machine.Peer) bool { return blocked(leader.Peer, peerShard.Peer, from, to) }
			c.Run(5 * time.Second)
			c.KeepsItsLeaders(func() {
				for _, region := range []pb.Region{East, West} {
					owner := region.Other().Name()
					c.Must(region, Get(owner, "a", c.Must(region, Put(owner, "a", "1", "")).GetCommit().Token))
				}
			})
			c.Heal()
			c.Run(5 * time.Second)
			Equal(c, "east's leader", c.Leader(East, 0).Name, leader.Name)
			Equal(c, "west's leader", c.Leader(West, 0).Name, peerShard.Name)
		})
	}
}

func TestADirectorysLeaderWithABadLinkDoesNotCostItsRegionTheLease(t *testing.T) {
	c := NewSteadyCluster(t)
	leader := c.Leader(East, replica.DirectoryGroup).Peer
	c.Blocked = func(from, to machine.Peer) bool { return from.Site != to.Site && (from == leader || to == leader) }
	for range 50 {
		c.Run(200 * time.Millisecond)
		c.Must(East, Put("east", "a", "1", "key"))
	}
}

func TestWhatHindersAllReplicasAlikeMovesNoLeader(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*Cluster){
		"a cut": (*Cluster).Cut,
		"a one-way cut": func(c *Cluster) {
			c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.East && to.Site == machine.West }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewSteadyCluster(t)
			c.KeepsItsLeaders(func() { fault(c) })
			c.KeepsItsLeaders(c.Heal)
		})
	}
	for name, dead := range map[string]int{"a remote shard with no leader": 2, "a dead region": 3} {
		t.Run(name, func(t *testing.T) {
			c := NewSteadyCluster(t)
			for _, n := range c.Nodes[West][:dead] {
				n.Machine.Kill()
				_ = n.Core.Close()
			}
			c.KeepsItsLeaders(func() {})
		})
	}
}

// loseLarge loses the messages of over a kilobyte on some routes between the regions, as a wrong MTU does.
func loseLarge(c *Cluster, on func(from, to machine.Peer) bool) {
	var large bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, _ machine.Topic, body []byte) { large = len(body) > 1<<10 }
	c.Blocked = func(from, to machine.Peer) bool { return large && from.Site != to.Site && on(from, to) }
}

// In each of these every replica's probes fare alike, so they cannot tell which should lead.
func TestAShardThatStaysStalledTriesOtherLeaders(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(c *Cluster, leader, peerShard machine.Peer){
		"every node misses one remote node": func(c *Cluster, _, _ machine.Peer) {
			c.Blocked = func(from, to machine.Peer) bool { return from.Site != to.Site && from.Address[4:] == to.Address[4:] }
		},
		"the leader cannot send what is large": func(c *Cluster, leader, _ machine.Peer) {
			loseLarge(c, func(from, _ machine.Peer) bool { return from == leader })
		},
		"its peer shard cannot receive what is large": func(c *Cluster, _, peerShard machine.Peer) {
			loseLarge(c, func(_, to machine.Peer) bool { return to == peerShard })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewSteadyCluster(t)
			fault(c, c.Leader(East, 0).Peer, c.Leader(West, 0).Peer)
			token := c.Must(East, Put("east", "a", Noise(1, 4<<10), "")).GetCommit().Token
			c.Run(time.Minute)
			c.KeepsItsLeaders(func() { c.Must(West, Get("east", "a", token)) })
			Equal(c, "West's lag is normal", c.Status(West).Link.LagSeconds < 1, true)
		})
	}
}

func TestAShardThatNoLeaderCanUnstallIsNamedInAnAlarm(t *testing.T) {
	c := NewSteadyCluster(t)
	named := func(region pb.Region) bool {
		return slices.ContainsFunc(c.Status(region).Alarms, func(alarm string) bool {
			return strings.Contains(alarm, "shards [0] are stalled") && strings.Contains(alarm, "east-") && strings.Contains(alarm, "west-")
		})
	}
	loseLarge(c, func(_, _ machine.Peer) bool { return true })
	c.Must(East, Put("east", "a", Noise(1, 4<<10), ""))
	c.Run(2 * time.Minute)
	c.KeepsItsLeaders(func() { Equal(c, "both regions name the shard", named(East) && named(West), true) })
	c.Heal()
	c.Converge()
	c.Run(time.Second) // Each side hears that the other is fed with a later heartbeat.
	Equal(c, "some region names the shard", named(East) || named(West), false)
}
