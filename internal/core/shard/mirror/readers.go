package mirror

import "tidewell.dev/homeport/internal/machine"

const mostReaders = 2

// readers reads backlogs and snapshots off the loop, a few at a time. Streams take turns. The pace is
// set by the other region, which does most of the work.
type readers struct {
	m       machine.Machine
	line    []reading
	running int
}

type reading struct{ work, done func() }

func (r *readers) read(work, done func()) {
	r.line = append(r.line, reading{work, done})
	r.run()
}

func (r *readers) run() {
	for len(r.line) > 0 && r.running < mostReaders {
		next := r.line[0]
		r.line = r.line[1:]
		r.running++
		r.m.Go(next.work, func() {
			r.running--
			next.done()
			r.run()
		})
	}
}
