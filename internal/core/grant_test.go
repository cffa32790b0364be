package core_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// seats returns East's nodes that hold the directory, and not the shard.
func (c shardApart) seats() []*node {
	return without(c.nodes[east], c.namesakesOf(c.machines[east]))
}

func (c shardApart) directoryLeader() *node {
	return c.seats()[slices.IndexFunc(c.seats(), leadsDirectory)]
}

func (c shardApart) shardLeader() *node {
	leads := func(n *node) bool { return len(n.core.Vitals().Led) > 0 }
	return c.machines[east][slices.IndexFunc(c.machines[east], leads)]
}

func (c shardApart) powerCycle(nodes []*node) {
	for _, n := range nodes {
		n.kill()
	}
	for _, n := range nodes {
		c.startNode(east, n, n.disk)
	}
}

// twinShard is East's shard, running twice under the same names and addresses. The two sets never reach each other.
type twinShard struct {
	shardApart
	originals, copies []*node
	// originalsReach and copiesReach are the other nodes that each set reaches.
	originalsReach, copiesReach []*node
}

// newTwinShard starts the copies out of everybody's reach, and cuts the originals off from West, so that no re-seed
// need follow. The originals have rebooted since, and so are on the later disks.
func newTwinShard(t *testing.T, configure ...func(*core.Config)) *twinShard {
	c := &twinShard{shardApart: newShardApart(t, configure...)}
	c.useRightCalendar()
	c.originals, c.originalsReach = c.machines[east], c.seats()
	c.copies = c.replaceAtTheSameAddressesOn((*node).synced, c.originals, &c.originalsReach)
	runsOn := func(nodes []*node, m *sim.Machine) bool {
		return slices.ContainsFunc(nodes, func(n *node) bool { return n.machine == m })
	}
	route := c.Route
	c.Route = func(from *sim.Machine, to machine.Peer) []*sim.Machine {
		return slices.DeleteFunc(route(from, to), func(m *sim.Machine) bool {
			return runsOn(c.copies, from) != runsOn(c.copies, m) && !runsOn(c.copiesReach, from) && !runsOn(c.copiesReach, m)
		})
	}
	for _, n := range c.originals {
		c.Run(5 * time.Second)
		c.Vacate(n.peer)
		c.restartNode(east, n)
	}
	c.Run(10 * time.Second)
	return c
}

func (c *twinShard) others() []*node { return slices.Concat(c.seats(), c.nodes[west]) }

// rebootCopies puts them on later disks than the originals, so that the directory prefers them.
func (c *twinShard) rebootCopies() {
	for _, n := range c.copies {
		c.Vacate(n.peer)
	}
	c.powerCycle(c.copies)
	c.Run(5 * time.Second)
}

// demandHandOver writes through both sets. The copies must come to write, above all the originals' epochs and after all their writes.
func (c *twinShard) demandHandOver() {
	c.Helper()
	var originalsEpoch, copiesEpoch uint64
	late := 0
	for end := c.Now() + 30*time.Second; c.Now() < end; c.Run(50 * time.Millisecond) {
		c.originals[0].core.Submit("test", []*pb.Request{put(c.name, "x", "1", "")}, func(r *pb.Response) {
			originalsEpoch = max(originalsEpoch, r.GetCommit().GetEpoch())
			if r.GetCommit() != nil && copiesEpoch != 0 {
				late++
			}
		})
		c.copies[0].core.Submit("test", []*pb.Request{put(c.name, "y", "1", "")}, func(r *pb.Response) {
			if copiesEpoch == 0 {
				copiesEpoch = r.GetCommit().GetEpoch()
			}
		})
	}
	if originalsEpoch == 0 || copiesEpoch <= originalsEpoch {
		c.Fatalf("the originals wrote under epoch %d, and the copies then under %d", originalsEpoch, copiesEpoch)
	}
	equal(c.cluster, "the writes that the originals acknowledged after the copies' first", late, 0)
}

