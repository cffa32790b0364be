package takeovers

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// newWithForgottenTerm returns a cluster at rest whose directories are in term 2, and whose shards are in term 5.
// East took over in term 3 on a false word, and again in 5 because its shards had meanwhile rejoined under West's term 2.
// Only West's shards heard of it, and then East lost its disks.
func newWithForgottenTerm(t *testing.T) *Cluster {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Create("bolt", West)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGrant })
	// East's lease lapses, so it leaves a term out. It must decide before it hears of West's takeover.
	c.RunUntil(4*time.Second, func() bool {
		return !slices.ContainsFunc(c.Nodes[East], func(n *Node) bool { return n.Core.Vitals().HoldsLease })
	})
	c.Must(East, ConfirmWitnessStoppedToo(West))
	c.Eventually("West's shards rejoin", func() bool {
		return !slices.ContainsFunc(c.Status(West).Shards, func(s *pb.ShardStatus) bool { return s.Ruler != East || !s.Settled })
	})
	c.RestartWith(East, nil)
	c.Reunite()
	Equal(c, "the directory's term", c.Nodes[East][0].Core.Vitals().Standing.Term, 2)
	Equal(c, "a shard's term", c.Status(East).Shards[0].Term, 5)
	return c
}

// silenceShards restarts East's processes, and keeps its shards from electing leaders until a heal.
func silenceShards(c *Cluster) {
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicRaft })
	for _, n := range c.Nodes[East] {
		n.Crash()
	}
	c.StartRegion(East)
}

func TestATakeoverPassesATermThatOnlyTheShardsRemember(t *testing.T) {
	c := newWithForgottenTerm(t)
	before := c.DemandHigherEpochs(West, nil)
	c.Converge()
	c.Kill(West)
	silenceShards(c)
	c.Eventually("East decides", func() bool { return c.Nodes[East][0].Core.Vitals().Standing.Deposed == West })
	c.Heal()
	c.DemandHigherEpochs(East, before)
	demandTakeoverDone(c, East, 2)
	c.StartRegion(West)
	c.Converge()
}

// East leaves out the term in which West may have taken over. That follows the shards' term, and not the directory's.
func TestTheLaterRivalLeavesOutTheRightTermThoughItsShardsAreSilent(t *testing.T) {
	c := newWithForgottenTerm(t)
	c.Must(West, Failback(East))
	c.AwaitOwner("acme", East)
	c.Converge()
	silenceShards(c)
	c.Run(3 * time.Second)
	silenced := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool {
		return silenced(from, to) || (from.Site.Region() == East) != (to.Site.Region() == East)
	}
	c.AwaitOwner("acme", West)
	earlier := c.DemandHigherEpochs(West, nil)
	c.Kill(West)
	c.Witness.Kill()
	c.Must(East, ConfirmWitnessStoppedToo(West))
	demandDecided(c, East, 7) // so it need not take over again
	c.Heal()
	c.DemandHigherEpochs(East, earlier)
}

// newWithUnreportedTerm returns a cluster in which each region owns a tenant, whose shards are in term 3, and whose directories are in term 1.
// East is cut off, its shards have no leaders, and its directory has never been told of their term, which came of a takeover that it has forgotten.
func newWithUnreportedTerm(t *testing.T) (c *Cluster, forgotten lease.Skip) {
	c = NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Create("bolt", West)
	c.DropFrom(East, func(topic machine.Topic, body []byte) bool {
		e := GrantEnvelope(topic, body)
		return e.GetAsk() != nil || e.GetRegionAnswer() != nil
	})
	c.Run(4 * time.Second) // East's lease lapses, so it leaves a term out
	c.Must(East, ConfirmWitnessStoppedToo(West))
	c.AwaitOwner("bolt", East)
	c.Run(2 * time.Second)
	forgotten = c.Nodes[East][0].Core.Vitals().Standing.Skip
	restartUnconfirmed(c)
	c.Eventually("East's shards are re-seeded", func() bool {
		return !slices.ContainsFunc(c.Status(West).Shards, func(s *pb.ShardStatus) bool { return s.TenantsOwned < s.Tenants || !s.Settled })
	})
	c.Must(West, Failback(East))
	c.AwaitOwner("acme", East)
	c.Run(2 * time.Second)

	// West's directory confirms East's. Its own asks, which would tell of the shards' term, are lost.
	silenceShards(c)
	var lostFrom pb.Region
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		switch {
		case topic == machine.TopicRaft:
			lostFrom = East
		case GrantEnvelope(topic, body).GetAsk() != nil:
			lostFrom = West
		default:
			lostFrom = pb.Region_REGION_UNSPECIFIED
		}
	}
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site.Region() == lostFrom && lostFrom.Valid() && to.Site.Region() == East
	}
	c.Eventually("East has a lease", func() bool { return c.Nodes[East][0].Core.Vitals().HoldsLease })
	lost := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool {
		return lost(from, to) || (from.Site.Region() == East) != (to.Site.Region() == East)
	}
	Equal(c, "the directory's term", c.Nodes[East][0].Core.Vitals().Standing.Term, 1)
	Equal(c, "a shard's term", c.Status(West).Shards[0].Term, 3)
	return c, forgotten
}

