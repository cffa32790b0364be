package process

import (
	"math"

	"tidewell.dev/homeport/internal/machine"
)

const never = machine.Instant(math.MaxInt64)

// timers is a binary heap, earliest first, and among equals first set first. It is written out
// because container/heap would allocate twice for each timer.
type timers struct {
	heap []timer
	set  uint64
}

type timer struct {
	at       machine.Instant
	sequence uint64
	run      func()
}

func (t timer) before(u timer) bool { return t.at < u.at || t.at == u.at && t.sequence < u.sequence }

// next returns when the earliest timer is due, or never.
func (t *timers) next() machine.Instant {
	if len(t.heap) == 0 {
		return never
	}
	return t.heap[0].at
}

func (t *timers) add(at machine.Instant, run func()) {
	t.set++
	t.heap = append(t.heap, timer{at: at, sequence: t.set, run: run})
	for i := len(t.heap) - 1; i > 0 && t.heap[i].before(t.heap[(i-1)/2]); i = (i - 1) / 2 {
		t.swap(i, (i-1)/2)
	}
}

// take removes the earliest timer and returns its function.
func (t *timers) take() func() {
	run, last := t.heap[0].run, len(t.heap)-1
	t.heap[0], t.heap[last] = t.heap[last], timer{}
	t.heap = t.heap[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && t.heap[child+1].before(t.heap[child]) {
			child++
		}
		if !t.heap[child].before(t.heap[i]) {
			break
		}
		t.swap(i, child)
	}
	return run
}

func (t *timers) swap(i, j int) { t.heap[i], t.heap[j] = t.heap[j], t.heap[i] }
