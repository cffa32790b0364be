package segments

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

var effort = flag.Uint64("effort", 1, "how many times the usual number of seeds the attacks on an engine get")

// TestFaults relies on the store starting no goroutine, so that it does the same operations on the disk each time.
func TestFaults(t *testing.T) {
	for _, test := range []struct {
		name  string
		seeds uint64
		run   func(*testing.T, uint64)
	}{
		{"AChangeMayFailAtAnyOperation", 8, failEverywhere((*trial).failingChange)},
		{"ACompactionMayFailAtAnyOperation", 3, failEverywhere((*trial).failingCompaction)},
		{"LifeAfterLifeEndsInAFailure", 4, bootAfterBoot},
		{"DamageIsNeverAnsweredOrCopied", 60, spreadDamage},
		{"ViewsOutlastSavesAndCompactions", 2, race},
		{"RoomAndFilesAreGivenBack", 2, giveBack},
	} {
		for seed := range test.seeds * *effort {
			t.Run(fmt.Sprint(test.name, "/", seed), func(t *testing.T) {
				t.Parallel()
				test.run(t, seed)
			})
		}
	}
}

// mostSteps is far more than it takes to compact all that a trial holds.
const mostSteps = 200

func (r *trial) compact() error {
	for range mostSteps {
		if more, err := r.engine.Compact(); !more || err != nil {
			return err
		}
	}
	r.Fatal("compaction never ends")
	return nil
}

// mishap is an attempt during which the disk may have failed.
type mishap struct {
	err error
	// space may hold next in place of its model, if next is not nil.
	space engine.SpaceID
	next  model
}

// failEverywhere repeats an attempt on copies of one disk, which fails at its first operation, then at its second, and so on.
func failEverywhere(attempt func(r *trial, disk *faultyDisk, allowed int) mishap) func(*testing.T, uint64) {
	return func(t *testing.T, seed uint64) {
		files := memfs.NewCrashable()
		origin := newTrial(t, seed, files)
		for origin.grow(5); !origin.engine.Stats().CompactionDue; {
			origin.grow(1)
		}
		origin.close()
		for allowed, reached := 0, true; reached; allowed++ {
			disk := newFaultyDisk(files.CrashClone(memfs.Crash{}), rand.New(rand.NewPCG(seed, uint64(allowed))))
			r := newTrial(t, seed+1000, disk)
			maps.Copy(r.models, origin.models)
			m := attempt(r, disk, allowed)
			reached = disk.allowed < 0
			r.survive(disk, m)
			r.close()
		}
	}
}

func (r *trial) failingChange(disk *faultyDisk, allowed int) mishap {
	id := r.space()
	next, _, do := r.change(id)
	disk.failAfter(allowed)
	if err := do(); err != nil {
		return mishap{err, id, next}
	}
	r.models[id] = next
	return mishap{}
}

// failingCompaction goes on after the failure, as a node does when its disk is full.
func (r *trial) failingCompaction(disk *faultyDisk, allowed int) mishap {
	disk.failAfter(allowed)
	err := r.compact()
	if left := disk.allowed; err != nil && disk.random.IntN(2) == 0 {
		disk.mend()
		r.holds(r.engine, 0, nil)
		r.grow(2)
		r.must(r.compact())
		disk.allowed = left
	}
	return mishap{err: err}
}

// survive judges a mishap: by what a power loss would leave, and by what a new process finds on the same disk.
func (r *trial) survive(disk *faultyDisk, m mishap) {
	r.Helper()
	if m.err != nil && (!disk.refused || errors.Is(m.err, engine.ErrDamaged) && !disk.refusedRead || !errors.Is(m.err, disk.refusal)) {
		r.Fatalf("the disk refused: %v, with %q; the engine said %q", disk.refused, disk.refusal, m.err)
	}
	disk.mend()
	r.holds(r.engine, m.space, m.next)
	for range 2 {
		r.recovers(disk.afterPowerLoss(), m.space, m.next)
	}
	r.close()

	// The next start may fail too. Whatever one finds, Raft then builds on, so a power loss must not take that back.
	disk.failAfter(disk.random.IntN(40))
	var err error
	r.engine, err = openSmall(r, disk)
	if disk.mend(); errors.Is(err, engine.ErrDamaged) {
		r.Fatalf("a disk that refused was taken for a damaged one: %v", err)
	} else if err != nil {
		r.recovers(disk.afterPowerLoss(), m.space, m.next)
		r.engine = r.mustOpen(disk)
	}
	r.holds(r.engine, m.space, m.next)
	r.models[m.space], err = read(r.engine.Space(m.space), m.space.Span())
	r.must(err)
	r.recovers(disk.afterPowerLoss(), 0, nil)
}

// bootAfterBoot keeps one disk through many failures, so that each start meets what the last ones left behind.
func bootAfterBoot(t *testing.T, seed uint64) {
	disk := newFaultyDisk(memfs.NewCrashable(), rand.New(rand.NewPCG(seed, 1)))
	r := newTrial(t, seed, disk)
	for range 15 {
		r.grow(r.IntN(3))
		attempt := []func(*faultyDisk, int) mishap{r.failingChange, r.failingCompaction}[r.IntN(2)]
		if r.survive(disk, attempt(disk, r.IntN(60))); r.IntN(2) == 0 {
			r.close()
			disk = newFaultyDisk(disk.afterPowerLoss(), disk.random)
			r.engine = r.mustOpen(disk)
		}
	}
}
