// Package threads has a process run Go code on as many threads as its load needs, not as its machine has.
//
// While a thread is spare, Go wakes it for every goroutine that becomes ready. A request passes
// through half a dozen goroutines, each with microseconds of work, so the spare thread mostly arrives
// to find nothing, spins, and sleeps again. A node that one thread can serve is cheaper on one. It is no slower either,
// if its background work gives way (way.go).
//
// Go stops following the process's CPU limit once a program sets GOMAXPROCS, so this package follows it in Go's place.
// It also measures how much of that limit is to spare, which is what gaps and rounds follow.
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
	// Threads are strained in a period if they are this busy, or if its tick is this late: that has waited behind
	// something long, or for a core. They are doubled after strainedPeriods in a row.
	full            = 0.9
	late            = 8 * time.Millisecond
	strainedPeriods = 2
	// Threads are given up only after so many periods, down to where they would be this busy.
	calmPeriods = 20
	targetLoad  = 0.75
	// A process that uses fewer cores than light gets one thread. It will need a quarter less, with nobody to wake.
	light = 1.15
	// If fewer threads are soon full, the next try waits twice as long, up to so many periods.
	mostCalmPeriods = 32 * calmPeriods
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
		runtime.GOMAXPROCS(g.threads)
	}
}

type governor struct {
	// A process has one thread, or from several to most.
	threads, several, most int

	// Since the threads were last reviewed.
	periods int
	cores   float64 // summed over the periods

	strained int  // periods in a row
	calm     int  // the periods between reviews
	onTrial  bool // the last review took threads away
}

func newGovernor(processors, cores int) *governor {
	g := &governor{threads: processors, several: min(2, processors), most: processors, calm: calmPeriods}
	if processors == 2 && cores == 2 {
		// Go looks at the network only with a thread that has nothing else to do, which two would seldom have.
		g.threads, g.several, g.most = 3, 3, 3
	}
	return g
}

// observe takes the cores that were used in one period, and returns the threads for the next.
func (g *governor) observe(cores float64, delay time.Duration) int {
	g.periods++
	g.cores += cores
	isFull := cores > full*float64(g.threads)
	if isFull || delay > late && g.threads <= 2 {
		g.strained++
	} else {
		g.strained = 0
	}
	switch {
	case g.strained >= strainedPeriods:
		g.add(isFull)
	case g.periods >= g.calm:
		g.review(g.cores / float64(g.periods))
	default:
		return g.threads
	}
	g.periods, g.cores = 0, 0
	return g.threads
}

func (g *governor) add(wereFull bool) {
	if wereFull && g.onTrial {
		g.calm = min(2*g.calm, mostCalmPeriods)
	}
	g.threads = min(max(2*g.threads, g.several), g.most)
	g.strained, g.onTrial = 0, false
}

func (g *governor) review(meanCores float64) {
	needed := 1
	if meanCores >= light {
		needed = max(g.several, int(math.Ceil(meanCores/targetLoad)))
	}
	g.onTrial = needed < g.threads
	if !g.onTrial {
		g.calm = max(g.calm/2, calmPeriods)
	}
	g.threads = min(g.threads, needed)
}
