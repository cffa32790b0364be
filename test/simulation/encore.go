package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/history"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Faults that are drawn at random seldom fall on the step of the protocol at which they would matter. And while they
// overlap, nothing can be demanded of a region's availability. So once a cluster with a witness has recovered
// from them, it may be put through one more story, whose faults wait for the protocol and come one at a time.

// encores are those stories. Each leaves every machine running.
var encores = []faultKind{
	{"rewind_ruler", (*fault).rewindRuler},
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
	r.history.Calls = slices.DeleteFunc(r.history.Calls, func(call *history.Call) bool { return call.Final })
	for region, takeovers := range r.ruled {
		for i, t := range takeovers {
			takeovers[i].traceless = t.traceless || r.excused(t.at) && r.truth.disksLost[region] >= t.at
		}
	}
	r.lasting = nil // they have ended, and excuse nothing that follows
}

// impairUntilCalm puts an impairment in force for the rest of the story.
func (f *fault) impairUntilCalm(i impairment) {
	i.until = f.world.Now() + time.Hour
	f.network.impair(i)
}

// takeOverFromDead kills the other region, and waits until this one writes every tenant. It returns what starts the other again.
func (f *fault) takeOverFromDead() (revive func()) {
	dead := f.region.Other()
	down := f.note("down", dead.Name())
	for _, p := range f.nodes[dead] {
		f.kill(p, true)
	}
	if f.manualFailover {
		f.await("an ordered takeover", func() error { return refusal(f.clients.record(f.clients.ask(f.region, failover(dead, false)))) })
	}
	f.await("a takeover", func() error {
		if !f.anyNode(f.region, func(p *process) bool { return p.core.Vitals().Standing.Ripe }) {
			return errors.New("no node is ripe")
		}
		return f.clients.writeThrough(f.region)
	})
	return func() {
		down.End = f.world.Now()
		for _, p := range f.nodes[dead] {
			f.revive(p)
		}
	}
}

func (r *run) anyNode(region pb.Region, matches func(*process) bool) bool {
	return slices.ContainsFunc(r.running(region), matches)
}

// rewindRuler brings a ruler back on disks from before it reinstated the other region, in a cut. What it had told
// the witness meanwhile arrives late, and it may lose the witness at the very moment that it is confirmed.
func (f *fault) rewindRuler() {
	if f.regionLost == f.region.Other() {
		return
	}
	f.note(f.kind, f.region.Name())
	revive := f.takeOverFromDead()
	for _, p := range f.nodes[f.region] {
		p.oldDisk = p.disk.synced()
	}
	revive()

	standing := func(from machine.Peer) (rules, waits bool) {
		p := f.nodes[f.region][slices.IndexFunc(f.nodes[f.region], func(p *process) bool { return p.peer == from })]
		s := p.core.Vitals().Standing
		return s.Deposed.Valid(), s.Waiting
	}
	toWitness := fromSite(f.site(), machine.Witness)
	reinstated := false
	f.impairUntilCalm(impairment{delay: between(f.rand, 2*time.Second, 6*time.Second), on: func(from, to machine.Peer) bool {
		if !toWitness(from, to) {
			return false
		}
		rules, waits := standing(from)
		reinstated = reinstated || !rules && !waits
		return !rules && !waits
	}})
	otherToWitness := fromSite(machine.Site(f.region.Other()), machine.Witness)
	f.impairUntilCalm(impairment{on: otherToWitness, loss: 1})
	f.world.RunUntil(recoveryLimit, func() bool { return reinstated })
	f.world.Run(between(f.rand, 0, 500*time.Millisecond))

	f.network.calm()
	f.network.impair(impairment{on: otherToWitness, loss: 1, until: f.world.Now() + between(f.rand, 0, 8*time.Second)})
	f.impairUntilCalm(impairment{on: bothWays(fromSite(machine.East, machine.West)), loss: 1})
	if f.chance(0.7) {
		f.impairUntilCalm(impairment{loss: 1, on: func(from, to machine.Peer) bool {
			if !toWitness(from, to) {
				return false
			}
			_, waits := standing(from)
			return !waits
		}})
	}
	f.lasts = 0
	f.noteLasting(history.Rivals, f.region) // the other region may take over, and these disks know nothing of that
	f.swapRegionDisks(false)
	f.world.Run(25 * time.Second)
}