func TestANewHistoryWaitsOutItsPredecessorsGrant(t *testing.T) {
	for _, leaderDies := range []bool{false, true} {
		t.Run(fmt.Sprint("the directory's leader dies meanwhile: ", leaderDies), func(t *testing.T) {
			c := newTwinShard(t)
			c.rebootCopies()
			c.copiesReach = c.others()
			if leaderDies {
				c.After(700*time.Millisecond, c.directoryLeader().kill)
			}
			c.demandHandOver()
		})
	}
}

// The bump is proposed after the copies opened, but the originals still hold the grant, and write under it.
func TestANewHistoryPassesAnEpochBumpThatItsPredecessorUsed(t *testing.T) {
	c := newTwinShard(t)
	c.rebootCopies()
	before := c.doAt(c.originals[0], put(c.name, "x", "1", "")).GetCommit().GetEpoch()
	c.wantEpochBump()
	c.eventually("the originals write under the bump", func() bool {
		return c.doAt(c.originals[0], put(c.name, "x", "1", "")).GetCommit().GetEpoch() > before
	})
	c.copiesReach = c.others()
	c.demandHandOver()
}

// Any node may pass the new count on to the originals.
func TestAHistoryThatIsBeingWaitedOutUsesNoNewEpochBump(t *testing.T) {
	c := newTwinShard(t)
	c.rebootCopies()
	c.copiesReach = c.others()
	c.After(time.Second, c.wantEpochBump)
	c.After(2*time.Second, func() {
		standing := c.directoryLeader().core.Vitals().Standing
		term := &leasepb.FailoverTerm{Term: standing.Term, EpochBumps: standing.EpochBumps}
		c.askForShare(c.shardLeader(), &leasepb.ShareAsk{FailoverTerm: term})
	})
	c.demandHandOver()
}

// The copies were open when the word was given, but the originals wrote after it.
func TestAWordDoesNotCoverAHistoryThatWasNotYetThePresentOne(t *testing.T) {
	c := newTwinShard(t, manualFailover)
	c.rebootCopies()
	c.cut()
	c.must(east, vouch("region"))
	last := c.doAt(c.originals[0], put(c.name, "x", "1", "")).GetCommit()
	equal(c.cluster, "that the originals wrote", last != nil, true)
	c.originalsReach, c.copiesReach = nil, c.others()
	c.Run(20 * time.Second)
	equal(c.cluster, "the copies' write", c.doAt(c.copies[0], put(c.name, "y", "1", "")).GetCommit(), nil)

	c.heal()
	equal(c.cluster, "that the epoch has risen", c.epochOfAWrite(east, c.name) > last.Epoch, true)
}

// wantEpochBump asks for one, as the node of another shard would after a power loss.
func (c shardApart) wantEpochBump() {
	leader := c.directoryLeader()
	c.askForShare(leader, &leasepb.ShareAsk{WantedEpochBumps: leader.core.Vitals().Standing.EpochBumps + 1})
}

// askForShare sends an ask from one of the directory's followers.
func (c shardApart) askForShare(to *node, ask *leasepb.ShareAsk) {
	message, err := (&leasepb.Envelope{Body: &leasepb.Envelope_ShareAsk{ShareAsk: ask}}).MarshalVT()
	equal(c.cluster, "the error", err, nil)
	without(c.seats(), []*node{c.directoryLeader()})[0].machine.Send(to.peer, machine.TopicLease, message)
}

// Only the originals reach West. If they acknowledged its entry, a takeover by the copies would strand that.
func TestARetiredHistoryDoesNotStandForItsRegionInAWriteToBoth(t *testing.T) {
	c := newTwinShard(t)
	c.originalsReach = c.others()
	c.converge()
	c.must(east, move(west, c.name))
	c.awaitOwner(c.name, west)
	c.rebootCopies()
	c.originalsReach, c.copiesReach = c.nodes[west], c.seats()
	c.Run(10 * time.Second)
	both := put(c.name, "x", "1", "key")
	both.GetCommit().Both = true
	equal(c.cluster, "that both regions are said to have it", c.do(west, both).GetCommit() != nil, false)

	c.copiesReach = c.others()
	c.eventually("both regions have it", func() bool { return c.do(west, both).GetCommit() != nil })
}

