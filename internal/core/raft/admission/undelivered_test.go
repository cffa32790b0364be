package admission

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// deliveryTime is that of a link which also carries a backlog.
const deliveryTime = 300 * time.Millisecond

// mirroredWrite is for a shard that has no backlog.
type mirroredWrite struct{ write }

func (mirroredWrite) AddsToLag() bool { return true }

func (w mirroredWrite) Admit(p Pass) {
	n := w.node
	n.work(w.cost, func() {
		w.traffic.waits = append(w.traffic.waits, n.world.Now()-w.sent)
		undelivered := p.EnterOutbox()
		p.End(true)
		n.world.After(deliveryTime, func() { undelivered.End(true, n.m.Now()) })
	})
}

func TestNoWriteIsHeldForLagWhenTheFirstShardHasDrained(t *testing.T) {
	n := newNode()
	n.roundTrip = 2 * windowTime
	draining, drained := n.offer("t", 100, capacity/4, 1), &traffic{}
	n.settle(draining)
	usual := draining.p99()
	n.SetLag(Lag{Oldest: deliveryTime})
	machine.Every(n.m, 4*time.Millisecond, func() {
		name, deadline := fmt.Sprint("drained", n.world.Rand.IntN(100)), n.m.Now().Add(3*time.Second)
		n.Write("", name, 1, deadline, mirroredWrite{write{n, drained, 1, n.world.Now()}})
	})
	n.settle(draining, drained)
	for _, writes := range []*traffic{draining, drained} {
		if writes.shed > 0 || writes.p99() > usual*5/4 {
			t.Errorf("a p99 of %v became %v, and %d were shed", usual, writes.p99(), writes.shed)
		}
	}
}