// restartUnconfirmed starts East on empty disks. West's directory hears of the new founding, as a re-seed needs. East's own asks
// are lost, so its directory is not confirmed, and records nothing of the shards' term.
func restartUnconfirmed(c *Cluster) {
	c.Kill(East)
	c.Run(time.Second)
	c.DropFrom(East, func(topic machine.Topic, body []byte) bool { return GrantEnvelope(topic, body).GetAsk() != nil })
	c.RestartWith(East, nil)
}

// East decides on term 3 again, and must not take the forgotten takeover of that number for the new one.
func TestAShardDoesNotMistakeAForgottenTakeoverForANewOneOfTheSameTerm(t *testing.T) {
	c, forgotten := newWithUnreportedTerm(t)
	c.Run(4 * time.Second)
	c.Must(West, Failover(East))
	c.AwaitOwner("acme", West)
	earlier := c.DemandHigherEpochs(West, nil)
	c.Kill(West)
	c.Witness.Kill()
	c.Must(East, ConfirmWitnessStoppedToo(West))
	demandDecided(c, East, 3)
	Equal(c, "whether a shard that kept the forgotten takeover's ID would be fenced", c.Nodes[East][0].Core.Vitals().Standing.Skip.Fences(forgotten.ID), true)
	c.Heal()
	c.DemandHigherEpochs(East, earlier)
}

// East was down, so it leaves out many terms. Its shards are already in the second of them, and would raise their epochs only for the rest.
func TestAShardDoesNotCarryOutATakeoverThatWasCountedFromTooLowATerm(t *testing.T) {
	c, _ := newWithUnreportedTerm(t)
	c.StoppedDate = NewYear(2025)
	const termOfThatDate = 1_400_000_003
	c.Freeze(East)
	c.Witness.Kill()
	c.Run(6 * time.Second)
	c.Must(West, ConfirmWitnessStoppedToo(East))
	c.AwaitOwner("acme", West)
	earlier := c.DemandHigherEpochs(West, nil)
	c.Kill(West)
	c.Thaw(East)
	c.Run(3 * time.Second)
	c.Must(East, ConfirmWitnessStoppedToo(West))
	demandDecided(c, East, termOfThatDate)
	c.Heal()
	later := c.DemandHigherEpochs(East, earlier)
	Equal(c, "whether East had to take over again", c.Nodes[East][0].Core.Vitals().Standing.Term > termOfThatDate, true)
	c.StartRegion(West)
	c.Converge()
	Equal(c, "the epoch once West is back", c.EpochOfAWrite(East, "acme"), later["acme"]+generation.Step) // it had lost power
}

// West's directory goes on as the survivor in a term that its shards have left behind, and the winner dies before it can say so.
func TestASurvivorTakesOverAgainFromADeadRivalThatItsShardsRejoined(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	c.Create("bolt", West)
	c.Cut()
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	c.Must(East, ConfirmDown(West))
	c.AwaitOwner("bolt", East)
	before := c.DemandHigherEpochs(East, nil)
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		c.Blocked = func(_, _ machine.Peer) bool { return topic == machine.TopicGrant }
	}
	c.Eventually("West's shards rejoin", func() bool {
		return c.Tenant(West, "acme").GetOwner() == East && c.Tenant(West, "bolt").GetOwner() == East
	})
	c.Kill(East)
	c.Sent = nil
	c.Heal()
	c.DemandHigherEpochs(West, before)
	demandTakeoverDone(c, West, 2)
	c.StartRegion(East)
	c.Converge()
}

// East is the survivor, and comes back from old disks. West takes its shards back in a later round of the same term, and then dies.
func TestASurvivorTakesOverAgainTheShardsThatItHadSurrendered(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Attend()
	c.Create("acme", East)
	c.Create("bolt", West)
	c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGrant })
	c.Must(East, ConfirmDown(West))
	c.AwaitOwner("bolt", East)
	old := c.Disks(East)
	before := c.DemandHigherEpochs(East, nil)
	c.Run(2 * time.Second)
	c.RestartWith(East, old)
	// West's directory must hear of East's restart before its shards take over. East's still gets no answer.
	c.DropFrom(West, func(topic machine.Topic, body []byte) bool {
		return GrantEnvelope(topic, body).GetRegionAnswer() != nil
	})
	c.Eventually("West has both tenants", func() bool {
		return c.Tenant(East, "acme").GetOwner() == West && c.Tenant(East, "bolt").GetOwner() == West
	})
	c.Kill(West)
	c.Must(East, Vouch("region"))
	c.DemandHigherEpochs(East, before)
	c.Heal()
	c.StartRegion(West)
	c.Converge()
}

