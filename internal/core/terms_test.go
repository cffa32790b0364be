package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/lease"
	"tidewell.dev/homeport/internal/core/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// newWithForgottenTerm returns a cluster at rest whose directories are in term 2, and whose shards are in term 5.
// East took over in term 3 on a false word, and again in 5 because its shards had meanwhile rejoined under West's term 2.
// Only West's shards heard of it, and then East lost its disks.
func newWithForgottenTerm(t *testing.T) *cluster {
	c := newCluster(t)
	c.create("acme", east)
	c.create("bolt", west)
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGrant })
	c.Run(4 * time.Second) // East's lease lapses, so it leaves a term out
	c.must(east, confirmWitnessStoppedToo(west))
	c.eventually("West's shards rejoin", func() bool {
		return !slices.ContainsFunc(c.status(west).Shards, func(s *pb.ShardStatus) bool { return s.Ruler != east || !s.Settled })
	})
	c.restartWith(east, nil)
	c.reunite()
	equal(c, "the directory's term", c.nodes[east][0].core.Vitals().Standing.Term, 2)
	equal(c, "a shard's term", c.status(east).Shards[0].Term, 5)
	return c
}

// silenceShards restarts East's processes, and keeps its shards from electing leaders until a heal.
func (c *cluster) silenceShards() {
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicRaft })
	for _, n := range c.nodes[east] {
		n.crash()
	}
	c.start(east)
}

func TestATakeoverPassesATermThatOnlyTheShardsRemember(t *testing.T) {
	c := newWithForgottenTerm(t)
	before := c.demandHigherEpochs(west, nil)
	c.converge()
	c.kill(west)
	c.silenceShards()
	c.eventually("East decides", func() bool { return c.nodes[east][0].core.Vitals().Standing.Deposed == west })
	c.heal()
	c.demandHigherEpochs(east, before)
	c.demandTakeoverDone(east, 2)
	c.start(west)
	c.converge()
}

// East leaves out the term in which West may have taken over. That follows the shards' term, and not the directory's.
func TestTheLaterRivalLeavesOutTheRightTermThoughItsShardsAreSilent(t *testing.T) {
	c := newWithForgottenTerm(t)
	c.must(west, failback(east))
	c.awaitOwner("acme", east)
	c.converge()
	c.silenceShards()
	c.Run(3 * time.Second)
	silenced := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool {
		return silenced(from, to) || (from.Site.Region() == east) != (to.Site.Region() == east)
	}
	c.awaitOwner("acme", west)
	earlier := c.demandHigherEpochs(west, nil)
	c.kill(west)
	c.witness.Kill()
	c.must(east, confirmWitnessStoppedToo(west))
	c.demandDecided(east, 7) // so it need not take over again
	c.heal()
	c.demandHigherEpochs(east, earlier)
}

// newWithUnreportedTerm returns a cluster in which each region owns a tenant, whose shards are in term 3, and whose directories are in term 1.
// East is cut off, its shards have no leaders, and its directory has never been told of their term, which came of a takeover that it has forgotten.
func newWithUnreportedTerm(t *testing.T) (c *cluster, forgotten lease.Skip) {
	c = newCluster(t, manualFailover)
	c.create("acme", east)
	c.create("bolt", west)
	c.dropFrom(east, func(topic machine.Topic, body []byte) bool {
		e := grantEnvelope(topic, body)
		return e.GetAsk() != nil || e.GetRegionAnswer() != nil
	})
	c.Run(4 * time.Second) // East's lease lapses, so it leaves a term out
	c.must(east, confirmWitnessStoppedToo(west))
	c.awaitOwner("bolt", east)
	c.Run(2 * time.Second)
	forgotten = c.nodes[east][0].core.Vitals().Standing.Skip
	c.restartWith(east, nil)
	c.eventually("East's shards are re-seeded", func() bool {
		return !slices.ContainsFunc(c.status(west).Shards, func(s *pb.ShardStatus) bool { return s.TenantsOwned < s.Tenants || !s.Settled })
	})
	c.must(west, failback(east))
	c.awaitOwner("acme", east)
	c.Run(2 * time.Second)

	// West's directory confirms East's. Its own asks, which would tell of the shards' term, are lost.
	c.silenceShards()
	var lostFrom pb.Region
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		switch {
		case topic == machine.TopicRaft:
			lostFrom = east
		case grantEnvelope(topic, body).GetAsk() != nil:
			lostFrom = west
		default:
			lostFrom = pb.Region_REGION_UNSPECIFIED
		}
	}
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site.Region() == lostFrom && lostFrom.Valid() && to.Site.Region() == east
	}
	c.eventually("East has a lease", func() bool { return c.nodes[east][0].core.Vitals().HoldsLease })
	lost := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool {
		return lost(from, to) || (from.Site.Region() == east) != (to.Site.Region() == east)
	}
	equal(c, "the directory's term", c.nodes[east][0].core.Vitals().Standing.Term, 1)
	equal(c, "a shard's term", c.status(west).Shards[0].Term, 3)
	return c, forgotten
}

