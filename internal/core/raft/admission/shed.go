package admission

import (
	"slices"
	"tidewell.dev/homeport/internal/lab"
	"time"

	"github.com/gammazero/deque"

	"tidewell.dev/homeport/internal/machine"
)

// arrivals is one credential's writes that have had to wait, oldest first. With it a sweep takes time for the writes that
// it sheds and for no others. To look at each of a flood's 30,000 tenants, fifty times a second, would take the whole loop.
type arrivals struct {
	// order also has those that have been admitted since. waiting counts only the others.
	order   deque.Deque[arrival]
	waiting int
}

type arrival struct {
	tenant *tenant
	asked  machine.Instant
}

func (w *writes) arrive(t *tenant, next waiter) {
	of := w.waitingBy[t.credential]
	if of == nil {
		of = &arrivals{}
		w.waitingBy[t.credential], w.credentials = of, append(w.credentials, of)
	}
	of.order.PushBack(arrival{t, next.asked})
	of.waiting++
}

// timeoutOf returns how long a credential's writes may wait. An overload shortens that only for the
// credentials that have at least an even share of what waits, so that nobody is refused for another's flood.
func (w *writes) timeoutOf(of *arrivals) time.Duration {
	// Just after a flood was shed, a neighbour's one write is all that waits.
	if w.backlog.Overloaded() && w.waiting > allowance && of.waiting*len(w.waitingBy) >= w.waiting {
		return shortTimeout
	}
	return timeout
}

// shedLate sheds from the front, so that those who are served have not waited long either.
func (w *writes) shedLate(t *tenant) {
	for now := w.control.m.Now(); len(t.waiting) > 0; {
		if next := &t.waiting[0]; now < next.deadline && now.Sub(next.asked) < w.timeoutOf(w.waitingBy[t.credential]) {
			return
		}
		switch {
		case w.held(t, t.waiting[0]):
			lab.Add("shedHeld", 1)
		case t.fits():
			lab.Add("shedFits", 1)
		case w.control.strained:
			lab.Add("shedStrained", 1)
		default:
			lab.Add("shedExcess", 1)
		}
		w.take(t).Shed()
	}
}

// sweepSoon sees that late writes are shed even if no turn comes, and that those which were held go on when they may.
func (w *writes) sweepSoon() {
	if !w.sweeping {
		w.sweeping = true
		w.control.m.After(sweepPeriod, w.sweep)
	}
}

func (w *writes) sweep() {
	now, held := w.control.m.Now(), w.onHold
	w.onHold = nil
	for _, of := range w.credentials {
		for of.waiting > 0 && of.order.Len() > 0 && now.Sub(of.order.Front().asked) >= w.timeoutOf(of) {
			t := of.order.PopFront().tenant
			w.shedLate(t)
			w.place(t)
		}
	}
	w.credentials = slices.DeleteFunc(w.credentials, func(of *arrivals) bool { return of.waiting == 0 })
	for _, t := range held {
		t.onHold = false
		w.place(t)
	}
	w.serve()
	if w.sweeping = false; w.waiting > 0 {
		w.sweepSoon()
	}
}
