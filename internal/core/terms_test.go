package core_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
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
	// East's lease lapses, so it leaves a term out. It must decide before it hears of West's takeover.
	c.RunUntil(4*time.Second, func() bool {
		return !slices.ContainsFunc(c.nodes[east], func(n *node) bool { return n.core.Vitals().HoldsLease })
	})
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
	c.restartUnconfirmed()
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

// restartUnconfirmed starts East on empty disks. West's directory hears of the new founding, as a re-seed needs. East's own asks
// are lost, so its directory is not confirmed, and records nothing of the shards' term.
func (c *cluster) restartUnconfirmed() {
	c.kill(east)
	c.Run(time.Second)
	c.dropFrom(east, func(topic machine.Topic, body []byte) bool { return grantEnvelope(topic, body).GetAsk() != nil })
	c.restartWith(east, nil)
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

// East was down, so it leaves out a hundred terms. Its shards are already in the second of them, and would raise their epochs only for the rest.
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
	c.demandDecided(east, 102)
	c.heal()
	later := c.demandHigherEpochs(east, earlier)
	equal(c, "whether East had to take over again", c.nodes[east][0].core.Vitals().Standing.Term > 102, true)
	c.start(west)
	c.converge()
	equal(c, "the epoch once West is back", c.epochOfAWrite(east, "acme"), later["acme"]+generation.Step) // it had lost power
}

// West's directory goes on as the survivor in a term that its shards have left behind, and the winner dies before it can say so.
func TestASurvivorTakesOverAgainFromADeadRivalThatItsShardsRejoined(t *testing.T) {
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

// East is the survivor, and comes back from old disks. West takes its shards back in a later round of the same term, and then dies.
func TestASurvivorTakesOverAgainTheShardsThatItHadSurrendered(t *testing.T) {
	c := newCluster(t, twoSites)
	c.attend()
	c.create("acme", east)
	c.create("bolt", west)
	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGrant })
	c.must(east, confirmDown(west))
	c.awaitOwner("bolt", east)
	old := c.disks(east)
	before := c.demandHigherEpochs(east, nil)
	c.Run(2 * time.Second)
	c.restartWith(east, old)
	// West's directory must hear of East's restart before its shards take over. East's still gets no answer.
	c.dropFrom(west, func(topic machine.Topic, body []byte) bool {
		return grantEnvelope(topic, body).GetRegionAnswer() != nil
	})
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

// demandDecided demands that the region is the survivor, in that term.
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

// createAndWrite creates a tenant in a region that cannot reach the other, and returns the epoch of its first write.
func (c *cluster) createAndWrite(region pb.Region, tenant string) (epoch uint64) {
	c.Helper()
	c.must(region, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: tenant, Home: region}}})
	return c.epochOfAWrite(region, tenant)
}

func TestTheLaterRivalCreatesATenantAboveTheEarliersOfThatName(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.sever()
	c.takeOverFromFrozen(west, nil)
	earlier := c.createAndWrite(west, "cogs")
	c.kill(west)
	c.thaw(east)
	c.takeOverAfterAStall(east)
	equal(c, "that the epoch has risen", c.createAndWrite(east, "cogs") > earlier, true)
}

// West's tenant goes through a takeover that leaves out terms, and is undone with it.
func TestAReplayedCreationPassesTheTermsThatALoserLeftOut(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.cut()
	c.createAndWrite(west, "cogs")
	c.freeze(east)
	c.takeOverAfterAStall(west)
	undone := c.epochOfAWrite(west, "cogs")
	c.freeze(west)
	c.thaw(east)
	c.takeOverAfterAStall(east)
	c.thaw(west)
	c.reunite()
	ledger := c.ledger(east)
	creation := slices.IndexFunc(ledger, func(item *pb.StrandedWrite) bool { return item.Tenant == "cogs" })
	c.must(east, resolve(ledger[creation].Id, false))
	equal(c, "that the epoch has risen", c.epochOfAWrite(east, "cogs") > undone, true)
}

// Neither can tell which took over first, so an epoch may fall until they meet. Each must say so, and no write may go missing.
func TestRivalsThatHadBothBeenDownWarnOfLowerEpochsAndLoseNothing(t *testing.T) {
	for _, first := range []pb.Region{east, west} {
		t.Run(first.Name()+" first", func(t *testing.T) {
			c := twoSitesWithATenantEach(t)
			c.sever()
			epochs := map[pb.Region]map[string]uint64{}
			for _, region := range []pb.Region{first, first.Other()} {
				c.freeze(region.Other())
				epochs[region] = c.takeOverAfterAStall(region)
				equal(c, "that "+region.Name()+" warns", c.hasAlarm(region, "lower epochs"), true)
			}
			c.thaw(first)
			c.reunite()
			c.demandHigherEpochs(east, epochs[west])
			equal(c, "the loser's writes in the ledger", len(c.ledger(east)), 2)
			equal(c, "that the winner still warns", c.hasAlarm(east, "lower epochs"), false)
		})
	}
}

// East is the survivor already, so an order changes nothing, and a vouch would be false. The alarm must name the way out.
func TestASurvivorThatWasTakenOverByALostRegionGoesOnOnceThatIsStartedEmpty(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.sever()
	first := c.takeOverFromFrozen(east, nil)
	c.freeze(east)
	c.thaw(west)
	c.takeOverAfterAStall(west)
	second := c.demandHigherEpochs(west, first)
	c.kill(west)
	c.thaw(east)
	c.Run(3 * time.Second)
	equal(c, "that East names the way out", c.hasAlarm(east, "on empty disks"), true)
	c.heal()
	c.restartWith(west, nil)
	c.demandHigherEpochs(east, second)
	c.converge()
}

