package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Each of these stories gave two writers, or a stop without an end, that tens of thousands of seeds had missed: see bugs 25 to 29
// and 55 in journal/bugs. Every word that their operator gives is true, so none declares a false word or a rival.

// stories open the runs of the seeds from firstStorySeed, in turn. Each leaves every machine running.
var stories = []faultKind{
	{"stale_replica", (*fault).goOnFromStaleReplica},
	{secondFounding, (*fault).foundAgain},
	{"odd_leader", (*fault).leadWithOtherSettings},
	{"held_word", (*fault).holdUpWord},
	{"slow_peer", (*fault).returnToSlowPeer},
	{"torn_blackout", (*fault).tearInBlackout},
}

const secondFounding = "second_founding"

// openWith fits the cluster to a story.
func (s *setting) openWith(story *faultKind) {
	if s.story = story; story.name == secondFounding {
		s.nodesPerRegion = 6 // three for each founding
	}
}

// tellStory has its own random numbers, as planBadLinks has.
func (r *run) tellStory() {
	plan := rand.New(rand.NewPCG(r.seed, 70))
	r.clients.start()
	r.watchLag(rand.New(rand.NewPCG(r.seed, 72)))
	r.world.Run(between(plan, time.Second, 3*time.Second))
	r.story.inject(&fault{run: r, kind: r.story.name, rand: plan, region: pick(plan, regions[:]...)})
	r.calmDown()
}

var link = bothWays(fromSite(machine.East, machine.West))

// holders returns the region's running nodes that have a replica of a group.
func (f *fault) holders(group replica.GroupID) []*process {
	return slices.DeleteFunc(f.running(f.region), func(p *process) bool {
		return !slices.ContainsFunc(p.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == group })
	})
}

// moveAway has a node give the other region all the tenants of its own, and returns once a shard has committed that.
func (f *fault) moveAway(through *process) {
	owned := &pb.Request{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{Owner: f.region}}}
	move := &pb.MoveRequest{To: f.region.Other()}
	for _, tenant := range f.clients.askNode(through, owned).Response.GetListTenants().GetItems() {
		move.Tenants = append(move.Tenants, tenant.Name)
	}
	f.log.Warn("ORDER", "call", f.clients.record(f.clients.askNode(through, &pb.Request{Body: &pb.Request_Move{Move: move}})))
	f.world.RunUntil(5*time.Second, func() bool {
		return f.anyReplica(f.region, func(s *shard.Shard) bool { return len(s.State().Orders) > 0 })
	})
}

// goOnFromStaleReplica cuts one replica off while its group gives tenants away. The other two then come back on empty disks,
// mostly in a cut. The group has gone back to what that replica has, so the history declares old disks.
func (f *fault) goOnFromStaleReplica() {
	group := pick(f.rand, f.nodes[f.region]...).core.Vitals().Replicas
	if len(group) == 0 {
		group = []replica.ReplicaReport{{ID: replica.DirectoryGroup}}
	}
	id := pick(f.rand, group...).ID
	holders := f.holders(id)
	f.rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	stale, emptied := holders[0], holders[1:]
	f.note(f.kind, stale.name)
	f.impairUntilCalm(impairment{on: bothWays(outOf(stale)), loss: 1})
	f.world.Run(between(f.rand, time.Second, 3*time.Second))
	f.moveAway(emptied[0])
	f.world.Run(between(f.rand, 0, 2*time.Second))

	f.network.calm()
	cut := f.chance(0.8)
	if cut {
		f.impairUntilCalm(impairment{on: link, loss: 1})
	}
	replaced := slices.ContainsFunc(f.holders(id), func(p *process) bool { return !slices.Contains(holders, p) })
	f.lasts = between(f.rand, 0, 2*time.Second)
	f.noteDisksLost(true, 0)
	f.down(emptied...)
	for _, p := range emptied {
		p.swapDisk(true)
	}
	f.world.Run(20 * time.Second)
	// The checker would not see this. Lost disks excuse stale reads, and writes also wait for an epoch bump.
	serves := func(s *shard.Shard) bool {
		return replica.GroupID(s.ID) == id && s.Status().Leading && s.ShardState().Readable()
	}
	if cut && !replaced && f.anyReplica(f.region, serves) {
		f.failf("shard %d went on from a stale replica, though nothing can have confirmed it", id)
	}
}

// noteDisksLost is noteForgetting for the one region of a run that may lose its disks. They go back to those of
// a time, which is zero for empty ones.
func (f *fault) noteDisksLost(rolledBack bool, to time.Duration) {
	f.regionLost, f.diskLost[f.region] = f.region, true
	f.noteForgetting(rolledBack)
	f.truth.noteRollback(f.region, to)
}

