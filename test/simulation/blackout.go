package simulation

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history/market"
)

// This file has the faults after which a machine is missing.

// drawVouchAfter gives the standing word to half the runs in which it is true.
func (s setting) drawVouchAfter(plan *rand.Rand) time.Duration {
	if slices.ContainsFunc(s.kinds, func(kind faultKind) bool { return kind.name == "lose_disk" }) {
		return 0
	}
	// A whole region's old disks make the word false too. But they lose writes anyway, which must be reported.
	return pick(plan, 0, 0, time.Second, 10*time.Second)
}

// correctCalendars lets the standing word end a blackout, from now on.
func (r *run) correctCalendars() {
	r.world.Calendar = operatorsDate.Add(r.leapt)
	for _, p := range r.processes {
		if p.machine != nil {
			p.machine.SetCalendar(r.world.Calendar)
		}
	}
}

// blackOut stops one region or both under load. One machine of each may never return.
func (r *run) blackOut(plan *rand.Rand) {
	r.reopen()
	r.clients.start()
	r.world.Run(between(plan, time.Second, 3*time.Second))
	f := &fault{run: r, kind: "blackout", rand: plan}
	f.lasts = between(plan, 0, pick(plan, time.Second, 16*time.Second))
	powerLoss := f.chance(0.5)
	for _, region := range pick(plan, regions[:], regions[:], regions[:1], regions[1:]) {
		f.note(f.kind, region.Name(), "power_loss", powerLoss)
		if r.destroyed[region] == nil && f.chance(0.8) {
			f.destroy(pick(plan, r.nodes[region]...))
		}
		for _, p := range r.nodes[region] {
			f.kill(p, powerLoss)
			f.later(f.lasts+between(plan, 0, 2*time.Second), func() { f.revive(p) })
		}
	}
	r.calmDown()
}

func (f *fault) destroy(p *process) {
	f.diskLost[p.region()], f.destroyed[p.region()] = true, p
	f.note("destroy_node", p.name).End = 0
	f.kill(p, true)
}

// awaitLatecomer cuts the power of both regions under load. One region comes back whole, and one machine of the other is late.
// No word that an operator gives about disks is false, so no write that both regions had may be lost.
func (r *run) awaitLatecomer(plan *rand.Rand) {
	if r.reopen(); len(r.destroyed) > 0 || r.vouchAfter != 0 {
		return
	}
	f := &fault{run: r, kind: "latecomer", rand: plan, region: cmp.Or(r.regionLost, pick(plan, regions[:]...))}
	others := slices.Clone(r.nodes[f.region.Other()])
	plan.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	f.victim = others[0]
	switch plan.IntN(3) {
	case 0:
		f.returnOnOldDisks(others[1], others[2])
	case 1:
		f.loseAnHeir(others[1], others[2])
	default:
		f.returnAndBeVouchedFor()
	}
	f.revive(f.victim)
	r.calmDown()
}

// cutAllPower stops both regions, and starts all but the victim again a little later.
func (f *fault) cutAllPower() {
	f.lasts = between(f.rand, 0, 8*time.Second)
	for _, region := range regions {
		f.note(f.kind, region.Name(), "late", f.victim.name)
		for _, p := range f.nodes[region] {
			if f.kill(p, true); p != f.victim {
				f.later(f.lasts+between(f.rand, 0, 2*time.Second), func() { f.revive(p) })
			}
		}
	}
}

// returnOnOldDisks leaves the victim with the only copy of the writes that last crossed the link. Of its neighbours
// one had missed them, and the other is rolled back with the whole of the region that wrote them.
func (f *fault) returnOnOldDisks(rolledBack, lagging *process) {
	for _, p := range append(slices.Clone(f.nodes[f.region]), rolledBack) {
		p.backUp(f.world.Now())
	}
	f.writeWithout(lagging)
	f.cutAllPower()
	f.swapRegionDisks(false)
	rolledBack.swapDisk(false)
	f.world.Run(f.lasts + between(f.rand, 0, 30*time.Second))
}

// loseAnHeir has the victim's neighbours vouched for. The one that shared its last writes then loses its disk,
// perhaps before it has passed them on, and the victim returns after all.
func (f *fault) loseAnHeir(holder, lagging *process) {
	f.lasts = 5 * time.Second
	f.cut() // or the other region would have those writes too
	f.writeWithout(lagging)
	f.cutAllPower()
	f.world.Run(f.lasts + 5*time.Second)
	f.order(holder.region(), vouchFor("disks"))
	f.world.Run(between(f.rand, 0, pick(f.rand, 100*time.Millisecond, time.Second)))
	f.lasts = between(f.rand, 4*time.Second, 8*time.Second)
	f.note("lose_disk", holder.name, "empty", true)
	f.down(holder)
	holder.swapDisk(true)
	f.world.Run(between(f.rand, 0, time.Second))
}

// writeWithout starts the clients, and keeps a machine frozen while they work for a while.
func (f *fault) writeWithout(lagging *process) {
	f.lasts = between(f.rand, time.Second, 4*time.Second)
	f.note("pause_node", lagging.name)
	f.pause(lagging)
	f.clients.start()
	f.world.Run(f.lasts)
	f.resume(lagging)
}

// returnAndBeVouchedFor demands that the vouch is all that the region needs to write its tenants. If the other
// region's directory is waiting for the victim, as it must be with three machines, the region takes over too.
func (f *fault) returnAndBeVouchedFor() {
	own, err := f.clients.tenants(f.region)
	if err != nil {
		f.failf("listing the tenants: %w", err)
	}
	// A leaver's name may be the other region's by the time of the vouch.
	own = slices.DeleteFunc(own, func(t *pb.Tenant) bool { return t.Owner != f.region || market.IsLeaver(t.Name) })
	f.clients.start()
	f.world.Run(between(f.rand, time.Second, 3*time.Second))
	f.cutAllPower()
	f.world.Run(f.lasts + between(f.rand, 8*time.Second, 12*time.Second))
	f.log.Warn("ORDER", "call", f.clients.record(f.clients.ask(f.region, vouchFor("region"))))
	f.await("writes on a vouch", func() error { return f.clients.writeEach(own, func(*pb.Tenant) pb.Region { return f.region }) })
	if f.nodesPerRegion == 3 && !f.twoSites {
		f.awaitTakeover()
	}
}