// withholdHellos keeps West's replica of one shard from hearing of a takeover by East, and its directory too.
func (c *cluster) withholdHellos(shard uint32) {
	c.dropFrom(east, func(topic machine.Topic, body []byte) bool {
		e := grantEnvelope(topic, body)
		return e.GetAsk() != nil || e.GetRegionAnswer() != nil || withoutTakeoverOf(shard, topic, body) != nil
	})
	drop := c.Sent
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if rest := withoutTakeoverOf(shard, topic, body); rest != nil {
			c.sendFromEast(from, to, topic, codec.Encode(rest))
		}
		drop(from, to, topic, body)
	}
}

// sendFromEast sends what is to get through of a message that will be dropped, if its sender is in East.
func (c *cluster) sendFromEast(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
	if i := slices.IndexFunc(c.nodes[east], func(n *node) bool { return n.name == from.Name }); i >= 0 {
		c.nodes[east][i].machine.Send(to, topic, body)
	}
}

// withoutTakeoverOf returns the rest of a message that tells of that shard's takeover, and nil for any other.
func withoutTakeoverOf(shard uint32, topic machine.Topic, body []byte) *mirrorpb.Envelope {
	tells := func(h *mirrorpb.Hello) bool {
		return h.Shard == shard && ownership.Term(h.ShardState.Term).Number() > 1
	}
	e := new(mirrorpb.Envelope)
	if !greeting(topic, body) || e.UnmarshalVT(body) != nil || !slices.ContainsFunc(e.Hellos, tells) {
		return nil
	}
	e.Hellos = slices.DeleteFunc(e.Hellos, tells)
	return e
}

// partOfGroup returns a batch of Raft messages, laid out as in replica/wire.go, without those of other groups.
func partOfGroup(group uint32, batch []byte) []byte {
	part, rest := slices.Clone(batch[:8]), batch[8:]
	last := func(numbers int) (v uint64) {
		for range numbers {
			var n int
			v, n = binary.Uvarint(rest)
			rest = rest[n:]
		}
		return v
	}
	skipBytes := func(size uint64) { rest = rest[size:] }
	for len(rest) > 0 {
		message := rest
		wanted := last(1) == uint64(group)
		var entries uint64
		if isReport := last(1)&1 != 0; !isReport {
			entries = last(10)
		}
		skipBytes(last(1))
		for range entries {
			skipBytes(last(3))
		}
		if wanted {
			part = append(part, message[:len(message)-len(rest)]...)
		}
	}
	return part
}

// Only bolt's shard went through a takeover that East has forgotten. It refuses East's next one, so acme's shard takes over twice,
// with a move in flight. West must still write acme under a higher epoch than East did.
func TestALaterRivalPassesOneWhichTookOverTwice(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.create("bolt", west)
	ofAcme := pb.ShardOf("acme", c.config.Shards)
	c.withholdHellos(ofAcme)
	c.must(east, confirmWitnessStoppedToo(west))
	c.Run(9 * time.Second)
	c.restartUnconfirmed()
	c.eventually("East's shards are re-seeded", func() bool {
		return !slices.ContainsFunc(c.status(west).Shards, func(s *pb.ShardStatus) bool { return s.TenantsOwned < s.Tenants || !s.Settled })
	})
	c.must(west, failback(east))
	c.awaitOwner("acme", east)
	c.Run(2 * time.Second)

	c.silenceShards()
	var otherShard, ask, cut bool
	silent := true
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		mixed := silent && topic == machine.TopicRaft && len(partOfGroup(ofAcme, body)) < len(body)
		if mixed {
			c.sendFromEast(from, to, topic, partOfGroup(ofAcme, body))
		}
		otherShard, ask = mixed, grantEnvelope(topic, body).GetAsk() != nil
	}
	c.Blocked = func(from, to machine.Peer) bool {
		fromEast, toEast := from.Site.Region() == east, to.Site.Region() == east
		cut = cut || slices.ContainsFunc(c.nodes[east], (*node).hasMoved)
		return cut && fromEast != toEast || toEast && (otherShard || ask)
	}
	c.eventually("East has a lease", func() bool { return c.nodes[east][0].core.Vitals().HoldsLease })
	c.Run(2 * time.Second)
	c.must(east, move(west, "acme"))
	c.eventually("East gives acme up", func() bool { return c.tenant(east, "acme").GetOwner() == west })

	c.freeze(west)
	c.witness.Kill()
	c.Run(4 * time.Second)
	c.must(east, confirmWitnessStoppedToo(west))
	c.awaitOwner("acme", east)
	silent = false
	c.Run(20 * time.Second)
	c.demandDecided(east, 5)
	earlier := c.demandHigherEpochs(east, nil)
	c.kill(east)
	c.thaw(west)
	c.Run(3 * time.Second)
	c.must(west, confirmWitnessStoppedToo(east))
	c.awaitOwner("acme", west)
	equal(c, "that West warns", c.hasAlarm(west, "lower epochs"), true)
	c.demandHigherEpochs(west, earlier)
	c.heal()
	c.start(east)
	c.converge()
	c.demandHigherEpochs(west, earlier)
	equal(c, "the loser's writes in the ledger", len(c.ledger(west)), 2)
}
