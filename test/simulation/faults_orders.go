package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// order sends an operator's request. Any outcome is allowed, but the faults are not over until it has one.
func (f *fault) order(region pb.Region, request *pb.Request, done ...func(*history.Call)) {
	f.active++
	f.clients.record(f.clients.send(region, request, func(call *history.Call) {
		f.log.Warn("ORDER", "call", call)
		for _, then := range done {
			then(call)
		}
		f.active--
	}))
}

func failover(from pb.Region, confirmDown bool) *pb.Request {
	return &pb.Request{Body: &pb.Request_Failover{Failover: &pb.FailoverRequest{From: from, ConfirmDown: confirmDown}}}
}

// failoverWithoutWitness also says that the witness is stopped.
func failoverWithoutWitness(from pb.Region) *pb.Request {
	request := failover(from, true)
	request.GetFailover().WitnessStopped = true
	return request
}

func failback(to pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_Failback{Failback: &pb.FailbackRequest{To: to}}}
}

// move gives the other region some of the tenants that this one thinks it owns.
func (f *fault) move() {
	f.note(f.kind, f.region.Name())
	owned := &pb.Request{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{Owner: f.region}}}
	f.clients.send(f.region, owned, func(call *history.Call) {
		move := &pb.MoveRequest{To: f.region.Other()}
		for _, tenant := range call.Response.GetListTenants().GetItems() {
			if f.chance(0.6) {
				move.Tenants = append(move.Tenants, tenant.Name)
			}
		}
		if len(move.Tenants) > 0 {
			f.later(0, func() { f.order(f.region, &pb.Request{Body: &pb.Request_Move{Move: move}}) })
		}
	})
}

func (f *fault) failback() {
	f.note(f.kind, f.region.Name())
	f.order(f.region.Other(), failback(f.region))
}

// orderedFailover takes over from a region that may be perfectly well. The witness makes that safe.
func (f *fault) orderedFailover() {
	f.note(f.kind, f.region.Name())
	f.order(f.region.Other(), failover(f.region, false))
}

// disaster is the runbook's case: a region loses the link, then goes down, and an operator says so.
// It comes back only once the order has been answered and has had time to take effect.
func (f *fault) disaster() { f.stopAndConfirm(f.twoSites && f.chance(0.5), f.confirmDown) }

// unwitnessedDisaster is one in which the witness cannot hear of the takeover until after the region is back.
func (f *fault) unwitnessedDisaster() {
	isolation := *f
	isolation.lasts += 12 * time.Second
	isolation.block(bothWays(outOfSite(machine.Site(f.region.Other()))))
	f.stopAndConfirm(f.chance(0.5), f.confirmWitnessStopped)
}

// forgottenDisaster is one whose survivor loses its disks just before the other region is back.
func (f *fault) forgottenDisaster() {
	loss := *f
	loss.kind, loss.region, loss.lasts = "lose_region_disks", f.region.Other(), f.lasts/8
	f.later(f.lasts/4+6500*time.Millisecond, loss.loseRegionDisks)
	f.unwitnessedDisaster()
}

// confirmDown gives the word that the region is down. If the witness does not record it, it goes on as the runbook says.
func (f *fault) confirmDown(done func(*history.Call)) {
	f.order(f.region.Other(), failover(f.region, true), func(answer *history.Call) {
		if strings.Contains(answer.Response.GetError().GetDetail(), "witness_stopped") {
			f.later(0, func() { f.confirmWitnessStopped(done) })
		} else {
			done(answer)
		}
	})
}

// confirmWitnessStopped restarts the witness first, so that the word is true.
func (f *fault) confirmWitnessStopped(done func(*history.Call)) {
	f.restartWitness()
	f.order(f.region.Other(), failoverWithoutWitness(f.region), done)
}

func (f *fault) stopAndConfirm(frozen bool, confirm func(done func(*history.Call))) {
	f.lasts /= 4
	f.note(f.kind, f.region.Name())
	f.block(bothWays(fromSite(machine.East, machine.West)))
	f.later(f.lasts, func() { f.keepDown(frozen, confirm) })
}