// returnToSlowPeer brings a region back on disks from before a move, which the other region is still committing or has yet
// to receive. The link is cut soon after, when that region may have confirmed the restart.
func (f *fault) returnToSlowPeer() {
	for _, p := range f.nodes[f.region] {
		p.backUp(f.world.Now())
	}
	peer := machine.Site(f.region.Other())
	slow := impairment{on: f.network.carrying(machine.TopicRaft, fromSite(peer, peer)), delay: between(f.rand, time.Second, 3*time.Second)}
	if f.chance(0.5) {
		slow = impairment{on: f.network.carrying(machine.TopicMirror, fromSite(f.site(), peer)), delay: between(f.rand, 4*time.Second, 8*time.Second)}
	}
	f.note(f.kind, f.region.Other().Name(), "by", slow.delay)
	f.impairUntilCalm(slow)
	f.moveAway(pick(f.rand, f.nodes[f.region]...))
	f.world.Run(between(f.rand, 0, 100*time.Millisecond))
	f.lasts = 0
	f.swapRegionDisks(false)
	f.world.Run(between(f.rand, slow.delay/2, slow.delay+2*time.Second))
	f.network.calm()
	f.impairUntilCalm(impairment{on: link, loss: 1})
	f.world.Run(20 * time.Second)
}

// foundAgain moves a region off three of its machines, and parts the rest from all but the witness and the clients. Those three
// then start on empty disks, as the only founders. In the end the first founding's machines are emptied and join the second.
func (f *fault) foundAgain() {
	founders, first := f.nodes[f.region][:3], f.nodes[f.region][3:]
	for _, p := range founders {
		f.await("a drain", func() error { return refusal(f.clients.record(f.clients.ask(f.region, changeNode(p, "drain")))) })
	}
	f.await("the end of the drains", func() error {
		if slices.ContainsFunc(founders, func(p *process) bool { return len(p.core.Vitals().Replicas) > 0 }) {
			return errors.New("a drained node has a replica")
		}
		return nil
	})
	f.world.Run(between(f.rand, 0, 3*time.Second))

	f.note(f.kind, f.region.Name())
	isFirst := func(peer machine.Peer) bool {
		return slices.ContainsFunc(first, func(p *process) bool { return p.peer == peer })
	}
	f.impairUntilCalm(impairment{loss: 1, on: func(from, to machine.Peer) bool {
		return isFirst(from) != isFirst(to) && from.Site != machine.Witness && to.Site != machine.Witness
	}})
	f.noteDisksLost(false, 0)
	f.truth.disksLost[f.region] += time.Hour // nothing that the first founding still writes will cross the link
	empty := func(p *process) {
		f.kill(p, true)
		p.swapDisk(true)
		p.founders = founders
	}
	for _, p := range founders {
		empty(p)
		f.later(between(f.rand, 0, 2*time.Second), func() { f.revive(p) })
	}
	holdsLease := func(p *process) bool { return p.core != nil && p.core.Vitals().HoldsLease }
	watchFor := func(d time.Duration) {
		for end := f.world.Now() + d; f.world.Now() < end && len(f.errs) == 0; f.world.Run(watchEvery) {
			if slices.ContainsFunc(first, holdsLease) && slices.ContainsFunc(founders, holdsLease) {
				f.failf("two foundings of %s hold a lease", f.region.Name())
			}
		}
	}
	watchFor(between(f.rand, 15*time.Second, 25*time.Second))
	if f.witness != nil && f.chance(0.5) {
		f.down(f.witness)
	}
	watchFor(10 * time.Second)

	for _, p := range first {
		empty(p)
	}
	f.truth.disksLost[f.region] = f.world.Now()
	f.await("the end of the first founding", func() error {
		if !f.anyNode(f.region.Other(), func(p *process) bool { return p.core.Vitals().Standing.Stranger }) {
			return nil
		}
		return errors.New(f.clients.record(f.clients.ask(f.region.Other(), failover(f.region, true))).String())
	})
	f.network.calm()
	for _, p := range first {
		f.revive(p)
	}
	f.world.Run(time.Second)
}

