// Package threads has a process run Go code on as many threads as its load needs, not as its machine has.
//
// While a thread is spare, Go wakes it for every goroutine that becomes ready. A request passes
// through half a dozen goroutines, each with microseconds of work, so the spare thread mostly arrives
// to find nothing, spins, and sleeps again. A node that one thread can serve is cheaper on one, and no slower.
package threads

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/system/usage"
)

const (
	period = 50 * time.Millisecond
	// Threads that are this busy for one period are doubled.
	full = 0.85
	// A tick this late has waited behind something long, or for a core.
	late = 8 * time.Millisecond
	// Threads are given up only after so many periods, down to where they would be this busy.
	calmPeriods = 20
	comfortable = 0.6
)

// Govern sets GOMAXPROCS until ctx ends, never above what it was but on a two-core machine.
func Govern(ctx context.Context) { GovernAbove(ctx, 1) }

// GovernAbove is Govern for a process that should keep so many threads, if it may have them.
func GovernAbove(ctx context.Context, least int) {
	most := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(most)
	if g := newGovernor(least, most, runtime.NumCPU()); g != nil {
		running.Store(g)
		defer running.Store(nil)
		g.run(ctx)
	}
}

var running atomic.Pointer[governor]

// Spare has the process keep a second thread from now until a whole period has passed. Background work calls it all the
// while. On one thread, every request would wait for each of its stints, and for each of its system calls until Go's
// monitor noticed that the thread was blocked, which takes up to 20 ms.
func Spare() {
	if g := running.Load(); g != nil && g.spareFor.Swap(2) == 0 {
		g.apply()
	}
}

type governor struct {
	// A process that uses fewer cores than light gets one thread, and any other at least several.
	light                float64
	least, several, most int

	spareFor atomic.Int32 // ends of periods
	mutex    sync.Mutex
	threads  int

	periods int
	cores   float64 // summed over the periods
}

// newGovernor returns nil if there is nothing to choose.
func newGovernor(least, processors, cores int) *governor {
	switch {
	case processors > 2:
		return &governor{light: 1, least: min(least, processors), several: 2, most: processors, threads: processors}
	case processors == 2 && cores == 2:
		// The kernel takes much of both cores, and Go looks at the network only with a thread that has nothing else to do.
		return &governor{light: 0.45, least: min(least, 3), several: 3, most: 3, threads: 3}
	default:
		return nil
	}
}

func (g *governor) run(ctx context.Context) {
	for began, spent := time.Now(), usage.CPU(); ctx.Err() == nil; {
		g.apply()
		time.Sleep(period)
		took, used := time.Since(began), usage.CPU()-spent
		began, spent = began.Add(took), spent+used
		g.observe(float64(used)/float64(took), took-period)
	}
}

func (g *governor) apply() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	runtime.GOMAXPROCS(g.wanted())
}

func (g *governor) wanted() int {
	if g.spareFor.Load() > 0 {
		return max(g.threads, 2)
	}
	return g.threads
}

// observe takes the cores that were used in one period, and chooses the threads for the next.
func (g *governor) observe(cores float64, delay time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	had := g.wanted()
	if left := g.spareFor.Load(); left > 0 {
		g.spareFor.CompareAndSwap(left, left-1)
	}
	g.periods, g.cores = g.periods+1, g.cores+cores
	switch mean := g.cores / float64(g.periods); {
	case cores > full*float64(had) || delay > late && g.threads <= 2:
		g.threads = min(max(2*g.threads, g.several), g.most)
	case g.periods < calmPeriods:
		return
	case mean < g.light:
		g.threads = 1 // which will need up to a third less, with nobody to wake
	default:
		g.threads = max(g.several, min(g.threads, int(math.Ceil(mean/comfortable))))
	}
	g.periods, g.cores, g.threads = 0, 0, max(g.threads, g.least)
}