// demandDecided demands that the region is the survivor, in that term.
func demandDecided(c *Cluster, region pb.Region, term uint64) {
	c.Helper()
	vitals := c.Nodes[region][0].Core.Vitals
	c.Eventually(region.Name()+" decides", func() bool { return vitals().Standing.Deposed == region.Other() })
	Equal(c, "the term of the takeover", vitals().Standing.Term, term)
}

// demandTakeoverDone demands that every operation of the region ends well, and that one of them took that many tenants.
func demandTakeoverDone(c *Cluster, region pb.Region, tenants uint64) {
	c.Helper()
	c.Run(5 * time.Second)
	operations := c.Must(region, ListOperations()).GetListOperations().GetItems()
	for _, o := range operations {
		Equal(c, "the state of "+o.Id, o.State, "done")
	}
	if !slices.ContainsFunc(operations, func(o *pb.Operation) bool { return o.Done == tenants }) {
		c.Fatalf("no operation took %d tenants: %v", tenants, operations)
	}
}

func TestTheLaterRivalCreatesATenantAboveTheEarliersOfThatName(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.Sever()
	c.TakeOverFromFrozen(West, nil)
	earlier := c.CreateAndWrite(West, "cogs")
	c.Kill(West)
	c.Thaw(East)
	c.TakeOverAfterAStall(East)
	Equal(c, "that the epoch has risen", c.CreateAndWrite(East, "cogs") > earlier, true)
}

// West's tenant goes through a takeover that leaves out terms, and is undone with it.
func TestAReplayedCreationPassesTheTermsThatALoserLeftOut(t *testing.T) {
	InWays(t, []Way{ByACutBeforeTheUpgrade, ByAFailingLink}, func(t *testing.T) {
		c := TwoSitesWithATenantEach(t)
		c.CutOff(West, Creation("cogs", West))
		if WayOf(t) == ByACutBeforeTheUpgrade { // A later level takes no write until the creation is safe.
			c.EpochOfAWrite(West, "cogs")
		}
		c.Freeze(East)
		c.TakeOverAfterAStall(West)
		undone := c.EpochOfAWrite(West, "cogs")
		c.Freeze(West)
		c.Thaw(East)
		c.TakeOverAfterAStall(East)
		c.Thaw(West)
		c.Reunite()
		ledger := c.Ledger(East)
		creation := slices.IndexFunc(ledger, func(item *pb.StrandedWrite) bool { return item.Tenant == "cogs" })
		c.Must(East, Resolve(ledger[creation].Id, false))
		Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, "cogs") > undone, true)
	})
}

// Only the dates tell which took over first, so an epoch may fall if one is wrong. Each must say so, and no write may go missing.
func TestRivalsThatHadBothBeenDownWarnOfLowerEpochsAndLoseNothing(t *testing.T) {
	for _, first := range []pb.Region{East, West} {
		t.Run(first.Name()+" first", func(t *testing.T) {
			c := TwoSitesWithATenantEach(t)
			c.Sever()
			epochs := map[pb.Region]map[string]uint64{}
			for _, region := range []pb.Region{first, first.Other()} {
				c.Freeze(region.Other())
				epochs[region] = c.TakeOverAfterAStall(region)
				Equal(c, "that "+region.Name()+" warns", c.HasAlarm(region, "lower epochs"), true)
			}
			c.Thaw(first)
			c.Reunite()
			c.DemandHigherEpochs(first.Other(), epochs[first])
			Equal(c, "the loser's writes in the ledger", len(c.Ledger(East)), 2)
			Equal(c, "that the winner still warns", c.HasAlarm(first.Other(), "lower epochs"), false)
		})
	}
}

// East is the survivor already, so an order changes nothing, and a vouch would be false. The alarm must name the way out.
func TestASurvivorThatWasTakenOverByALostRegionGoesOnOnceThatIsStartedEmpty(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.Sever()
	first := c.TakeOverFromFrozen(East, nil)
	c.Freeze(East)
	c.Thaw(West)
	c.TakeOverAfterAStall(West)
	second := c.DemandHigherEpochs(West, first)
	c.Kill(West)
	c.Thaw(East)
	c.Run(3 * time.Second)
	Equal(c, "that East names the way out", c.HasAlarm(East, "on empty disks"), true)
	c.Heal()
	c.RestartWith(West, nil)
	c.DemandHigherEpochs(East, second)
	c.Converge()
}

