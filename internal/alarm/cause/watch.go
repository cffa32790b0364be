package cause

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tidewell.dev/homeport/internal/alarm"
)

// Watch judges the alarms of one run. Tell it of each fault before that is made: a fault explains the alarms that are
// seen at any later time. The zero value knows of no fault. It is safe for concurrent use.
type Watch struct {
	mu     sync.Mutex
	faults Faults
	// inForce has the faults that have begun and not ended, by their targets.
	inForce map[string]Faults
	// settled has the kinds of alarm that are not judged again, since they were inherited or have been reported.
	settled     []alarm.Code
	unexplained []string
}

// Allow notes faults, with no word on when they end or what they hit.
func (w *Watch) Allow(faults Faults) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.faults |= faults
}

// Begin notes a fault that lasts until End is called with its target. Faults that overlap add up: any two outages may
// take a region out, an outage beside that may take out both, and so may a lost disk lose a majority.
func (w *Watch) Begin(target string, fault Faults) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.faults |= fault
	for other, earlier := range w.inForce {
		if other != target {
			w.faults |= together(fault, earlier) | together(earlier, fault)
		}
	}
	if w.inForce == nil {
		w.inForce = map[string]Faults{}
	}
	w.inForce[target] |= fault
}

func together(a, b Faults) (sum Faults) {
	if a&Outages != 0 && b&Outages != 0 {
		sum |= RegionDown
	}
	if a&RegionDown != 0 && b&(RegionDown|NodeDown) != 0 {
		sum |= Blackout
	}
	if a&LostDisk != 0 && b&(LostDisk|NodeDown) != 0 {
		sum |= LostDisks
	}
	return sum
}

// End notes that a target's faults are over.
func (w *Watch) End(target string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.inForce, target)
}

// Inherit takes the alarms that a cluster had before the run. Their kinds are not judged.
func (w *Watch) Inherit(alarms []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, text := range alarms {
		w.settled = append(w.settled, codeOf(text))
	}
}

// See judges the alarms of a status. Where says whose it was, and when.
func (w *Watch) See(where string, alarms []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, text := range alarms {
		code := codeOf(text)
		if explainedBy[code]&w.faults == 0 && !slices.Contains(w.settled, code) {
			w.settled = append(w.settled, code)
			w.unexplained = append(w.unexplained, fmt.Sprintf("%s, after the faults %v: %s", where, w.faults.Names(), text))
		}
	}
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
