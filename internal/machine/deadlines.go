package machine

import "time"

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
