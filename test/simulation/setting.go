package simulation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease"
)

// tinyBudgetBytes is a log budget that a few seconds of writes exceed.
const tinyBudgetBytes = 16 << 10

// setting is what a seed chooses before the run begins.
type setting struct {
	nodesPerRegion, shards, tenants int
	twoSites, manualFailover        bool
	replaceAfter, logRetention      time.Duration
	logBudgetBytes                  uint64
	// undoStepEntries is zero for the usual step, which undoes all that a run strands.
	undoStepEntries uint32
	// stepTenants is zero for the usual step, which hands over all of a shard's tenants.
	stepTenants uint32
	// pieceBytes is zero for the usual piece of a snapshot, which holds all that a run writes.
	pieceBytes int
	// tenantCacheBytes is zero for a cache that holds every tenant.
	tenantCacheBytes int
	// leases is the lengths that a node may have. It draws one at every start.
	leases []lease.Length

	// vouchAfter is zero unless the operator has given the standing word that no disk is ever an old copy.
	vouchAfter time.Duration

	// actsLarge says that shards rest and followers get lumps, as on a busy node with many shards.
	actsLarge bool

	// witnessHasFolder says that the witness keeps its list of histories in a file.
	witnessHasFolder bool

	// damaging says that the disks damage what they hold.
	damaging bool

	// story is nil unless the run opens with one, and has the further faults that go with that.
	story *faultKind

	// charged says that work takes processor time.
	charged bool

	// duration is how long faults go on starting, and faultGap the mean time between two.
	duration, faultGap time.Duration
	// requestGap is the mean time between a region's requests.
	requestGap time.Duration
	// kinds is the faults of this run. A few kinds, often, reach deeper than all kinds, seldom.
	kinds []faultKind
}

func drawSetting(r *rand.Rand) setting {
	s := setting{
		nodesPerRegion: pick(r, 3, 3, 3, 4, 5),
		shards:         pick(r, 1, 2, 2, 3),
		tenants:        pick(r, 2, 4, 8),
		twoSites:       r.IntN(3) == 0,
		manualFailover: r.IntN(5) == 0,
		replaceAfter:   pick(r, 5*time.Second, time.Hour),
		logRetention:   pick(r, 2*time.Second, time.Hour, time.Hour),
		logBudgetBytes: pick[uint64](r, tinyBudgetBytes, 1<<30, 1<<30),
		duration:       pick(r, 20*time.Second, 40*time.Second, 60*time.Second),
		faultGap:       pick(r, time.Second, 3*time.Second, 6*time.Second),
		requestGap:     pick(r, 20*time.Millisecond, 50*time.Millisecond, 100*time.Millisecond),
	}
	for range 2 + r.IntN(7) {
		s.kinds = append(s.kinds, pick(r, faultKinds...))
	}
	return s
}

// drawUndoStep makes half the runs undo in many steps, for long enough that faults strike between them.
// It has its own random numbers, as planBadLinks has.
func drawUndoStep(r *rand.Rand) uint32 { return pick[uint32](r, 0, 0, 0, 1, 3, 10) }

func drawStepTenants(r *rand.Rand) uint32 { return pick[uint32](r, 0, 1) }

// drawLeases gives half the runs the default lease, and the rest the shortest or a changing mixture.
func drawLeases(r *rand.Rand) []lease.Length {
	usual, mixed := []lease.Length{lease.Default}, []lease.Length{lease.Shortest, (lease.Shortest + lease.Longest) / 2, lease.Longest}
	return pick(r, usual, usual, usual, mixed, mixed, []lease.Length{lease.Shortest})
}

func (s setting) String() string {
	mode := "a witness"
	if s.twoSites {
		mode = "two sites"
	} else if s.manualFailover {
		mode = "a witness, manual failover"
	}
	if !s.twoSites && !s.witnessHasFolder {
		mode += ", no folder for the witness"
	}
	if s.stepTenants != 0 {
		mode += ", handovers in steps"
	}
	if s.undoStepEntries != 0 {
		mode += fmt.Sprintf(", undo in steps of %d", s.undoStepEntries)
	}
	if s.pieceBytes != 0 {
		mode += fmt.Sprintf(", snapshots in pieces of %d bytes", s.pieceBytes)
	}
	if s.vouchAfter != 0 {
		mode += fmt.Sprintf(", vouching after %v", s.vouchAfter)
	}
	if s.damaging {
		mode += ", damaged disks"
	}
	if s.story != nil {
		mode += ", opening with " + s.story.name
	}
	mode += fmt.Sprintf(", leases of %v", s.leases)
	var kinds []string
	for _, kind := range s.kinds {
		kinds = append(kinds, kind.name)
	}
	return fmt.Sprintf("%d nodes a region, %d shards, %s, logs kept for %v or %d bytes; for %v, every %v: %s",
		s.nodesPerRegion, s.shards, mode, s.logRetention, s.logBudgetBytes, s.duration, s.faultGap, strings.Join(kinds, ", "))
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func between(r *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(r.Int64N(int64(most-least)+1))
}