// leadWithOtherSettings restarts a directory's other nodes until the one with other settings leads it. The region is then
// cut off, or the other one is. Or all its nodes have them, as half way through a change.
func (f *fault) leadWithOtherSettings() {
	holders := f.holders(replica.DirectoryGroup)
	f.victim = pick(f.rand, holders...)
	odd := []*process{f.victim}
	if f.chance(0.25) {
		odd = f.nodes[f.region]
	}
	restart := func(p *process) {
		f.kill(p, false)
		f.world.Run(between(f.rand, time.Second, 2*time.Second))
		f.revive(p)
		f.world.Run(3 * time.Second)
	}
	misconfigure := f.drawMisconfiguration()
	for _, p := range odd {
		p.misconfigure = misconfigure
		restart(p)
	}
	leads := func(r replica.ReplicaReport) bool { return r.ID == replica.DirectoryGroup && r.Status.Leading }
	for range 8 {
		for _, p := range f.nodes[f.region] {
			if p != f.victim && slices.ContainsFunc(p.core.Vitals().Replicas, leads) && len(odd) == 1 {
				restart(p)
			}
		}
	}

	term := f.termOf(f.region)
	f.impairUntilCalm(impairment{on: bothWays(outOfSite(machine.Site(pick(f.rand, f.region, f.region, f.region.Other())))), loss: 1})
	f.world.Run(20 * time.Second)
	if now := max(f.termOf(pb.East), f.termOf(pb.West)); f.manualFailover && len(odd) == 1 && now != term {
		f.failf("term %d followed term %d with no order, though takeovers are manual", now, term)
	}
	f.network.calm()
	for _, p := range odd {
		p.misconfigure = nil
		restart(p)
	}
}

// holdUpWord hangs a region's disks as it is told, truly, that the other is down, or just as the takeover enters its log.
// The other is started again once the runbook allows, and the link is cut before the disks return.
func (f *fault) holdUpWord() {
	survivor := f.region.Other()
	down := f.note("down", f.region.Name())
	powerLoss := f.chance(0.2)
	for _, p := range f.nodes[f.region] {
		f.kill(p, powerLoss)
	}
	hang := func() {
		f.network.tap = nil
		f.note("hang_disks", survivor.Name())
		for _, p := range f.nodes[survivor] {
			p.machine.HangDisk()
		}
	}
	order := failover(f.region, true)
	if f.witness != nil && f.chance(0.7) {
		order = failoverWithoutWitness(f.region)
		f.down(f.witness)
	}
	f.world.Run(between(f.rand, 0, 3*time.Second))
	if f.chance(0.3) {
		hang()
	} else {
		f.network.tap = func(topic machine.Topic, body []byte) {
			if topic == machine.TopicLeaseRaft && bytes.Contains(body, []byte("who confirmed")) {
				hang()
			}
		}
	}
	f.log.Warn("ORDER", "call", f.clients.record(f.clients.ask(survivor, order)))
	f.network.tap = nil
	f.world.Run(between(f.rand, 7*time.Second, 10*time.Second))

	down.End = f.world.Now()
	for _, p := range f.nodes[f.region] {
		f.revive(p)
	}
	f.world.Run(between(f.rand, 2*time.Second, 10*time.Second))
	f.impairUntilCalm(impairment{on: pick(f.rand, link, bothWays(outOfSite(machine.Site(survivor)))), loss: 1})
	f.world.Run(between(f.rand, 0, 5*time.Second))
	for _, p := range f.nodes[survivor] {
		p.machine.FreeDisk()
	}
	f.world.Run(15 * time.Second)
}

// tearInBlackout cuts the power of both regions while one machine is in the middle of a large write, and keeps one of its
// neighbours down. No synced byte is lost, so the standing word or `homeport recover` must bring every tenant a writer.
func (f *fault) tearInBlackout() {
	tenant := fmt.Sprintf("shop-%d", f.rand.IntN(f.tenants))
	holders := slices.DeleteFunc(f.running(f.region), func(p *process) bool {
		return !slices.ContainsFunc(slices.Collect(p.core.Replicas), func(s *shard.Shard) bool { return s.ID == pb.ShardOf(tenant, f.shards) })
	})
	f.rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	f.victim = holders[0]
	struck := false
	f.tearNextWrite(holders[1], 4, func() {
		f.cutAllPower()
		struck = true
	})
	f.await("a large write", func() error {
		if struck {
			return nil
		}
		f.writeNoise(tenant)
		return errors.New("none has reached the disk")
	})
	f.world.Run(f.lasts + 5*time.Second)
	await := f.awaitWithOperator
	if f.vouchAfter != 0 && f.witness != nil {
		f.correctCalendars()
		await = f.await
	}
	await("a write to every tenant after a torn write", func() error {
		tenants, err := f.clients.tenants(f.region.Other())
		return cmp.Or(err, f.clients.writeEach(tenants, func(tenant *pb.Tenant) pb.Region { return tenant.Owner }))
	})
	f.revive(f.victim)
}
