package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// Faults that are drawn at random seldom fall on the step of the protocol at which they would matter. And while they
// overlap, nothing can be demanded of a region's availability. So once a cluster with a witness has recovered
// from them, it may be put through one more story, whose faults wait for the protocol and come one at a time.

// encores are those stories. Each leaves every machine running.
var encores = []faultKind{
	{"rewind_ruler", (*fault).rewindSurvivor},
	{"hiccups_alone", (*fault).hiccupsAlone},
	{"hiccup_in_cut", (*fault).hiccupInCut},
	{"recorded_word", (*fault).recordedWord},
}

// encore tells one of them. It has its own random numbers, as planBadLinks has.
func (r *run) encore(plan *rand.Rand) {
	if r.reopen(); len(r.destroyed) > 0 {
		return
	}
	kind := pick(plan, encores...)
	r.clients.start()
	kind.inject(&fault{run: r, kind: kind.name, rand: plan, region: pick(plan, regions[:]...)})
	r.calmDown()
}

// reopen lets a run go on after it has been judged.
func (r *run) reopen() {
	for _, call := range r.history.Calls {
		// The lists of possible losses stay as ordinary calls, so that an old loss excuses no write that is sent later.
		call.Final = call.Final && call.Request.GetListLosses() == nil
	}
	r.history.Calls = slices.DeleteFunc(r.history.Calls, func(call *history.Call) bool { return call.Final })
	r.lasting = nil // they have ended, and excuse nothing that follows
}

// impairUntilCalm puts an impairment in force for the rest of the story.
func (f *fault) impairUntilCalm(i impairment) {
	i.until = f.world.Now() + time.Hour
	f.network.impair(i)
}

// killOther cuts the other region's power, and returns what starts it again.
func (f *fault) killOther() (revive func()) {
	dead := f.region.Other()
	down := f.note("down", dead.Name())
	for _, p := range f.nodes[dead] {
		f.kill(p, true)
	}
	return func() {
		down.End = f.world.Now()
		for _, p := range f.nodes[dead] {
			f.revive(p)
		}
	}
}

// awaitTakeover waits until the region has taken over with the witness's vote, and writes every tenant.
func (f *fault) awaitTakeover() {
	if f.manualFailover {
		order := failover(f.region.Other(), false)
		f.await("an ordered takeover", func() error { return refusal(f.clients.record(f.clients.ask(f.region, order))) })
	}
	f.await("a takeover", func() error {
		if !f.anyNode(f.region, func(p *process) bool { return p.core.Vitals().Standing.OldLeaseExpired }) {
			return errors.New("no node has outwaited the old lease")
		}
		tenants, err := f.clients.tenants(f.region)
		return cmp.Or(err, f.clients.writeEach(tenants, func(*pb.Tenant) pb.Region { return f.region }))
	})
}

func (r *run) anyNode(region pb.Region, matches func(*process) bool) bool {
	return slices.ContainsFunc(r.running(region), matches)
}

// hiccup stops the region, or two of its machines, and returns when that is over. There is doubt only about a group
// that has a replica on each of two machines that lose power, and only then may an operator step in.
func (f *fault) hiccup() {
	victims, powerLoss := f.nodes[f.region], false
	if f.chance(0.5) {
		first := f.rand.IntN(len(victims) - 1)
		victims, powerLoss = victims[first:first+2], f.chance(0.5)
	}
	stop, restart := f.pause, f.resume
	frozen := f.chance(0.5)
	if !frozen {
		stop, restart = func(p *process) { f.kill(p, powerLoss) }, f.revive
	}
	f.lasts = between(f.rand, 0, 12*time.Second)
	f.note(f.kind, f.region.Name(), "machines", len(victims), "frozen", frozen, "power_loss", powerLoss && !frozen)
	var doubted []replica.GroupID
	if powerLoss && !frozen {
		doubted = sharedGroups(victims[0], victims[1])
	}
	for _, p := range victims {
		stop(p)
	}
	f.world.Run(f.lasts)
	for _, p := range victims {
		restart(p)
	}
	if len(doubted) > 0 && !f.vouchForDoubted(doubted) {
		return
	}
	f.await("the end of a hiccup", func() error { return f.ready(f.running(f.region)) })
	f.world.Run(time.Second) // a node that lost power has then armed its watermark
}