// The shard loses power twice. The claim of the history between arrives in a cut, where a further history would wait for an operator.
func TestAClaimThatWasHeldUpRetiresNoLaterHistory(t *testing.T) {
	c := newShardApart(t, manualFailover)
	var late []byte
	var held bool
	isNew := func(claim *leasepb.Claim) bool { return claim.Kind == leasepb.Claim_NEW }
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, message []byte) {
		var e leasepb.Envelope
		held = topic == machine.TopicLease && e.UnmarshalVT(message) == nil &&
			slices.ContainsFunc(e.GetShareAsk().GetGrants().GetClaims(), isNew)
		if held {
			late = bytes.Clone(message)
		}
	}
	c.Blocked = func(machine.Peer, machine.Peer) bool { return held }
	c.powerCycle(c.machines[east])
	c.Run(10 * time.Second)
	sender := c.shardLeader()
	c.powerCycle(without(c.machines[east], []*node{sender}))
	c.Sent = nil
	held = false
	c.converge()

	c.cut()
	sender.machine.Send(c.directoryLeader().peer, machine.TopicLease, late)
	c.Run(20 * time.Second)
	c.must(east, put(c.name, "x", "1", ""))
}

// The copies write in a cut, on a word. Then the directory goes back to disks that know only the originals, whose processes restart.
func TestAShardThatRestartedUnderADirectoryWithAnOldPageListsALoss(t *testing.T) {
	c := newShardApart(t, manualFailover)
	seats := c.seats()
	var old []*memfs.FS
	for _, n := range seats {
		old = append(old, n.synced())
	}
	c.cut()
	var moveBack []func()
	for _, n := range c.machines[east] {
		moveBack = append(moveBack, c.moveAway(east, n))
	}
	c.Run(10 * time.Second)
	c.must(east, vouch("region"))
	forgotten := c.epochOfAWrite(east, c.name)

	c.kill(east)
	for i, n := range seats {
		c.startNode(east, n, old[i])
		moveBack[i]()
	}
	c.heal()
	equal(c.cluster, "that the epoch has risen", c.epochOfAWrite(east, c.name) > forgotten, true)
	ofShard := func(l *pb.Loss) bool { return l.Window.Log == pb.LogName(east, c.shard) }
	equal(c.cluster, "that the shard lists a possible loss", slices.ContainsFunc(c.losses(east), ofShard), true)
}

// No disk is restored, so the standing word is true. But it says nothing of what ran on other machines.
func TestAStandingWordDoesNotCoverTheMachinesOfARetiredHistory(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover, func(config *core.Config) { config.VouchAfter = time.Minute })
	tenant, former, seats := c.outliveSuccessors(3)
	c.nodes[east] = slices.Concat(seats, former)
	c.sever()
	for _, n := range former {
		n.kill()
	}
	c.Run(10 * time.Second)
	for _, n := range former {
		c.startNode(east, n, n.disk)
	}
	c.demandNothingOf(tenant, former, 30*time.Second)

	c.heal()
	c.converge()
	c.must(east, put(tenant, "y", "1", ""))
	equal(c, "the successors' write", string(c.must(east, get(tenant, "x", "")).GetGet().GetValue()), `"new"`)
}

// demandEveryWrite writes to the shard for some time, and demands that no write is refused or waits.
func (c shardApart) demandEveryWrite(d time.Duration) {
	c.Helper()
	for end := c.Now() + d; c.Now() < end; c.Run(20 * time.Millisecond) {
		began := c.Now()
		equal(c.cluster, "the refusal", c.doAt(c.shardLeader(), put(c.name, "x", "1", "")).GetError(), nil)
		equal(c.cluster, "that the write waited", c.Now()-began > 50*time.Millisecond, false)
	}
}

func TestAGrantOutlastsTheDeathOfTheDirectorysLeader(t *testing.T) {
	c := newShardApart(t)
	c.directoryLeader().kill()
	c.demandEveryWrite(10 * time.Second)
}

func TestAGrantReachesANodeThatIsCutOffFromTheDirectorysLeader(t *testing.T) {
	c := newShardApart(t)
	pair := []*node{c.directoryLeader(), c.shardLeader()}
	c.Blocked = func(from, to machine.Peer) bool { return from != to && isAt(pair, from) && isAt(pair, to) }
	c.demandEveryWrite(10 * time.Second)
}
