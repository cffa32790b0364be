package replica

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
)

// outlast makes a fault that lasts longer than a proof does.
func (s *storm) outlast(begin func(*node) (end func())) func(*node) {
	return func(n *node) { s.After(s.Between(0, 4*time.Second), begin(n)) }
}

// watchCurrency demands, from outside the nodes' loops, that no replica is current without all that was
// acknowledged limits.StaleAfter ago. The slack is for clocks that run slow.
func (s *storm) watchCurrency() {
	const slack = limits.StaleAfter / 40
	acknowledged := append([]int(nil), s.acknowledged...)
	s.After(limits.StaleAfter+slack, func() {
		for _, n := range s.nodes {
			for id, l := range n.lists {
				if l.group.Current(n.m.Now()) && l.length < acknowledged[id] {
					s.t.Errorf("at %v, %s is current with %d values of group %d, and %d were acknowledged\n%s", s.Now(), n.name, l.length, id, acknowledged[id], s)
				}
			}
		}
	})
	if !s.over {
		s.After(50*time.Millisecond, s.watchCurrency)
	}
}

func TestNoReplicaIsCurrentThatLacksAnOldWrite(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			s.watchCurrency()
			pause := s.outlast(func(n *node) func() { n.m.Pause(); return n.m.Resume })
			isolate := s.outlast(func(n *node) func() { s.isolate(n); return s.heal })
			s.rage(pause, isolate, s.crash, s.block, s.slowDown, s.move)
		})
	}
}
