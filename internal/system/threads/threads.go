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

// Govern sets GOMAXPROCS until ctx ends, never above what it was. A two-core machine is the
// exception, and gets three threads. There the kernel takes much of both cores, and Go looks at the
// network only with a thread that has nothing else to do.
func Govern(ctx context.Context) { GovernAbove(ctx, 1) }

// GovernAbove is Govern for a process that should keep so many threads, if it may have them.
func GovernAbove(ctx context.Context, least int) {
	most := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(most)
	switch {
	case most > 2:
		g := governor{least: min(least, most), most: most, threads: most}
		g.run(ctx)
	case most == 2 && runtime.NumCPU() == 2:
		runtime.GOMAXPROCS(3)
		<-ctx.Done()
	}
}

type governor struct {
	least, most, threads int
	periods              int
	cores                float64 // summed over the periods
}

func (g *governor) run(ctx context.Context) {
	for began, spent := time.Now(), usage.CPU(); ctx.Err() == nil; {
		time.Sleep(period)
		took, used := time.Since(began), usage.CPU()-spent
		began, spent = began.Add(took), spent+used
		runtime.GOMAXPROCS(g.observe(float64(used)/float64(took), took-period))
	}
}

// observe takes the cores that were used in one period, and returns the threads for the next.
func (g *governor) observe(cores float64, delay time.Duration) int {
	g.periods, g.cores = g.periods+1, g.cores+cores
	switch mean := g.cores / float64(g.periods); {
	case cores > full*float64(g.threads) || delay > late && g.threads <= 2:
		g.threads = min(2*g.threads, g.most)
	case g.periods < calmPeriods:
		return g.threads
	case mean < 1:
		g.threads = 1 // which will need about a third less, with nobody to wake
	default:
		g.threads = min(g.threads, int(math.Ceil(mean/comfortable)))
	}
	g.periods, g.cores, g.threads = 0, 0, max(g.threads, g.least)
	return g.threads
}
