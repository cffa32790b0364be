package directory

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

var seeds = flag.Uint64("seeds", 16, "how many schedules TestFaultsDuringMoves tries")

// TestFaultsDuringMoves strikes while shards are on their way. None may be lost, form again, or get stuck.
func TestFaultsDuringMoves(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed)
			r := newRegion(t, w, machine.East, []string{"....", "abca"}[seed%2], 12)
			r.settle()
			r.grow([]string{"...", "bca"}[seed%2])
			for range 10 {
				r.do(change([]string{"drain", "add"}[w.Rand.IntN(2)], r.any().name))
				r.strike(r.any())
				w.Run(15 * time.Second)
			}
			r.settle()
		})
	}
}

func (r *region) any() *node { return r.nodes[r.world.Rand.IntN(len(r.nodes))] }

// strike lets moves begin, and then does the node some harm for a while.
func (r *region) strike(n *node) {
	w, old := r.world, n.crashed()
	w.Run(calm + w.Between(0, time.Second))
	outage := func() { w.Run(w.Between(0, 2*r.config.ReplaceAfter)) }
	victims := []*node{n}
	switch w.Rand.IntN(7) {
	case 0:
		n.machine.Pause()
		outage()
		n.machine.Resume()
		return
	case 1:
		side := []machine.Peer{n.peer, r.any().peer, r.any().peer}
		w.Blocked = func(from, to machine.Peer) bool { return slices.Contains(side, from) != slices.Contains(side, to) }
		outage()
		w.Blocked = nil
		return
	case 2:
		victims = r.nodes
	case 3:
		victims = r.nodes
		r.wipe(n)
	case 4:
		r.wipe(n)
	case 5:
		r.kill(n)
		n.disk = old
	}
	r.kill(victims...)
	outage()
	r.start(victims...)
}
