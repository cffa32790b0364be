package core_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A shard of West has its takeover in its log and cannot commit it. It is out of reach of the directory's leader, which takes it
// for leaderless and reinstates East. East's shard still hears from it, in the old term.
func TestATakeoverThatAShardHasYetToCommitIsNotForgotten(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant := tenantApartFrom(c, west, nodesHolding(c, west, replica.DirectoryGroup))
	c.create(tenant, east)
	holders := nodesHolding(c, west, replica.GroupID(pb.ShardOf(tenant, c.config.Shards)))
	holds := func(p machine.Peer) bool {
		return slices.ContainsFunc(holders, func(n *node) bool { return n.peer == p })
	}
	directory := c.leader(west, replica.DirectoryGroup).peer
	var carriesTakeover, proposed bool
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		carriesTakeover = holds(from.Peer) && topic == machine.TopicRaft && bytes.Contains(body, []byte("nor the witness heard"))
		proposed = proposed || carriesTakeover
	}
	c.Blocked = func(from, to machine.Peer) bool {
		return carriesTakeover || proposed && (holds(from) && to == directory || from == directory && holds(to))
	}
	c.stall(east)
	c.Run(time.Minute)
	equal(c, "that the takeover was proposed", proposed, true)
	equal(c, "that East is deposed", c.status(east).Deposed.Valid(), false)

	c.cut()
	c.Run(3 * time.Second)
	c.must(west, put(tenant, "a", "1", ""))
	c.expect(pb.Code_CODE_FENCED, east, put(tenant, "a", "2", ""))
	c.reunite()
}

// The witness was dead, so West's takeover left out terms. One of its shards has lost two machines, and East's copy of that is sound.
func TestASurvivorsDeadShardDoesNotFenceTheSoundCopyAfterTermsWereLeftOut(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover)
	tenant := tenantApartFrom(c, west, nodesHolding(c, west, replica.DirectoryGroup))
	c.create(tenant, east)
	for _, n := range nodesHolding(c, west, replica.GroupID(pb.ShardOf(tenant, c.config.Shards)))[:2] {
		n.kill()
	}
	c.freeze(east)
	c.witness.Kill()
	c.Run(6 * time.Second)
	c.must(west, confirmWitnessStoppedToo(east))
	c.Run(10 * time.Second)
	c.bootWitnessAgain()
	c.thaw(east)
	c.Run(time.Minute)

	over := c.do(east, failover(west))
	c.Run(time.Minute)
	if e := c.do(east, put(tenant, "a", "1", "")).GetError(); e != nil {
		t.Fatalf("East is whole, and still answers a write with %v\nA failover was answered %v", e, over)
	}
}

// East's shards have no leaders, and are in a forgotten term that is as high as the takeover's. West is reinstated without their check.
func TestAShardThatNeverCheckedATakeoverWritesNothingUntilItMeetsItsPeerShard(t *testing.T) {
	t.Run("cut off at once", func(t *testing.T) { passOverShards(t, func(*cluster) {}) })
	// The shards also owe an epoch bump, which alone would fence them. A first greeting lets them make it, and must not end the other wait.
	t.Run("cut off after a greeting", func(t *testing.T) {
		passOverShards(t, func(c *cluster) {
			c.heal()
			c.eventually("East's shards have raised their epochs", func() bool {
				node := c.nodes[east][0].core
				owes := func(s *shard.Shard) bool { return s.ShardState().Outbox.EpochBumps < node.Vitals().Standing.EpochBumps }
				return !slices.ContainsFunc(slices.Collect(node.Replicas), owes)
			})
		})
	})
}

func passOverShards(t *testing.T, beforeTheCut func(*cluster)) {
	c, _ := newWithUnreportedTerm(t)
	c.freeze(west)
	c.witness.Kill()
	c.Run(6 * time.Second)
	c.must(east, confirmWitnessStoppedToo(west))
	c.demandDecided(east, 3)
	c.Run(6 * time.Second)
	c.bootWitnessAgain()
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicRaft })
	c.thaw(west)
	c.eventually("West is reinstated", func() bool { return !c.nodes[east][0].core.Vitals().Standing.Deposed.Valid() })

	beforeTheCut(c)
	c.sever()
	c.Run(20 * time.Second)
	equal(c, "that East holds a lease", c.nodes[east][0].core.Vitals().HoldsLease, true)
	c.expect(pb.Code_CODE_FENCED, east, put("acme", "a", "1", ""))
	c.heal()
	c.Run(20 * time.Second)
	c.must(east, put("acme", "a", "1", ""))
	c.must(west, put("bolt", "a", "1", ""))
	c.converge()
}

// West's shard took over and wrote before it lost two machines, and East's never heard of that. East is reinstated, and then takes over.
func TestAShardThatNeverHeardOfATakeoverPassesItsEpochsAndLosesNothing(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant := tenantApartFrom(c, west, nodesHolding(c, west, replica.DirectoryGroup))
	c.create(tenant, east)
	c.crash(east)
	c.awaitOwner(tenant, west)
	earlier := c.epochOfAWrite(west, tenant)
	down := nodesHolding(c, west, replica.GroupID(pb.ShardOf(tenant, c.config.Shards)))[:2]
	for _, n := range down {
		n.crash()
	}
	c.Run(5 * time.Second)
	c.start(east)
	c.Run(time.Minute)
	c.expect(pb.Code_CODE_FENCED, east, put(tenant, "a", "2", ""))

	c.must(east, failover(west))
	equal(c, "that the epoch has risen", c.epochOfAWrite(east, tenant) > earlier, true)
	for _, n := range down {
		c.startNode(west, n, n.disk)
	}
	c.converge()
	equal(c, "West's writes in the ledger", len(c.ledger(east)), 1)
}
