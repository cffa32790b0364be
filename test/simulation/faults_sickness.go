package simulation

import (
	"math/rand/v2"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
)

// sickSeeds is added to a seed of any range, to have a node fall sick.
const sickSeeds = 146_000_000

// sicknesses leave a node alive and of little use, for long enough that its region finds that out and acts on it.
var sicknesses = []faultKind{
	{"starved_disk", (*fault).starveDisk},
	{"starved_processor", (*fault).starveProcessor},
	{"starved_memory", (*fault).starveMemory},
	{"starved_link", (*fault).starveLink},
	{"undialable", (*fault).wallIn},
	{"stuck_moves", (*fault).loseSnapshots},
}

// planSickNodes makes a node sick. Half of the time another is drained meanwhile, so that replicas move.
func (r *run) planSickNodes(plan *rand.Rand) {
	if r.seed%firstDamagingSeed/1_000_000 != sickSeeds/1_000_000 {
		return
	}
	kind := pick(plan, sicknesses...)
	r.schedule(plan, between(plan, 0, r.duration/2), faultKind{kind.name, func(f *fault) {
		if f.victim.machine == nil {
			return
		}
		f.lasts = between(f.rand, 8*time.Second, 30*time.Second)
		f.note(f.kind, f.victim.label)
		kind.inject(f)
		if f.chance(0.5) {
			drain := *f
			drain.kind = "drain_node"
			drain.victim = pick(f.rand, f.nodes[f.region]...)
			drain.drainNode()
		}
	}})
}

func (f *fault) starveDisk() {
	m := f.victim.machine
	m.Slowness = pick(f.rand, 100*time.Millisecond, 400*time.Millisecond)
	f.later(f.lasts, func() { m.Slowness = time.Millisecond })
}

func (f *fault) starveProcessor() {
	period := pick(f.rand, 110*time.Millisecond, 300*time.Millisecond)
	f.later(f.lasts, f.victim.machine.Throttle(5*time.Millisecond, period))
}

// starveMemory has each worker wait for pages.
func (f *fault) starveMemory() {
	m := f.victim.machine
	m.ComputeTime = pick(f.rand, 100*time.Millisecond, 400*time.Millisecond)
	f.later(f.lasts, func() { m.ComputeTime = sim.UsualComputeTime })
}

func (f *fault) starveLink() {
	delay := between(f.rand, 10*time.Millisecond, 100*time.Millisecond)
	f.impairFor(impairment{on: bothWays(outOf(f.victim)), delay: delay})
}

// wallIn breaks a node's connections, and lets nobody open another to it.
func (f *fault) wallIn() {
	m := f.victim.machine
	m.Undialable = true
	m.Reconnect()
	f.later(f.lasts, func() { m.Undialable = false })
}

func (f *fault) loseSnapshots() {
	f.impairFor(impairment{on: f.network.carrying(machine.TopicSnapshot, into(f.victim)), loss: 1})
}

func (f *fault) impairFor(i impairment) {
	i.until = f.world.Now() + f.lasts
	f.network.impair(i)
	f.later(f.lasts, func() {})
}