// sharedGroups returns the groups of which both nodes have a replica.
func sharedGroups(a, b *process) (shared []replica.GroupID) {
	others := b.core.Vitals().Replicas
	for _, one := range a.core.Vitals().Replicas {
		if slices.ContainsFunc(others, func(other replica.ReplicaReport) bool { return other.ID == one.ID }) {
			shared = append(shared, one.ID)
		}
	}
	return shared
}

// firstMoments is how long a new leader of the directory lists no wait, since most end by themselves in that time.
const firstMoments = 2 * time.Second

// vouchForDoubted gives one word for the region, if the status asks for it. No group may need it but those in doubt.
// It reports whether the region must then go on. One that was taken over need not, since no word is true for it.
func (f *fault) vouchForDoubted(doubted []replica.GroupID) bool {
	const settled = 3 * time.Second // by when every group has a leader, and a wait that needs no word has ended
	f.world.Run(settled)
	waiting := f.waitingGroups()
	switch {
	case len(waiting) == 0:
		return true
	case f.anyNode(f.region.Other(), f.rules):
		return false
	case slices.Contains(doubted, replica.DirectoryGroup): // its list of histories may be old, so any shard may wait
	case slices.ContainsFunc(waiting, func(id replica.GroupID) bool { return !slices.Contains(doubted, id) }):
		f.failf("groups %v wait to be confirmed, though only %v lost the power of two machines", waiting, doubted)
	}
	f.world.RunUntil(lease.Longest.WaitOut(), func() bool { return !f.anyNode(f.region, waitsOutOldLease) })
	var status *history.Call
	asksForWord := func() bool {
		status = f.clients.ask(f.region, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}})
		return strings.Contains(strings.Join(status.Response.GetStatus().GetAlarms(), "\n"), "Or run `homeport recover`")
	}
	asks := asksForWord()
	if !asks {
		f.world.Run(firstMoments) // The directory's leader may be that new.
		asks = asksForWord()
	}
	if !asks {
		f.failf("groups %v wait for a word that the status does not ask for: %v", waiting, status)
	}
	word := f.clients.record(f.clients.ask(f.region, vouchFor("region")))
	f.log.Warn("ORDER", "call", word)
	takenOver := false
	f.await("the end of the wait", func() error {
		if takenOver = f.anyNode(f.region.Other(), f.rules); !takenOver && len(f.waitingGroups()) > 0 {
			return fmt.Errorf("groups %v wait after %v", f.waitingGroups(), word)
		}
		return nil
	})
	return !takenOver
}

// waitsOutOldLease reports whether a survivor has yet to outwait the other region's lease, as each new leader of its
// directory does again. Until then its shards ask for no word.
func waitsOutOldLease(p *process) bool {
	standing := p.core.Vitals().Standing
	return standing.Deposed == p.region().Other() && !standing.Waiting && !standing.OldLeaseExpired
}

// waitingGroups returns those of the region's groups that wait to be confirmed.
func (f *fault) waitingGroups() []replica.GroupID {
	var states []replicaState
	for _, s := range f.replicas(f.region) {
		states = append(states, replicaState{replica.GroupID(s.ID), s.AppliedIndex(), s.ShardState().GetWaiting()})
	}
	waiting := waitingShards(states)
	if f.anyNode(f.region, func(p *process) bool { return p.core.Vitals().Standing.Waiting }) {
		waiting = append(waiting, replica.DirectoryGroup)
	}
	return slices.Compact(slices.Sorted(slices.Values(waiting)))
}

type replicaState struct {
	group   replica.GroupID
	applied uint64
	waiting bool
}

// waitingShards returns the group of each replica that waits. A new replica begins in that state, so it is passed over while it
// has applied nothing and another has. If none has, the whole group is stuck.
func waitingShards(states []replicaState) (waiting []replica.GroupID) {
	for _, s := range states {
		isNew := s.applied == 0 && slices.ContainsFunc(states, func(other replicaState) bool { return other.group == s.group && other.applied > 0 })
		if s.waiting && !isNew {
			waiting = append(waiting, s.group)
		}
	}
	return waiting
}

// hiccupsAlone demands that a survivor goes on with no operator, after a hiccup before its takeover or after it.
func (f *fault) hiccupsAlone() {
	defer f.killOther()()
	if f.chance(0.5) {
		f.world.Run(between(f.rand, 0, 8*time.Second))
		f.hiccup()
	}
	f.awaitTakeover()
	f.hiccup()
	f.awaitTakeover()
}

