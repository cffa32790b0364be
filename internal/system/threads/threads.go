// Package threads has a process run Go code on as many threads as its load needs, not as its machine has.
//
// While a thread is spare, Go wakes it for every goroutine that becomes ready. A request passes
// through half a dozen goroutines, each with microseconds of work, so the spare thread mostly arrives
// to find nothing, spins, and sleeps again. A node that one thread can serve is cheaper on one, and no slower.
//
// Go stops following the process's CPU limit once a program sets GOMAXPROCS, so this package follows it in Go's place.
// It also measures how much of that limit is to spare, which is what gaps and rounds follow.
package threads

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"time"

	"tidewell.dev/homeport/internal/knob"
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
	targetLoad  = 0.6
)

// Govern sets GOMAXPROCS until ctx ends. While no core is to spare it keeps at least so many threads. It never has
// more than [Limit] but on a two-core machine. It calls resize with each new limit.
func Govern(ctx context.Context, least int, resize func(processors int)) {
	defer func() { runtime.GOMAXPROCS(Limit()) }()
	g, asked := newGovernor(Limit(), countCores()), time.Now()
	var slack gauge
	for began, spent := time.Now(), usage.CPU(); ctx.Err() == nil; {
		time.Sleep(period)
		took, used := time.Since(began), usage.CPU()-spent
		began, spent = began.Add(took), spent+used
		slack.observe(began, spent)
		if g.observe(float64(used)/float64(took), took-period); Spare() < 1 {
			g.threads = max(g.threads, min(least, g.most))
		}
		// No limit is less than one thread, so a process that needs no more does not ask.
		if (g.threads > 1 || g.most == 1) && began.Sub(asked) >= limitPeriod {
			if asked = began; refreshLimit() {
				g = newGovernor(Limit(), countCores())
				resize(Limit())
			}
		}
		if runtime.GOMAXPROCS(cmp.Or(knob.Get('t'), g.threads)); knob.On('t') {
			g.threads = knob.Get('t')
		}
	}
}

type governor struct {
	// A process that uses fewer cores than light gets one thread, and any other at least several.
	light         float64
	several, most int

	threads, periods int
	cores            float64 // summed over the periods
	waited           bool    // a tick was late in them, so the process may have wanted more than it used
}

func newGovernor(processors, cores int) *governor {
	switch {
	case processors > 2:
		return &governor{light: 1, several: 2, most: processors, threads: processors}
	case processors == 2 && cores == 2:
		// The kernel takes much of both cores, and Go looks at the network only with a thread that has nothing else to
		// do. So one thread is left sooner, before requests queue for it, and for three.
		return &governor{light: 0.45, several: 3, most: 3, threads: 3}
	default: // There is nothing to choose.
		return &governor{several: processors, most: processors, threads: processors}
	}
}

// observe takes the cores that were used in one period, and returns the threads for the next.
func (g *governor) observe(cores float64, delay time.Duration) int {
	g.periods, g.cores = g.periods+1, g.cores+cores
	g.waited = g.waited || delay > late
	switch mean := g.cores / float64(g.periods); {
	case cores > full*float64(g.threads) || delay > late && g.threads <= 2:
		g.threads = min(max(2*g.threads, g.several), g.most)
	case g.periods < calmPeriods:
		return g.threads
	case mean < g.light && !g.waited:
		g.threads = 1 // which will need up to a third less, with nobody to wake
	default:
		g.threads = max(g.several, min(g.threads, int(math.Ceil(mean/targetLoad))))
	}
	g.waited = false
	g.periods = 0
	g.cores = 0
	return g.threads
}
