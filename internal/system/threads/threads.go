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

	"tidewell.dev/homeport/internal/system/cgroup"
	"tidewell.dev/homeport/internal/system/usage"
)

const (
	period = 50 * time.Millisecond
	// Threads are doubled once they have been this busy for fullPeriods in a row.
	full        = 0.9
	fullPeriods = 2
	// A tick this late has waited behind other work, or for a core. One or two threads are doubled at the second such
	// tick, unless lateMemory periods lie between.
	late       = 6 * time.Millisecond
	lateMemory = 8
	// Threads are given up only after so many periods, down to where they would be this busy.
	calmPeriods = 20
	targetLoad  = 0.75
	// If fewer threads are soon too few, the next try waits twice as long, up to so many periods.
	mostCalmPeriods = 32 * calmPeriods

	// A process that uses fewer cores than light gets one thread. It will need a quarter less, with nobody to wake.
	// On a machine with less than tightSpare idle, a thread cannot have a whole core. There the bound is veryLight, until
	// roomySpare is idle again.
	light, veryLight       = 1.15, 0.45
	tightSpare, roomySpare = 0.4, 0.5
)

// Govern sets GOMAXPROCS until ctx ends. While no core is to spare it keeps at least so many threads. It never has
// more than [Limit] but on a two-core machine. It calls resize with each new limit.
func Govern(ctx context.Context, least int, resize func(processors int)) {
	defer func() { runtime.GOMAXPROCS(Limit()) }()
	g, asked := newGovernor(Limit(), countCores()), time.Now()
	slack := gauge{quota: cgroup.Usual.Cores}
	var collector collector
	for began, spent := time.Now(), usage.CPU(); ctx.Err() == nil; {
		time.Sleep(period)
		GiveWay() // A timer overtakes all that waits for a thread, and the tick is to show how much that is.
		took, used := time.Since(began), usage.CPU()-spent
		began, spent = began.Add(took), spent+used
		slack.observe(began, spent)
		if g.observe(float64(used)/float64(took), took-period, Spare()); Spare() < 1 {
			g.threads = max(g.threads, min(least, g.most))
		}
		// No limit is less than one thread, so a process that needs no more does not ask.
		if (g.threads > 1 || g.most == 1) && began.Sub(asked) >= limitPeriod {
			if asked = began; refreshLimit() {
				g = newGovernor(Limit(), countCores())
				resize(Limit())
			}
		}
		if collector.mayRun() {
			runtime.GOMAXPROCS(max(g.threads, min(2, g.most)))
		} else {
			runtime.GOMAXPROCS(g.threads)
		}
	}
}

type governor struct {
	// A process has one thread, or from several to most.
	threads, several, most int

	// Since the threads were last reviewed.
	periods      int
	cores, spare float64 // summed over the periods
	waited       bool    // two ticks were late close together

	fullFor int  // periods in a row
	lateFor int  // how many more periods the last late tick is remembered
	calm    int  // the periods between reviews
	onTrial bool // the last review took threads away
}

func newGovernor(processors, cores int) *governor {
	g := &governor{threads: processors, several: min(2, processors), most: processors, calm: calmPeriods}
	if processors == 2 && cores == 2 {
		// Go looks at the network only with a thread that has nothing else to do, which two would seldom have.
		g.threads, g.several, g.most = 3, 3, 3
	}
	return g
}

// observe takes the cores that were used in one period and those that were idle, and returns the threads for the next.
func (g *governor) observe(cores float64, delay time.Duration, spare float64) int {
	g.periods++
	g.cores += cores
	g.spare += spare
	g.fullFor++
	if cores <= full*float64(g.threads) {
		g.fullFor = 0
	}
	g.waited = g.waited || delay > late && g.lateFor > 0
	g.lateFor--
	if delay > late {
		g.lateFor = lateMemory
	}
	switch {
	case g.fullFor >= fullPeriods || g.waited && g.threads <= 2:
		g.add()
	case g.periods >= g.calm:
		g.review(g.cores/float64(g.periods), g.spare/float64(g.periods))
	default:
		return g.threads
	}
	g.periods, g.cores, g.spare = 0, 0, 0
	g.waited = false
	return g.threads
}

func (g *governor) add() {
	if g.onTrial {
		g.calm = min(2*g.calm, mostCalmPeriods)
	}
	g.threads = min(max(2*g.threads, g.several), g.most)
	g.fullFor, g.onTrial = 0, false
}

// review takes the means since the last.
func (g *governor) review(cores, spare float64) {
	if g.threads == 1 && cores >= veryLight && spare < tightSpare {
		g.add()
		return
	}
	needed := max(g.several, int(math.Ceil(cores/targetLoad)))
	if !g.waited && (cores < veryLight || cores < light && spare >= roomySpare) {
		needed = 1
	}
	g.onTrial = needed < g.threads
	if !g.onTrial {
		g.calm = max(g.calm/2, calmPeriods)
	}
	g.threads = min(g.threads, needed)
}
