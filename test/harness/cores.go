package harness

import (
	"fmt"
	"os"
	"path"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/system/cores"
)

// Each test books cores that no other test has, and its cluster runs only on those. The test's own process runs on any
// core, unless it floods. A machine that has too few for a test lends it all that it has.
// See journal/decisions/cores-for-each-cluster.md.

// usualCores carry six nodes and a witness that have the race detector, under a few hundred requests a second.
const usualCores = 3

// allowed is read at the start, since a flood narrows the process's cores.
var allowed, errAllowed = cores.Of(os.Getpid())

// bookings has the cores of each running test's cluster, by the test's name.
var bookings sync.Map

// weightOf returns how many cores a cluster needs.
func weightOf(o local.Options) int {
	if o.Gateways || o.Nodes > 3 {
		return usualCores + 1
	}
	return usualCores
}

// coresOf returns the cores of the test, or of its parent. If neither has any, it waits its turn for so many.
func coresOf(t testing.TB, weight int) cores.Set {
	if set := booked(t); set != nil {
		return set
	}
	line := awaitLock(t, "line") // Only the first in line stands at the door, so BookAhead waits for one test at most.
	defer line.Close()
	return BookAhead(t, weight)[0]
}

func booked(t testing.TB) cores.Set {
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if set, found := bookings.Load(name); found {
			return set.(cores.Set)
		}
	}
	return nil
}

// BookAhead books a set of cores for each weight, before the tests that wait their turn. The first set is for the
// test's cluster. It is for tests that take minutes, or follow one another, and so would end long after the rest.
func BookAhead(t testing.TB, weights ...int) []cores.Set {
	if errAllowed != nil {
		t.Fatal(errAllowed)
	}
	total := 0
	for _, weight := range weights {
		total += weight
	}
	taken := take(t, min(total, len(allowed)))
	sets := slices.Repeat([]cores.Set{taken}, len(weights))
	if len(taken) == total {
		for i, weight := range weights {
			sets[i], taken = taken[:weight], taken[weight:]
		}
	}
	bookings.Store(t.Name(), sets[0])
	t.Cleanup(func() { bookings.Delete(t.Name()) })
	for _, set := range sets {
		logUse(t, set)
	}
	return sets
}

// take waits for so many cores. One test at a time gathers them, so no two wait for each other's.
func take(t testing.TB, count int) cores.Set {
	door := awaitLock(t, "door")
	defer door.Close()
	var taken cores.Set
	for ; ; time.Sleep(20 * time.Millisecond) {
		for _, core := range allowed {
			if claim(t, fmt.Sprint("core-", core)) {
				taken = append(taken, core)
			}
			if len(taken) == count {
				slices.Sort(taken)
				return taken
			}
		}
	}
}

// Flood moves this whole process to the given cores until the test ends, so that its load takes no time from any
// cluster. The test must not be parallel.
func Flood(t testing.TB, from cores.Set) {
	if err := from.Enter(); err != nil {
		t.Fatal(err)
	}
	threads := runtime.GOMAXPROCS(len(from))
	t.Cleanup(func() {
		runtime.GOMAXPROCS(threads)
		if err := allowed.Enter(); err != nil {
			t.Error(err)
		}
	})
}

// OnCores calls start on the cores of the test's cluster, for processes that Start does not launch.
func OnCores(t testing.TB, start func() error) error { return coresOf(t, usualCores).Run(start) }

// logUse says, when the test ends, how busy some cores were. That is evidence of why it failed, and excuses nothing.
func logUse(t testing.TB, set cores.Set) {
	began, before := time.Now(), busySeconds(set)
	t.Cleanup(func() {
		took := time.Since(began).Seconds()
		t.Logf("of the cores %v, %.1f were busy for %.0f s", set, (busySeconds(set)-before)/took, took)
	})
}

// busySeconds returns zero on a system that has no /proc.
func busySeconds(set cores.Set) (seconds float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	for _, core := range set {
		c := stat.CPU[int64(core)]
		seconds += c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
	}
	return seconds
}
