package takeovers

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A shard of West has its takeover in its log and cannot commit it. It is out of reach of the directory's leader, which takes it
// for leaderless and reinstates East. East's shard still hears from it, in the old term.
func TestATakeoverThatAShardHasYetToCommitIsNotForgotten(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant := TenantApartFrom(c, West, NodesHolding(c, West, replica.DirectoryGroup))
	c.Create(tenant, East)
	holders := NodesHolding(c, West, replica.GroupID(pb.ShardOf(tenant, c.Config.Shards)))
	holds := func(p machine.Peer) bool {
		return slices.ContainsFunc(holders, func(n *Node) bool { return n.Peer == p })
	}
	// With both followers up, the leader would give way to one, which would discard the takeover.
	leader, _ := c.LeaderOf(West, tenant)
	stopped := Without(holders, []*Node{leader})[0]
	stopped.Machine.Pause()
	directory := c.Leader(West, replica.DirectoryGroup).Peer
	var carriesTakeover, proposed bool
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		carriesTakeover = holds(from.Peer) && topic == machine.TopicRaft && bytes.Contains(body, []byte("nor the witness heard"))
		proposed = proposed || carriesTakeover
	}
	c.Blocked = func(from, to machine.Peer) bool {
		return carriesTakeover || proposed && (holds(from) && to == directory || from == directory && holds(to))
	}
	c.Stall(East)
	c.Run(time.Minute)
	Equal(c, "that the takeover was proposed", proposed, true)
	Equal(c, "that East is deposed", c.Status(East).Deposed.Valid(), false)

	c.Cut()
	c.Run(3 * time.Second)
	c.Must(West, Put(tenant, "a", "1", ""))
	c.Expect(pb.Code_CODE_FENCED, East, Put(tenant, "a", "2", ""))
	stopped.Machine.Resume()
	c.Reunite()
}

// The witness was dead, so West's takeover left out terms. One of its shards has lost two machines, and East's copy of that is sound.
func TestASurvivorsDeadShardDoesNotFenceTheSoundCopyAfterTermsWereLeftOut(t *testing.T) {
	c := NewClusterOf(t, 6, ManualFailover)
	tenant := TenantApartFrom(c, West, NodesHolding(c, West, replica.DirectoryGroup))
	c.Create(tenant, East)
	for _, n := range NodesHolding(c, West, replica.GroupID(pb.ShardOf(tenant, c.Config.Shards)))[:2] {
		n.Kill()
	}
	c.Freeze(East)
	c.Witness.Kill()
	c.Run(6 * time.Second)
	c.Must(West, ConfirmWitnessStoppedToo(East))
	c.Run(10 * time.Second)
	c.BootWitnessAgain()
	c.Thaw(East)
	c.Run(time.Minute)

	c.Must(East, Vouch("disks"))
	over := c.Do(East, Failover(West))
	c.Run(time.Minute)
	if e := c.Do(East, Put(tenant, "a", "1", "")).GetError(); e != nil {
		t.Fatalf("East is whole, and still answers a write with %v\nA failover was answered %v", e, over)
	}
}

// East's shards have no leaders, and are in a forgotten term that is as high as the takeover's. West is reinstated without their check.
func TestAShardThatNeverCheckedATakeoverWritesNothingUntilItMeetsItsPeerShard(t *testing.T) {
	t.Run("cut off at once", func(t *testing.T) { passOverShards(t, func(*Cluster) {}) })
	// The shards also owe an epoch bump, which alone would fence them. A first greeting lets them make it, and must not end the other wait.
	t.Run("cut off after a greeting", func(t *testing.T) {
		passOverShards(t, func(c *Cluster) {
			c.Heal()
			c.Eventually("East's shards have raised their epochs", func() bool {
				node := c.Nodes[East][0].Core
				owes := func(s *shard.Shard) bool { return s.ShardState().Outbox.EpochBumps < node.Vitals().Standing.EpochBumps }
				return !slices.ContainsFunc(slices.Collect(node.Replicas), owes)
			})
		})
	})
}

func passOverShards(t *testing.T, beforeTheCut func(*Cluster)) {
	c, _ := newWithUnreportedTerm(t)
	c.Freeze(West)
	c.Witness.Kill()
	c.Run(6 * time.Second)
	c.Must(East, ConfirmWitnessStoppedToo(West))
	demandDecided(c, East, 3)
	c.Run(6 * time.Second)
	c.BootWitnessAgain()
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicRaft })
	c.Thaw(West)
	c.Eventually("West is reinstated", func() bool { return !c.Nodes[East][0].Core.Vitals().Standing.Deposed.Valid() })

	beforeTheCut(c)
	c.Sever()
	c.Run(20 * time.Second)
	Equal(c, "that East holds a lease", c.Nodes[East][0].Core.Vitals().HoldsLease, true)
	c.Expect(pb.Code_CODE_FENCED, East, Put("acme", "a", "1", ""))
	c.Heal()
	c.Run(20 * time.Second)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Must(West, Put("bolt", "a", "1", ""))
	c.Converge()
}

// West's shard took over and wrote before it lost two machines, and East's never heard of that. East is reinstated, and then takes over.
func TestAShardThatNeverHeardOfATakeoverPassesItsEpochsAndLosesNothing(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant := TenantApartFrom(c, West, NodesHolding(c, West, replica.DirectoryGroup))
	c.Create(tenant, East)
	c.Crash(East)
	c.AwaitOwner(tenant, West)
	earlier := c.EpochOfAWrite(West, tenant)
	down := NodesHolding(c, West, replica.GroupID(pb.ShardOf(tenant, c.Config.Shards)))[:2]
	for _, n := range down {
		n.Crash()
	}
	c.Run(5 * time.Second)
	c.StartRegion(East)
	c.Run(time.Minute)
	c.Expect(pb.Code_CODE_FENCED, East, Put(tenant, "a", "2", ""))

	c.Must(East, Vouch("disks"))
	c.Must(East, Failover(West))
	Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, tenant) > earlier, true)
	for _, n := range down {
		c.StartNode(West, n, n.Disk)
	}
	c.Converge()
	Equal(c, "West's writes in the ledger", len(c.Ledger(East)), 1)
}