// withholdHellos keeps West's replica of one shard from hearing of a takeover by East, and its directory too.
func withholdHellos(c *Cluster, shard uint32) {
	c.DropFrom(East, func(topic machine.Topic, body []byte) bool {
		e := GrantEnvelope(topic, body)
		return e.GetAsk() != nil || e.GetRegionAnswer() != nil || withoutTakeoverOf(shard, topic, body) != nil
	})
	drop := c.Sent
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if rest := withoutTakeoverOf(shard, topic, body); rest != nil {
			sendFromEast(c, from, to, topic, codec.Encode(rest))
		}
		drop(from, to, topic, body)
	}
}

// sendFromEast sends what is to get through of a message that will be dropped, if its sender is in East.
func sendFromEast(c *Cluster, from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
	if i := slices.IndexFunc(c.Nodes[East], func(n *Node) bool { return n.Name == from.Name }); i >= 0 {
		c.Nodes[East][i].Machine.Send(to, topic, body)
	}
}

// withoutTakeoverOf returns the rest of a message that tells of that shard's takeover, and nil for any other.
func withoutTakeoverOf(shard uint32, topic machine.Topic, body []byte) *mirrorpb.Envelope {
	tells := func(h *mirrorpb.Hello) bool {
		return h.Shard == shard && ownership.Term(h.ShardState.Term).Number() > 1
	}
	e := new(mirrorpb.Envelope)
	if !Greeting(topic, body) || e.UnmarshalVT(body) != nil || !slices.ContainsFunc(e.Hellos, tells) {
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
		const flagReport, flagAnchored = 1, 1 << 7
		flags := last(1)
		if flags&flagReport == 0 {
			entries = last(10)
		}
		skipBytes(last(1))
		if flags&flagAnchored != 0 {
			last(2)
		}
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
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Create("bolt", West)
	ofAcme := pb.ShardOf("acme", c.Config.Shards)
	withholdHellos(c, ofAcme)
	c.Must(East, ConfirmWitnessStoppedToo(West))
	c.Run(9 * time.Second)
	restartUnconfirmed(c)
	c.Eventually("East's shards are re-seeded", func() bool {
		return !slices.ContainsFunc(c.Status(West).Shards, func(s *pb.ShardStatus) bool { return s.TenantsOwned < s.Tenants || !s.Settled })
	})
	c.Must(West, Failback(East))
	c.AwaitOwner("acme", East)
	c.Run(2 * time.Second)

	silenceShards(c)
	var otherShard, ask, cut bool
	silent := true
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		mixed := silent && topic == machine.TopicRaft && len(partOfGroup(ofAcme, body)) < len(body)
		if mixed {
			sendFromEast(c, from, to, topic, partOfGroup(ofAcme, body))
		}
		otherShard, ask = mixed, GrantEnvelope(topic, body).GetAsk() != nil
	}
	c.Blocked = func(from, to machine.Peer) bool {
		fromEast, toEast := from.Site.Region() == East, to.Site.Region() == East
		cut = cut || slices.ContainsFunc(c.Nodes[East], (*Node).HasMoved)
		return cut && fromEast != toEast || toEast && (otherShard || ask)
	}
	c.Eventually("East has a lease", func() bool { return c.Nodes[East][0].Core.Vitals().HoldsLease })
	c.Run(2 * time.Second)
	c.Must(East, Move(West, "acme"))
	c.Eventually("East gives acme up", func() bool { return c.Tenant(East, "acme").GetOwner() == West })

	c.Freeze(West)
	c.Witness.Kill()
	c.Run(4 * time.Second)
	c.Must(East, ConfirmWitnessStoppedToo(West))
	c.AwaitOwner("acme", East)
	silent = false
	c.Run(20 * time.Second)
	demandDecided(c, East, 5)
	earlier := c.DemandHigherEpochs(East, nil)
	c.Kill(East)
	c.Thaw(West)
	c.Run(3 * time.Second)
	c.Must(West, ConfirmWitnessStoppedToo(East))
	c.AwaitOwner("acme", West)
	Equal(c, "that West warns", c.HasAlarm(West, "lower epochs"), true)
	c.DemandHigherEpochs(West, earlier)
	c.Heal()
	c.StartRegion(East)
	c.Converge()
	c.DemandHigherEpochs(West, earlier)
	Equal(c, "the loser's writes in the ledger", len(c.Ledger(West)), 2)
}
