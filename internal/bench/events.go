package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/bench/workload"
)

// direct carries out the workload's events on time. At the end, or when interrupted, it undoes the
// faults that are left: the regions must meet to be compared.
func (r *run) direct(ctx context.Context) error {
	if r.Part != 0 {
		return nil
	}
	var orders sync.WaitGroup
	defer orders.Wait()
	undo := map[string]workload.Event{}
	var err error
	for _, e := range r.Workload.Schedule() {
		if err != nil || !r.sleepUntil(ctx, workload.Duration(e.AtS)) {
			break
		}
		if e.IsOrder() {
			index := r.announce(e)
			orders.Go(func() { r.order(ctx, e, index) })
		} else if !r.ExternalFaults {
			noteUndo(undo, e)
			err = r.inflict(e)
		}
	}
	if err == nil {
		r.sleepUntil(ctx, r.Workload.Length())
	}
	for _, name := range slices.Sorted(maps.Keys(undo)) {
		err = errors.Join(err, r.inflict(undo[name]))
	}
	return err
}

// noteUndo keeps the events that would undo the faults so far, by their names.
func noteUndo(undo map[string]workload.Event, e workload.Event) {
	mend := workload.Event{Region: e.Region, Node: e.Node}
	switch verb, what, _ := strings.Cut(e.Do, "_"); verb {
	case "cut", "isolate":
		mend = workload.Event{Do: workload.Heal}
	case "kill", "wipe":
		mend.Do = "start_" + what
	case "pause":
		mend.Do = "resume_" + what
	default:
		delete(undo, e.String())
		return
	}
	undo[mend.String()] = mend
}

// announce records that an event happens now, and returns its index.
func (r *run) announce(e workload.Event) int {
	r.allowEvent(e)
	e.AtS = r.now().Seconds()
	r.say("event %5.1f s  %v", e.AtS, e)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.raw.Events = append(r.raw.Events, results.Event{Event: e})
	return len(r.raw.Events) - 1
}

func (r *run) inflict(e workload.Event) error {
	r.announce(e)
	if err := r.Inflict(e); err != nil {
		return fmt.Errorf("%v: %w", e, err)
	}
	return nil
}
