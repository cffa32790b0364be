// Package pace makes the store's checkpoints and compactions yield to clients.
//
// Go has no priorities. A compaction takes a core for as long as it runs, and on a small machine
// that is all the difference between a quiet second and a slow one, though the work may average a
// tenth of a core. So it is spread out: a job works for a short stint, and then rests.
package pace

import (
	"runtime"
	"tidewell.dev/homeport/internal/lab"
	"time"

	"tidewell.dev/homeport/internal/system/threads"
)

const (
	// stint is the longest that a job works without a rest.
	stint = 250 * time.Microsecond
	// A job that has the machine's least share takes one part in so many of its cores.
	leastShare = 10
	// debtToHurry is the debt at which jobs no longer rest at all.
	debtToHurry = 12
)

// Debt says how far behind the store is, from zero up. Jobs speed up as it grows.
type Debt func() int

// share is the part of its time that a job may work.
func (debt Debt) share() float64 {
	// A node that runs Go on few threads has no more than those to share, whatever the machine has.
	least := min(1, float64(min(threads.Limit(), runtime.GOMAXPROCS(0)))/leastShare)
	if p := lab.Get("pace"); p > 0 {
		least = p
	}
	return least + (1-least)*float64(min(debt(), debtToHurry))/debtToHurry
}

// NewJob returns what one job calls between small pieces of its work, to sleep when it has had its share.
func (debt Debt) NewJob() (rest func()) {
	rested := time.Now()
	var owed time.Duration // negative after a sleep that took longer than was asked
	return func() {
		if worked := time.Since(rested); worked >= stint {
			// A long gap was spent waiting for the disk or a core, not working.
			owed += time.Duration(float64(min(worked, 2*stint)) * (1/debt.share() - 1))
			began := time.Now()
			if lab.On("norest") {
				owed = 0
			}
			time.Sleep(owed)
			lab.Add("rest", 1000*time.Since(began).Seconds())
			rested = time.Now()
			owed = max(owed-rested.Sub(began), -4*stint)
		}
	}
}
