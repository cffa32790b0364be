package machine

import "time"

// Throttle runs a function on the loop when kicked, but at most once a gap. Under load that makes
// batches; when idle it adds no waiting.
type Throttle struct {
	Gap time.Duration

	m      Machine
	run    func()
	last   Instant
	armed  bool
	serial int
}

// NewThrottle returns a throttle of f.
func NewThrottle(m Machine, gap time.Duration, f func()) *Throttle {
	t := &Throttle{m: m, Gap: gap}
	t.run = func() {
		t.armed, t.last = false, m.Now()
		f()
	}
	return t
}

// Kick asks for a run.
func (t *Throttle) Kick() {
	if t.armed {
		return
	}
	t.armed = true
	if wait := t.last.Add(t.Gap).Sub(t.m.Now()); wait > 0 {
		serial := t.serial
		t.m.After(wait, func() {
			if serial == t.serial {
				t.run()
			}
		})
	} else {
		t.m.Soon(t.run)
	}
}

// RunNow runs the function without waiting for the gap.
func (t *Throttle) RunNow() {
	t.serial++
	t.run()
}
