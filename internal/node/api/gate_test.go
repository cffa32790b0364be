package api

import (
	"testing"
	"time"
)

// fill lets a tenant in until it is refused.
func fill(g *gate, who share, now time.Time) (admitted int) {
	for g.enter(who, 1, now) {
		admitted++
	}
	return admitted
}

func TestGateShedsWhoeverFloods(t *testing.T) {
	g, now := &gate{limit: 100, ceiling: 1000}, time.Now()
	if burst := fill(g, 0, now); burst != g.ceiling {
		t.Errorf("a burst got %d in, want the ceiling", burst)
	}
	for who := share(1); who <= 20; who++ {
		if !g.enter(who, 2, now) {
			t.Fatalf("tenant %d was pushed out by the flood", who)
		}
	}
	// The flood goes on while the backend works it off, ten requests a millisecond.
	for range 1000 {
		now = now.Add(time.Millisecond)
		for range 10 {
			g.leave(0, 1)
		}
		fill(g, 0, now)
	}
	if g.total != g.limit {
		t.Errorf("a standing queue holds %d, want the limit", g.total)
	}
	now = now.Add(time.Second)
	if fill(g, 0, now) != g.ceiling-g.limit {
		t.Errorf("after a quiet second a new burst was cut short at %d", g.total)
	}
}

func TestGateIsBoundedHoweverManyTenantsCome(t *testing.T) {
	g, now := &gate{limit: 100, ceiling: 1000}, time.Now()
	for who := range share(shares) {
		g.enter(who, 70, now)
	}
	if g.total > 2*g.ceiling {
		t.Errorf("the gate holds %d", g.total)
	}
}
