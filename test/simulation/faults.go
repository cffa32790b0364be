package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

type faultKind struct {
	name   string
	inject func(*fault)
}

var faultKinds = []faultKind{
	{"kill_node", (*fault).killNode},
	{"pause_node", (*fault).pauseNode},
	{"partition_node", (*fault).partitionNode},
	{"partition_pair", (*fault).partitionPair},
	{"slow_disk", (*fault).slowDisk},
	{"failing_disk", (*fault).failingDisk},
	{"full_disk", (*fault).fullDisk},
	{"lose_disk", (*fault).loseDisk},
	{"wrong_calendar", (*fault).wrongCalendar},
	{"bad_network", (*fault).badNetwork},
	{"cut", (*fault).cut},
	{"one_way_cut", (*fault).oneWayCut},
	{"isolate_region", (*fault).isolateRegion},
	{"kill_region", (*fault).killRegion},
	{"pause_region", (*fault).pauseRegion},
	{"lose_region_disks", (*fault).loseRegionDisks},
	{"witness", (*fault).upsetWitness},
	{"move", (*fault).move},
	{"failback", (*fault).failback},
	{"ordered_failover", (*fault).orderedFailover},
	{"disaster", (*fault).disaster},
	{"false_confirm_down", (*fault).falseConfirmDown},
	{"rival_takeovers", (*fault).rivalTakeovers},
	{"vouch", (*fault).vouch},
}

// fault is one thing done to the cluster. Every kind is offered a victim, a region and a length.
type fault struct {
	*run
	kind   string
	rand   *rand.Rand
	region pb.Region
	victim *process
	lasts  time.Duration
}

// planFaults draws every fault of the run, and when each node's disk is copied.
func (r *run) planFaults() {
	for at := between(r.plan, 0, 2*time.Second); at < r.duration; at += between(r.plan, 0, 2*r.faultGap) {
		r.schedule(r.plan, at, pick(r.plan, r.kinds...))
	}
	if r.witness != nil {
		r.witness.backUp(r.world.Now())
	}
	for _, region := range regions {
		// The copies of one region's disks are from one moment, or each from its own.
		at, spread := between(r.plan, 0, r.duration/2), pick(r.plan, 0, 3*time.Second)
		for _, p := range r.nodes[region] {
			p.backUp(r.world.Now())
			r.later(at+between(r.plan, 0, spread), func() { p.backUp(r.world.Now()) })
		}
	}
}

// planBadLinks gives a run in three some bad links as well. They have their own random numbers, so
// that the seeds that are kept still have every fault that they failed on.
func (r *run) planBadLinks(plan *rand.Rand) {
	if plan.IntN(3) != 0 {
		return
	}
	for at := between(plan, 0, 5*time.Second); at < r.duration; at += between(plan, 0, 4*r.faultGap) {
		r.schedule(plan, at, faultKind{"bad_link", (*fault).badLink})
	}
}

// planNoRoom gives a run that has nearly full disks some that are wholly so, in the same way.
func (r *run) planNoRoom(plan *rand.Rand) {
	if !slices.ContainsFunc(r.kinds, func(kind faultKind) bool { return kind.name == "full_disk" }) {
		return
	}
	for at := between(plan, 0, 5*time.Second); at < r.duration; at += between(plan, 0, 4*r.faultGap) {
		r.schedule(plan, at, faultKind{"no_room", (*fault).noRoom})
	}
}

// planRareDisasters gives a run that has disasters one more, of a kind that chance would seldom put together.
func (r *run) planRareDisasters(plan *rand.Rand) {
	if slices.ContainsFunc(r.kinds, func(kind faultKind) bool { return kind.name == "disaster" }) {
		r.schedule(plan, between(plan, 0, r.duration), pick(plan,
			faultKind{"unwitnessed_disaster", (*fault).unwitnessedDisaster}, faultKind{"forgotten_disaster", (*fault).forgottenDisaster}))
	}
}

// ofOneMachine is the kinds of fault whose effect depends on what the victim leads.
var ofOneMachine = []string{"kill_node", "pause_node", "partition_node", "partition_pair", "slow_disk", "failing_disk", "full_disk", "lose_disk"}

// planBlowsAtLeaders repeats the run's faults of one machine, at a node that leads when they strike.
// One node leads most shards or all, so a victim that is drawn beforehand often leads none.
func (r *run) planBlowsAtLeaders(plan *rand.Rand) {
	for at := between(plan, 0, 2*time.Second); at < r.duration; at += between(plan, 0, 3*r.faultGap) {
		if kind := pick(plan, r.kinds...); slices.Contains(ofOneMachine, kind.name) {
			r.schedule(plan, at, faultKind{kind.name, func(f *fault) {
				if leaders := r.leaders(f.region); len(leaders) > 0 {
					f.victim = pick(f.rand, leaders...)
					kind.inject(f)
				}
			}})
		}
	}
}

func (r *run) schedule(plan *rand.Rand, at time.Duration, kind faultKind) {
	f := &fault{run: r, kind: kind.name, rand: rand.New(rand.NewPCG(plan.Uint64(), 0))}
	f.region = pick(f.rand, regions[:]...)
	f.victim = pick(f.rand, r.nodes[f.region]...)
	// Too short to notice, about an election, about a lease, or enough for a takeover.
	f.lasts = between(f.rand, 0, pick(f.rand, 300*time.Millisecond, 3*time.Second, 8*time.Second, 16*time.Second))
	r.later(at, func() {
		// A write is in flight for only a millisecond or two, so left to chance few faults would strike one.
		for range 8 {
			r.clients.buy(f.region)
		}
		r.later(r.world.Between(0, 2*time.Millisecond), func() {
			f.victim = f.machineNamedAs(f.victim)
			kind.inject(f)
		})
	})
}

// note records the fault, as lasting its length.
func (f *fault) note(kind, target string, details ...any) *history.Fault {
	now := f.world.Now()
	record := &history.Fault{Start: now, End: now + f.lasts, Kind: kind, Target: target}
	f.history.Faults = append(f.history.Faults, record)
	f.log.Warn("FAULT "+kind, append([]any{"target", target, "lasts", f.lasts.Round(time.Millisecond)}, details...)...)
	return record
}

// noteLasting records a fault whose effects last until the cluster has recovered.
func (f *fault) noteLasting(kind string, region pb.Region) {
	f.lasting = append(f.lasting, f.note(kind, region.Name()))
}

func (f *fault) chance(p float64) bool { return f.rand.Float64() < p }

// down kills the processes at once, and starts them again a little apart.
func (f *fault) down(processes ...*process) {
	powerLoss := f.chance(0.7)
	for _, p := range processes {
		f.kill(p, powerLoss)
		f.later(f.lasts+between(f.rand, 0, time.Second)*time.Duration(min(len(processes)-1, 1)), func() { f.revive(p) })
	}
}

func (f *fault) freeze(processes ...*process) {
	for _, p := range processes {
		f.pause(p)
		f.later(f.lasts, func() { f.resume(p) })
	}
}

func (f *fault) site() machine.Site { return machine.Site(f.region) }
