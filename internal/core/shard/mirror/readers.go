package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

const mostReaders = 2

// readers reads backlogs and snapshots off the loop, a few at a time. Streams take turns. The pace is
// set by the other region, which does most of the work.
type readers struct {
	m    machine.Machine
	line []reading
	// running has when each read that is under way began, oldest first.
	running []machine.Instant
}

type reading struct{ work, done func() }

func (r *readers) read(work, done func()) {
	r.line = append(r.line, reading{work, done})
	r.run()
}

func (r *readers) run() {
	for len(r.line) > 0 && len(r.running) < mostReaders {
		next := r.line[0]
		r.line = r.line[1:]
		began := r.m.Now()
		r.running = append(r.running, began)
		r.m.Go(next.work, func() {
			i := slices.Index(r.running, began)
			r.running = slices.Delete(r.running, i, i+1)
			next.done()
			r.run()
		})
	}
}

// HeldUpFor returns how long this node has been getting one piece ready for the other region, or zero.
func (mr *Mirror) HeldUpFor() time.Duration {
	if len(mr.readers.running) == 0 {
		return 0
	}
	return mr.m.Now().Sub(mr.readers.running[0])
}
