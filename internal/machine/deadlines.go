package machine

import "time"

// Deadlines is a coarse After for things that happen to every request: those that fall due in the
// same few milliseconds share one timer.
type Deadlines struct {
	m     Machine
	slots map[Instant]*Deadline // each is the head of a ring
}

// Deadline is one call that is due.
type Deadline struct {
	previous, next *Deadline
	f              func()
}

const deadlineSlot = Instant(20 * time.Millisecond)

// NewDeadlines returns an empty set.
func NewDeadlines(m Machine) *Deadlines { return &Deadlines{m: m, slots: map[Instant]*Deadline{}} }

// At runs f on the loop at t, or up to 20 ms later.
func (d *Deadlines) At(t Instant, f func()) *Deadline {
	slot := (t/deadlineSlot + 1) * deadlineSlot
	ring := d.slots[slot]
	if ring == nil {
		ring = &Deadline{}
		ring.previous, ring.next, d.slots[slot] = ring, ring, ring
		d.m.After(slot.Sub(d.m.Now()), func() {
			delete(d.slots, slot)
			for ring.next != ring {
				f := ring.next.f
				ring.next.Cancel()
				f()
			}
		})
	}
	due := &Deadline{previous: ring.previous, next: ring, f: f}
	ring.previous.next, ring.previous = due, due
	return due
}

// Cancel forgets a deadline, unless it is nil or has passed. A request that is answered must cancel its own: a caller
// who is answered at once, and asks again, would otherwise leave half a minute's requests in memory.
func (d *Deadline) Cancel() {
	if d != nil && d.next != nil {
		d.previous.next, d.next.previous = d.next, d.previous
		*d = Deadline{}
	}
}