// grantEnvelope decodes a message about leases between sites. It returns nil for any other.
func grantEnvelope(topic machine.Topic, body []byte) *leasepb.Envelope {
	if e := new(leasepb.Envelope); topic == machine.TopicGrant && e.UnmarshalVT(body) == nil {
		return e
	}
	return nil
}

// East decides on term 3 again, and must not take the forgotten takeover of that number for the new one.
func TestAShardDoesNotMistakeAForgottenTakeoverForANewOneOfTheSameTerm(t *testing.T) {
	c, forgotten := newWithUnreportedTerm(t)
	c.Run(4 * time.Second)
	c.must(west, failover(east))
	c.awaitOwner("acme", west)
	earlier := c.demandHigherEpochs(west, nil)
	c.kill(west)
	c.witness.Kill()
	c.must(east, confirmWitnessStoppedToo(west))
	c.demandDecided(east, 3)
	equal(c, "whether a shard that kept the forgotten takeover's ID would be fenced", c.nodes[east][0].core.Vitals().Standing.Skip.Fences(forgotten.ID), true)
	c.heal()
	c.demandHigherEpochs(east, earlier)
}

// East was down, so it leaves out three terms. Its shards are in the second of them, and would raise their epochs only for the third.
func TestAShardDoesNotCarryOutATakeoverThatWasCountedFromTooLowATerm(t *testing.T) {
	c, _ := newWithUnreportedTerm(t)
	c.freeze(east)
	c.witness.Kill()
	c.Run(6 * time.Second)
	c.must(west, confirmWitnessStoppedToo(east))
	c.awaitOwner("acme", west)
	earlier := c.demandHigherEpochs(west, nil)
	c.kill(west)
	c.thaw(east)
	c.Run(3 * time.Second)
	c.must(east, confirmWitnessStoppedToo(west))
	c.demandDecided(east, 5)
	c.heal()
	later := c.demandHigherEpochs(east, earlier)
	c.start(west)
	c.converge()
	equal(c, "the epoch once West is back", c.epochOfAWrite(east, "acme"), later["acme"])
}

// West's directory goes on ruling in a term that its shards have left behind, and the winner dies before it can say so.
func TestARulerTakesOverAgainFromADeadRivalThatItsShardsRejoined(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	c.create("bolt", west)
	c.cut()
	c.must(west, confirmDown(east))
	c.awaitOwner("acme", west)
	c.must(east, confirmDown(west))
	c.awaitOwner("bolt", east)
	before := c.demandHigherEpochs(east, nil)
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		c.Blocked = func(_, _ machine.Peer) bool { return topic == machine.TopicGrant }
	}
	c.eventually("West's shards rejoin", func() bool {
		return c.tenant(west, "acme").GetOwner() == east && c.tenant(west, "bolt").GetOwner() == east
	})
	c.kill(east)
	c.Sent = nil
	c.heal()
	c.demandHigherEpochs(west, before)
	c.demandTakeoverDone(west, 2)
	c.start(east)
	c.converge()
}

// East rules, and comes back from old disks. West takes its shards back in a later round of the same term, and then dies.
func TestARulerTakesOverAgainTheShardsThatItHadSurrendered(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	c.create("bolt", west)
	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGrant })
	c.must(east, confirmDown(west))
	c.awaitOwner("bolt", east)
	old := c.disks(east)
	before := c.demandHigherEpochs(east, nil)
	c.Run(2 * time.Second)
	c.restartWith(east, old)
	c.eventually("West has both tenants", func() bool {
		return c.tenant(east, "acme").GetOwner() == west && c.tenant(east, "bolt").GetOwner() == west
	})
	c.kill(west)
	c.must(east, vouch("region"))
	c.demandHigherEpochs(east, before)
	c.heal()
	c.start(west)
	c.converge()
}

// demandDecided demands that the region rules, in that term.
func (c *cluster) demandDecided(region pb.Region, term uint64) {
	c.Helper()
	vitals := c.nodes[region][0].core.Vitals
	c.eventually(region.Name()+" decides", func() bool { return vitals().Standing.Deposed == region.Other() })
	equal(c, "the term of the takeover", vitals().Standing.Term, term)
}

// demandTakeoverDone demands that every operation of the region ends well, and that one of them took that many tenants.
func (c *cluster) demandTakeoverDone(region pb.Region, tenants uint64) {
	c.Helper()
	c.Run(5 * time.Second)
	operations := c.must(region, listOperations()).GetListOperations().GetItems()
	for _, o := range operations {
		equal(c, "the state of "+o.Id, o.State, "done")
	}
	if !slices.ContainsFunc(operations, func(o *pb.Operation) bool { return o.Done == tenants }) {
		c.Fatalf("no operation took %d tenants: %v", tenants, operations)
	}
}
