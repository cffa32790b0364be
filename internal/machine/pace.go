package machine

import "time"

// Throttle runs a function on the loop when kicked, but at most once a gap. Under load that makes
// batches; when idle it adds no waiting.
type Throttle struct {
	m     Machine
	gap   time.Duration
	run   func()
	last  Instant
	armed bool
}

// NewThrottle returns a throttle of f.
func NewThrottle(m Machine, gap time.Duration, f func()) *Throttle {
	t := &Throttle{m: m, gap: gap}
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
	if wait := t.last.Add(t.gap).Sub(t.m.Now()); wait > 0 {
		t.m.After(wait, t.run)
	} else {
		t.m.Soon(t.run)
	}
}

// Deadlines is a coarse After for things that happen to every request: those that fall due in the
// same few milliseconds share one timer.
type Deadlines struct {
	m     Machine
	slots map[Instant][]func()
}

const deadlineSlot = Instant(20 * time.Millisecond)

// NewDeadlines returns an empty set.
func NewDeadlines(m Machine) *Deadlines { return &Deadlines{m: m, slots: map[Instant][]func(){}} }

// At runs f on the loop at t, or up to 20 ms later.
func (d *Deadlines) At(t Instant, f func()) {
	slot := (t/deadlineSlot + 1) * deadlineSlot
	if d.slots[slot] == nil {
		d.m.After(slot.Sub(d.m.Now()), func() {
			due := d.slots[slot]
			delete(d.slots, slot)
			for _, f := range due {
				f()
			}
		})
	}
	d.slots[slot] = append(d.slots[slot], f)
}
