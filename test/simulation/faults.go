package simulation

import (
	"math/rand/v2"
	"time"

	"tidewell.dev/homeport/internal/history"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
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
	for _, region := range regions {
		// The copies of one region's disks are from one moment, or each from its own.
		at, spread := between(r.plan, 0, r.duration/2), pick(r.plan, 0, 3*time.Second)
		for _, p := range r.nodes[region] {
			p.oldDisk = p.disk.synced()
			r.later(at+between(r.plan, 0, spread), func() { p.oldDisk = p.disk.synced() })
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
		r.later(r.world.Between(0, 2*time.Millisecond), func() { kind.inject(f) })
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

// block stops all messages on a route. They are lost, or else held and delivered late.
func (f *fault) block(on route) {
	i := impairment{on: on, until: f.world.Now() + f.lasts, loss: 1}
	if f.chance(0.4) {
		i.loss, i.holds = 0, true
	}
	f.network.impair(i)
	// On a new connection, new messages overtake those that were held.
	reconnect := i.holds && f.chance(0.5)
	if reconnect {
		f.network.impair(impairment{on: on, until: i.until - f.lasts/2, jitter: 2 * f.lasts})
	}
	f.later(f.lasts, func() {
		for _, p := range f.processes {
			if reconnect && p.machine != nil {
				p.machine.Reconnect()
			}
		}
	})
}

func (f *fault) killNode() {
	f.note(f.kind, f.victim.name)
	f.down(f.victim)
}

func (f *fault) pauseNode() {
	f.note(f.kind, f.victim.name)
	f.freeze(f.victim)
}

func (f *fault) partitionNode() {
	way := pick(f.rand, "in", "out", "both")
	f.note(f.kind, f.victim.name, "way", way)
	f.block(map[string]route{"in": into(f.victim), "out": outOf(f.victim), "both": bothWays(outOf(f.victim))}[way])
}

func (f *fault) partitionPair() {
	other, both := pick(f.rand, f.nodes[f.region]...), f.chance(0.5)
	f.note(f.kind, f.victim.name, "from", other.name, "both_ways", both)
	var on route = func(from, to machine.Peer) bool { return from == f.victim.peer && to == other.peer }
	if both {
		on = bothWays(on)
	}
	f.block(on)
}

// badLink parts one machine from the other region, or from one machine there, in one direction or both.
func (f *fault) badLink() {
	f.prolong()
	other, whole, way := pick(f.rand, f.nodes[f.region.Other()]...), f.chance(0.5), pick(f.rand, "in", "out", "both")
	f.note(f.kind, f.victim.name, "from", other.name, "and_its_region", whole, "way", way)
	var out route = func(from, to machine.Peer) bool {
		return from == f.victim.peer && (to == other.peer || whole && to.Site == other.peer.Site)
	}
	f.block(map[string]route{"in": reversed(out), "out": out, "both": bothWays(out)}[way])
}

func (f *fault) slowDisk() {
	if m := f.victim.machine; m != nil {
		m.Slowness = pick(f.rand, 50*time.Millisecond, 500*time.Millisecond, 5*time.Second)
		f.note(f.kind, f.victim.name, "by", m.Slowness)
		f.later(f.lasts, func() { m.Slowness = time.Millisecond })
	}
}

// failingDisk fails the node's next fsync. It is restarted later, with only what was synced before.
func (f *fault) failingDisk() {
	if p := f.victim; p.core != nil {
		f.note(f.kind, p.name)
		p.disk.failing.Store(true)
		f.later(f.lasts, func() {
			f.kill(p, true)
			f.revive(p)
		})
	}
}

func (f *fault) fullDisk() {
	f.note(f.kind, f.victim.name)
	disk := f.victim.disk
	disk.setFree(1 << 20)
	f.later(f.lasts, func() { disk.setFree(diskBytes / 2) })
}

// loseDisk brings one node back with an old or an empty disk.
func (f *fault) loseDisk() {
	if f.diskLost[f.region] {
		return
	}
	f.diskLost[f.region] = true
	empty := f.chance(0.4)
	f.note(f.kind, f.victim.name, "empty", empty)
	f.down(f.victim)
	f.victim.swapDisk(empty)
}

// loseRegionDisks does that to a whole region. The other must keep its own.
func (f *fault) loseRegionDisks() {
	if f.regionLost == f.region.Other() || f.destroyed[f.region] != nil {
		return
	}
	again := f.regionLost == f.region
	f.regionLost, f.diskLost[f.region] = f.region, true
	empty := f.chance(0.4)
	if again && !empty && f.latest[f.region] > 0 {
		// These disks may hold a takeover that the other region never saw, and has since made its own against.
		f.noteLasting(history.Rivals, f.region)
	}
	f.note(f.kind, f.region.Name(), "empty", empty)
	f.noteLasting(history.LostDisks, f.region)
	if !empty {
		f.noteLasting(history.OldDisks, f.region)
	}
	f.down(f.nodes[f.region]...)
	for _, p := range f.nodes[f.region] {
		p.swapDisk(empty)
	}
}

func (p *process) swapDisk(empty bool) {
	if p.disk = newDisk(); !empty {
		p.disk = diskOf(diskOf(p.oldDisk).synced())
	}
}

func (f *fault) wrongCalendar() {
	if m := f.victim.machine; m != nil {
		m.WallError = between(f.rand, -1000*time.Hour, 1000*time.Hour)
		f.note(f.kind, f.victim.name, "by", m.WallError)
	}
}

func (f *fault) badNetwork() {
	i := impairment{
		on: pick(f.rand, everywhere, bothWays(outOf(f.victim)), bothWays(outOfSite(f.site()))), until: f.world.Now() + f.lasts,
		loss: pick(f.rand, 0, 0.02, 0.3), jitter: pick(f.rand, 0, 20*time.Millisecond, 400*time.Millisecond),
	}
	f.note(f.kind, f.victim.name, "loss", i.loss, "jitter", i.jitter)
	f.network.impair(i)
	f.later(f.lasts, func() {})
}

func (f *fault) site() machine.Site { return machine.Site(f.region) }

func (f *fault) cut() {
	// What an earlier fault held back on the link still arrives, and the silence begins only after that.
	cut := f.note(history.Cut, "")
	cut.Start = min(max(cut.Start, f.network.linkQuiet), cut.End)
	f.block(bothWays(fromSite(machine.East, machine.West)))
}

func (f *fault) oneWayCut() {
	f.note(f.kind, f.region.Name())
	f.block(fromSite(f.site(), machine.Site(f.region.Other())))
}

// Faults of a whole region more often last long enough for a takeover.
func (f *fault) prolong() {
	if f.chance(0.5) {
		f.lasts += 7 * time.Second
	}
}

func (f *fault) isolateRegion() {
	f.prolong()
	f.note(f.kind, f.region.Name())
	f.block(bothWays(outOfSite(f.site())))
}

func (f *fault) killRegion() {
	f.prolong()
	f.note(f.kind, f.region.Name())
	f.down(f.nodes[f.region]...)
}

func (f *fault) pauseRegion() {
	f.prolong()
	f.note(f.kind, f.region.Name())
	f.freeze(f.nodes[f.region]...)
}

func (f *fault) upsetWitness() {
	if f.witness == nil {
		return
	}
	how := pick(f.rand, "kill", "kill", "pause", "cut")
	f.note(how+"_witness", f.witness.name, "region", f.region.Name())
	switch how {
	case "kill":
		f.down(f.witness)
	case "pause":
		f.freeze(f.witness)
	default:
		f.block(bothWays(fromSite(f.site(), machine.Witness)))
	}
}
