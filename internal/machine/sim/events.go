package sim

import "time"

type event struct {
	at       time.Duration
	sequence uint64
	on       *Machine // nil for the world's own
	run      func()
}

func (e *event) before(o *event) bool { return e.at < o.at || e.at == o.at && e.sequence < o.sequence }

// events is a binary heap. Every step of a run passes through it, and container/heap would allocate twice for each.
type events []event

func (h *events) push(e event) {
	*h = append(*h, e)
	q := *h
	for i := len(q) - 1; i > 0 && q[i].before(&q[(i-1)/2]); i = (i - 1) / 2 {
		q[i], q[(i-1)/2] = q[(i-1)/2], q[i]
	}
}

func (h *events) pop() event {
	q, last := *h, len(*h)-1
	first := q[0]
	q[0], q[last] = q[last], event{}
	*h = q[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && q[child+1].before(&q[child]) {
			child++
		}
		if !q[child].before(&q[i]) {
			break
		}
		q[i], q[child] = q[child], q[i]
	}
	return first
}
