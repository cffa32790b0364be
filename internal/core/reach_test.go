package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// leader returns the node that leads a group.
func (c *cluster) leader(region pb.Region, id replica.GroupID) *node {
	c.Helper()
	for _, n := range c.nodes[region] {
		if slices.ContainsFunc(n.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == id && r.Status.Leading }) {
			return n
		}
	}
	c.Fatalf("group %d has no leader in %s", id, region.Name())
	return nil
}

// raftTerms adds up the terms of all replicas on live nodes. It rises with every change of leader.
func (c *cluster) raftTerms() (sum uint64) {
	for _, n := range slices.Concat(c.nodes[east], c.nodes[west]) {
		if !n.machine.Dead() {
			for _, r := range n.core.Vitals().Replicas {
				sum += r.Status.RaftTerm
			}
		}
	}
	return sum
}

func (c *cluster) keepsItsLeaders(during func()) {
	c.Helper()
	before := c.raftTerms()
	during()
	c.Run(30 * time.Second)
	equal(c, "the sum of Raft terms", c.raftTerms(), before)
}

// newSteadyCluster has one shard, with a tenant of each region's, and every leader where it is placed.
func newSteadyCluster(t *testing.T) *cluster {
	c := newCluster(t, func(config *core.Config) { config.Shards, config.ManualFailover = 1, true })
	c.create("east", east)
	c.create("west", west)
	c.Run(10 * time.Second)
	return c
}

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
			c := newSteadyCluster(t)
			leader, peerShard := c.leader(east, 0), c.leader(west, 0)
			c.Blocked = func(from, to machine.Peer) bool { return blocked(leader.peer, peerShard.peer, from, to) }
			c.Run(5 * time.Second)
			c.keepsItsLeaders(func() {
				for _, region := range []pb.Region{east, west} {
					owner := region.Other().Name()
					c.must(region, get(owner, "a", c.must(region, put(owner, "a", "1", "")).GetCommit().Token))
				}
			})
			c.heal()
			c.Run(5 * time.Second)
			equal(c, "east's leader", c.leader(east, 0).name, leader.name)
			equal(c, "west's leader", c.leader(west, 0).name, peerShard.name)
		})
	}
}

func TestADirectorysLeaderWithABadLinkDoesNotCostItsRegionTheLease(t *testing.T) {
	c := newSteadyCluster(t)
	leader := c.leader(east, replica.DirectoryGroup).peer
	c.Blocked = func(from, to machine.Peer) bool { return from.Site != to.Site && (from == leader || to == leader) }
	for range 50 {
		c.Run(200 * time.Millisecond)
		c.must(east, put("east", "a", "1", "key"))
	}
}

func TestWhatHindersAllReplicasAlikeMovesNoLeader(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cluster){
		"a cut": (*cluster).cut,
		"a one-way cut": func(c *cluster) {
			c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.East && to.Site == machine.West }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSteadyCluster(t)
			c.keepsItsLeaders(func() { fault(c) })
			c.keepsItsLeaders(c.heal)
		})
	}
	for name, dead := range map[string]int{"a remote shard with no leader": 2, "a dead region": 3} {
		t.Run(name, func(t *testing.T) {
			c := newSteadyCluster(t)
			for _, n := range c.nodes[west][:dead] {
				n.machine.Kill()
				_ = n.core.Close()
			}
			c.keepsItsLeaders(func() {})
		})
	}
}

// loseLarge loses the messages of over a kilobyte on some routes between the regions, as a wrong MTU does.
func (c *cluster) loseLarge(on func(from, to machine.Peer) bool) {
	var large bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, _ machine.Topic, body []byte) { large = len(body) > 1<<10 }
	c.Blocked = func(from, to machine.Peer) bool { return large && from.Site != to.Site && on(from, to) }
}

// In each of these every replica's probes fare alike, so they cannot tell which should lead.
func TestAShardThatStaysStalledTriesOtherLeaders(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(c *cluster, leader, peerShard machine.Peer){
		"every node misses one remote node": func(c *cluster, _, _ machine.Peer) {
			c.Blocked = func(from, to machine.Peer) bool { return from.Site != to.Site && from.Address[4:] == to.Address[4:] }
		},
		"the leader cannot send what is large": func(c *cluster, leader, _ machine.Peer) {
			c.loseLarge(func(from, _ machine.Peer) bool { return from == leader })
		},
		"its peer shard cannot receive what is large": func(c *cluster, _, peerShard machine.Peer) {
			c.loseLarge(func(_, to machine.Peer) bool { return to == peerShard })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSteadyCluster(t)
			fault(c, c.leader(east, 0).peer, c.leader(west, 0).peer)
			token := c.must(east, put("east", "a", noise(1, 4<<10), "")).GetCommit().Token
			c.Run(time.Minute)
			c.keepsItsLeaders(func() { c.must(west, get("east", "a", token)) })
			equal(c, "West's lag is normal", c.status(west).Link.LagSeconds < 1, true)
		})
	}
}

func TestAShardThatNoLeaderCanUnstallIsNamedInAnAlarm(t *testing.T) {
	c := newSteadyCluster(t)
	named := func(region pb.Region) bool {
		return slices.ContainsFunc(c.status(region).Alarms, func(alarm string) bool {
			return strings.Contains(alarm, "shards [0] are stalled") && strings.Contains(alarm, "east-") && strings.Contains(alarm, "west-")
		})
	}
	c.loseLarge(func(_, _ machine.Peer) bool { return true })
	c.must(east, put("east", "a", noise(1, 4<<10), ""))
	c.Run(2 * time.Minute)
	c.keepsItsLeaders(func() { equal(c, "both regions name the shard", named(east) && named(west), true) })
	c.heal()
	c.converge()
	equal(c, "some region names the shard", named(east) || named(west), false)
}
