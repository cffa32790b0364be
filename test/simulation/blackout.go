package simulation

import (
	"math/rand/v2"
	"slices"
	"time"
)

// This file has the faults after which a machine is missing for good, and says when they excuse an operator's help.

// drawVouchAfter gives the standing word to half the runs in which it is true.
func (s setting) drawVouchAfter(plan *rand.Rand) time.Duration {
	if slices.ContainsFunc(s.kinds, func(kind faultKind) bool { return kind.name == "lose_disk" }) {
		return 0
	}
	// A whole region's old disks make the word false too. But they lose writes anyway, which must be reported.
	return pick(plan, 0, 0, time.Second, 10*time.Second)
}

// blackOut stops one region or both under load. One machine of each may never return.
func (r *run) blackOut(plan *rand.Rand) {
	r.reopen()
	r.clients.start()
	r.world.Run(between(plan, time.Second, 3*time.Second))
	for _, p := range r.processes {
		p.unproved = false
	}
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

// vouchForSurvivors is the one thing that recovery may need of an operator, and only if a machine is gone for good
// and another cannot prove its disk current. If the standing word was given, not even then.
func (r *run) vouchForSurvivors() {
	for _, region := range regions {
		unproved := func(p *process) bool { return p != r.destroyed[region] && p.unproved }
		if r.destroyed[region] != nil && r.vouchAfter == 0 && slices.ContainsFunc(r.nodes[region], unproved) {
			r.world.Run(3 * time.Second) // so that every node that is coming back is known to be up
			r.log.Warn("ORDER", "call", r.clients.record(r.clients.ask(region, vouchFor("disks"))))
		}
	}
}