// keepDown stops the region, and starts it again once the word that it is down has had time to take effect.
func (f *fault) keepDown(frozen bool, confirm func(done func(*history.Call))) {
	const takesEffect = 7 * time.Second
	nodes := f.machines(f.region)
	f.keptDown[f.region]++
	stop, restart := func(p *process) { f.kill(p, true) }, f.revive
	if frozen {
		stop, restart = f.pause, f.resume
	}
	// The watch may not have seen a takeover that became in effect just now.
	isSurvivor := slices.ContainsFunc(nodes, f.rules)
	for _, p := range nodes {
		stop(p)
	}
	f.lasts = takesEffect
	rivals := isSurvivor || !f.reinstated(f.region.Other())
	down := f.note("down", f.region.Name())
	// Two regions that each wait for the other's answer would stay down for ever.
	ended := false
	end := func(answer *history.Call) {
		if ended {
			return
		}
		ended = true
		if rivals && !answer.NotApplied() {
			f.noteLasting(history.Rivals, f.region)
			if isSurvivor && f.logBudgetBytes == tinyBudgetBytes && !f.twoSites {
				f.noteLasting(history.AbandonedLog, f.region)
			}
		}
		f.later(takesEffect, func() {
			down.End = f.world.Now()
			f.keptDown[f.region]--
			for _, p := range nodes {
				restart(p)
			}
		})
	}
	confirm(end)
	f.later(10*time.Second, func() { end(&history.Call{}) })
}

// termOf returns the highest term that a region's nodes know of.
func (r *run) termOf(region pb.Region) (term uint64) {
	for _, p := range r.running(region) {
		term = max(term, p.core.Vitals().Standing.Term)
	}
	return term
}

// reinstated reports whether a region knows that the last takeover from it is over, or there was none.
func (r *run) reinstated(region pb.Region) bool {
	return r.reinstatedAfter(region, r.latest[region.Other()])
}

// reinstatedAfter reports whether a region knows that the takeover from it in some term is over.
func (r *run) reinstatedAfter(region pb.Region, term uint64) bool {
	return slices.ContainsFunc(r.running(region), func(p *process) bool {
		standing := p.core.Vitals().Standing
		return standing.Term >= term && standing.Deposed != region
	})
}

// falseConfirmDown takes over from a region that is only out of reach, and goes on writing.
func (f *fault) falseConfirmDown() {
	f.lasts += 7 * time.Second
	f.noteLasting(history.FalseWord, f.region)
	f.block(bothWays(outOfSite(machine.Site(f.region.Other()))))
	f.later(between(f.rand, 0, 2*time.Second), func() { f.order(f.region.Other(), failoverWithoutWitness(f.region)) })
}

// rivalTakeovers has each side take over from the other.
func (f *fault) rivalTakeovers() {
	f.falseConfirmDown()
	f.later(between(f.rand, 0, 4*time.Second), func() { f.order(f.region, failoverWithoutWitness(f.region.Other())) })
}

// vouch restarts a region that is out of reach, and tells it to go on whatever the other has done.
func (f *fault) vouch() {
	f.lasts += 7 * time.Second
	f.noteLasting(history.FalseWord, f.region)
	f.block(bothWays(outOfSite(f.site())))
	f.lasts = between(f.rand, 0, time.Second)
	f.down(f.nodes[f.region]...)
	f.later(between(f.rand, 3*time.Second, 6*time.Second), func() {
		f.order(f.region, vouchFor("region"))
	})
}

// failBack moves a region's tenants home, and returns nil once all are there.
func (r *run) failBack(home pb.Region) error {
	tenants, err := r.clients.tenants(home)
	for _, tenant := range tenants {
		if tenant.Home == home && tenant.Owner != home {
			return fmt.Errorf("%s is away: %v", tenant.Name, r.clients.record(r.clients.ask(home.Other(), failback(home))))
		}
	}
	return err
}
