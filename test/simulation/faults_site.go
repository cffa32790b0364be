package simulation

import (
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/test/history"
)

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
		if f.chance(0.3) {
			f.witness.swapDisk(f.chance(0.5))
		}
	case "pause":
		f.freeze(f.witness)
	default:
		f.block(bothWays(fromSite(f.site(), machine.Witness)))
	}
}

// loseRegionDisks brings a whole region back with old or empty disks. The other must keep its own.
func (f *fault) loseRegionDisks() {
	if f.regionLost == f.region.Other() || f.destroyed[f.region] != nil {
		return
	}
	empty := f.chance(0.4)
	if f.regionLost == f.region && !empty && f.latest[f.region] > 0 {
		// These disks may hold a takeover that the other region never saw, and has since made its own against.
		f.noteLasting(history.Rivals, f.region)
	}
	f.swapRegionDisks(empty)
}

func (f *fault) swapRegionDisks(empty bool) {
	f.note(f.kind, f.region.Name(), "empty", empty)
	oldest := f.world.Now()
	for _, p := range f.nodes[f.region] {
		oldest = min(oldest, p.backedUp)
	}
	if empty {
		oldest = 0
	}
	f.noteDisksLost(!empty, oldest)
	f.down(f.nodes[f.region]...)
	f.swapDisksSparingRecords(empty)
}
