package cause

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/alarm"
)

// Watch judges the alarms of one run. Tell it of each fault before that is made: a fault explains the alarms that are
// seen at any later time. The zero value knows of no fault. It is safe for concurrent use.
type Watch struct {
	mu     sync.Mutex
	faults Faults
	// latest has each target's latest faults.
	latest map[string]episode
	// settled has the kinds of alarm that are not judged again, since they were inherited or have been reported.
	settled     []alarm.Code
	unexplained []string
	// spells has, by region, the alarms of its latest status that no fault explains.
	spells map[string]map[alarm.Code]spell
}

// spell is an unbroken run of statuses that have one kind of alarm.
type spell struct {
	since    time.Duration
	statuses int
}

// Allow notes faults, with no word on when they end or what they hit.
func (w *Watch) Allow(faults Faults) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.faults |= faults
}

// episode is what has been done to one target since it was last well.
type episode struct {
	faults Faults
	ended  time.Time // zero while it lasts
}

// recoveryTime is how long a target may take to be well again, once its fault has been undone.
const recoveryTime = 10 * time.Second

// Begin notes a fault that lasts until End is called with its target. Faults that overlap add up: any two outages may
// take a region out, an outage beside that may take out both, and a lost disk beside one may lose a majority.
func (w *Watch) Begin(target string, fault Faults) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.faults |= fault
	maps.DeleteFunc(w.latest, func(_ string, e episode) bool {
		return !e.ended.IsZero() && time.Since(e.ended) > recoveryTime
	})
	for other, e := range w.latest {
		if other != target {
			w.faults |= together(fault, e.faults) | together(e.faults, fault)
		}
	}
	if w.latest == nil {
		w.latest = map[string]episode{}
	}
	w.latest[target] = episode{faults: w.latest[target].faults | fault}
}

func together(a, b Faults) (sum Faults) {
	if a&Outages != 0 && b&Outages != 0 {
		sum |= RegionDown
	}
	if a&RegionDown != 0 && b&(RegionDown|NodeDown) != 0 {
		sum |= Blackout
	}
	if a&LostDisk != 0 && b&(RegionDown|NodeDown) != 0 {
		sum |= LostDisks
	}
	return sum
}

// End notes that a target's faults have been undone.
func (w *Watch) End(target string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if e, found := w.latest[target]; found {
		w.latest[target] = episode{faults: e.faults, ended: time.Now()}
	}
}

// explains reports whether some fault so far explains a kind of alarm. The lock is held.
func (w *Watch) explains(code alarm.Code) bool {
	faults := w.faults
	if faults&RegionDown != 0 && faults&NoWitness != 0 {
		faults |= Blackout // Nobody can tell the region that it has not run elsewhere meanwhile.
	}
	return explainedBy[code]&faults != 0
}

// Inherit takes the alarms that a cluster had before the run. Their kinds are not judged.
func (w *Watch) Inherit(alarms []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, text := range alarms {
		w.settled = append(w.settled, codeOf(text))
	}
}

// See judges the alarms of a status that a region gave at some time of the run. Call it also if there are none.
func (w *Watch) See(region string, at time.Duration, alarms []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	spells := map[alarm.Code]spell{}
	for _, text := range alarms {
		code := codeOf(text)
		if w.explains(code) || slices.Contains(w.settled, code) {
			continue
		}
		s := cmp.Or(w.spells[region][code], spell{since: at})
		s.statuses++
		spells[code] = s
		if slices.Contains(fleeting, code) && (at-s.since < lastingTime || s.statuses < lastingStatuses) {
			continue
		}
		w.settled = append(w.settled, code)
		line := fmt.Sprintf("%s at %.2f s, after the faults %v: %s", region, at.Seconds(), w.faults.Names(), text)
		w.unexplained = append(w.unexplained, line)
	}
	if w.spells == nil {
		w.spells = map[string]map[alarm.Code]spell{}
	}
	w.spells[region] = spells
}

func codeOf(text string) alarm.Code {
	code, _, _ := strings.Cut(text, ": ")
	return alarm.Code(code)
}

// Unexplained returns the first alarm of each kind that no fault explained.
func (w *Watch) Unexplained() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.unexplained)
}

// Err returns those alarms as an error, or nil.
func (w *Watch) Err() (err error) {
	for _, line := range w.Unexplained() {
		err = errors.Join(err, fmt.Errorf("no fault explains an alarm of %s", line))
	}
	return err
}
