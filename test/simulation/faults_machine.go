package simulation

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidewell.dev/homeport/internal/machine/sim"
)

func (f *fault) killNode() {
	f.note(f.kind, f.victim.label)
	f.down(f.victim)
}

func (f *fault) pauseNode() {
	f.note(f.kind, f.victim.label)
	f.freeze(f.victim)
}

func (f *fault) slowDisk() {
	if m := f.victim.machine; m != nil {
		m.Slowness = pick(f.rand, 50*time.Millisecond, 500*time.Millisecond, 5*time.Second)
		m.ComputeTime = m.Slowness // as if every read missed the kernel's cache
		f.note(f.kind, f.victim.label, "by", m.Slowness)
		f.later(f.lasts, func() { m.Slowness, m.ComputeTime = time.Millisecond, sim.UsualComputeTime })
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
	f.note(f.kind, f.victim.label)
	disk := f.victim.disk
	disk.setFree(1 << 20)
	f.later(f.lasts, func() { disk.setFree(diskBytes / 2) })
}

// A log that is written over its old segments needs no room, and then it is a checkpoint that fails.
var (
	allFiles     = regexp.MustCompile(`/(log|store|charts|RESERVE)`)
	allButTheLog = regexp.MustCompile(`/(store|charts|RESERVE)`)
)

// noRoom fills a disk, or all a region's, to the last byte and with no warning.
func (f *fault) noRoom() {
	target, victims := f.victim.label, []*process{f.victim}
	if f.chance(0.3) {
		f.prolong()
		target, victims = f.region.Name(), f.nodes[f.region]
	}
	filler := &filler{hungry: f.chance(0.5), refused: pick(f.rand, allFiles, allButTheLog)}
	f.note(f.kind, target, "hungry", filler.hungry, "refused", filler.refused)
	for _, p := range victims {
		disk := p.disk
		disk.filler.Store(filler)
		disk.setFree(0)
		f.later(f.lasts, func() {
			disk.filler.Store(nil)
			disk.setFree(diskBytes / 2)
		})
	}
}

// mayStop reports whether a node that has stopped itself had a good reason: its disk is full, or it runs twice.
func (r *run) mayStop(p *process) bool {
	if p.machine == nil || p.machine.Failure == nil {
		return false
	}
	hasItsName := func(other *process) bool { return other != p && other.name == p.name }
	replaced := strings.Contains(p.machine.Failure.Error(), "another machine has taken the place of")
	return errors.Is(p.machine.Failure, syscall.ENOSPC) || replaced && slices.ContainsFunc(r.processes, hasItsName)
}

// supervise starts such a node again a second later, as systemd would.
func (r *run) supervise() {
	r.world.After(watchEvery, r.supervise)
	for _, p := range r.processes {
		if r.mayStop(p) {
			r.log.Warn("STOPPED", "node", p.label, "error", p.machine.Failure)
			r.kill(p, false)
			r.later(time.Second, func() { r.revive(p) })
		}
	}
}

// loseDisk brings one node back with an old or an empty disk.
func (f *fault) loseDisk() {
	if f.diskLost[f.region] {
		return
	}
	f.diskLost[f.region] = true
	empty := f.chance(0.4)
	f.note(f.kind, f.victim.label, "empty", empty)
	f.down(f.victim)
	f.victim.swapDisk(empty)
	f.truth.noteRollback(f.region, 0)
}

func (p *process) backUp(now time.Duration) { p.oldDisk, p.backedUp = p.disk.synced(), now }

func (p *process) swapDisk(empty bool) {
	p.sinceRest.swapDisk()
	if p.disk = newDisk(); !empty {
		p.disk = diskOf(diskOf(p.oldDisk).synced())
	}
}

func (f *fault) wrongCalendar() {
	if m := f.victim.machine; m != nil {
		m.WallError = between(f.rand, -1000*time.Hour, 1000*time.Hour)
		f.note(f.kind, f.victim.label, "by", m.WallError)
	}
}