// hiccupInCut demands that every tenant has a writer again after a hiccup in a cut, with no operator, be it by a takeover.
func (f *fault) hiccupInCut() {
	// A tenant that is created just as the link fails may be caught in transit, and have no writer until the heal.
	settled := map[string]bool{}
	tenants, err := f.clients.tenants(f.region)
	if err != nil {
		f.failf("listing the tenants: %w", err)
	}
	for _, tenant := range tenants {
		// A tenant takes no write until its creation is safe, which a write or the creation's answer shows.
		acknowledges := func(c *history.Call) bool { return c.Response.GetCreateTenant() != nil && c.Tenant() == tenant.Name }
		settled[tenant.Name] = tenant.Seq > 0 || slices.ContainsFunc(f.history.Calls, acknowledges)
	}
	f.impairUntilCalm(impairment{on: bothWays(fromSite(machine.East, machine.West)), loss: 1})
	f.world.Run(between(f.rand, 0, 6*time.Second))
	f.hiccup()
	f.await("a write to every tenant in a cut", func() error {
		tenants, err := f.clients.tenants(f.region.Other())
		tenants = slices.DeleteFunc(tenants, func(tenant *pb.Tenant) bool { return !settled[tenant.Name] })
		return cmp.Or(err, f.clients.writeEach(tenants, func(tenant *pb.Tenant) pb.Region { return tenant.Owner }))
	})
}

// recordedWord has a frozen survivor taken over in turn, on a true word that the witness records. The survivor then thaws in a cut,
// and the witness may not have heard what became of the word.
func (f *fault) recordedWord() {
	f.note(f.kind, f.region.Name())
	f.impairUntilCalm(impairment{on: bothWays(outOfSite(machine.Site(f.region.Other()))), loss: 1})
	f.awaitTakeover()
	f.network.calm()
	f.impairUntilCalm(impairment{on: bothWays(fromSite(machine.East, machine.West)), loss: 1})
	if f.chance(0.7) {
		f.impairWitnessOf(f.region.Other(), impairment{loss: 1}, func(s lease.Standing) bool { return s.Deposed == f.region })
	}
	f.lasts = 8 * time.Second
	f.stopAndConfirm(true, f.confirmDown)
	f.world.Run(20 * time.Second)
}

// impairWitnessOf impairs what a region's nodes send to the witness, whenever their standing matches.
func (f *fault) impairWitnessOf(region pb.Region, i impairment, matches func(lease.Standing) bool) {
	i.on = func(from, to machine.Peer) bool {
		return to.Site == machine.Witness && f.anyNode(region, func(p *process) bool { return p.peer == from && matches(p.core.Vitals().Standing) })
	}
	f.impairUntilCalm(i)
}

// rewindSurvivor brings a survivor back on disks from before it reinstated the other region, in a cut. What it had told
// the witness meanwhile arrives late, and it may lose the witness at the very moment that it stops waiting, if it does.
func (f *fault) rewindSurvivor() {
	if f.regionLost == f.region.Other() {
		return
	}
	f.note(f.kind, f.region.Name())
	revive := f.killOther()
	f.awaitTakeover()
	for _, p := range f.nodes[f.region] {
		p.backUp(f.world.Now())
	}
	revive()

	reinstated := false
	f.impairWitnessOf(f.region, impairment{delay: between(f.rand, 2*time.Second, 6*time.Second)}, func(s lease.Standing) bool {
		reinstated = reinstated || !s.Deposed.Valid()
		return reinstated
	})
	otherToWitness := fromSite(machine.Site(f.region.Other()), machine.Witness)
	f.impairUntilCalm(impairment{on: otherToWitness, loss: 1})
	f.world.RunUntil(recoveryLimit, func() bool { return reinstated })
	f.world.Run(between(f.rand, 0, 500*time.Millisecond))

	f.network.calm()
	f.network.impair(impairment{on: otherToWitness, loss: 1, until: f.world.Now() + between(f.rand, 0, 8*time.Second)})
	f.impairUntilCalm(impairment{on: bothWays(fromSite(machine.East, machine.West)), loss: 1})
	if f.chance(0.7) {
		f.impairWitnessOf(f.region, impairment{loss: 1}, func(s lease.Standing) bool { return !s.Waiting })
	}
	f.lasts = 0
	f.swapRegionDisks(false)
	f.world.Run(25 * time.Second)
}
