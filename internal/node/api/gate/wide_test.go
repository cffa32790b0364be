package gate

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
)

func TestAWideGateIsNarrowOnlyForAWhile(t *testing.T) {
	const processors = 3
	g := Wide(&quota.Usage{}, processors)
	takeFreeSlots := func() (taken []*Turn) {
		for range g.most {
			turn := g.NewTurn(nil)
			g.mu.Lock()
			full := len(g.holders) >= g.slots
			g.mu.Unlock()
			if full {
				break
			}
			turn.Begin(Serving, quota.Account{})
			taken = append(taken, turn)
		}
		return taken
	}
	g.Narrow()
	taken := takeFreeSlots()
	if len(taken) != processors-1 {
		t.Errorf("a narrow gate has %d slots", len(taken))
	}
	answer := g.NewTurn(nil)
	answer.BeginAtOnce(Serving, quota.Account{})
	if held := g.Holding(Serving); held != len(taken)+1 {
		t.Errorf("with an answer that does not wait, %d turns are held", held)
	}
	for _, turn := range append(taken, answer) {
		turn.End()
	}
	g.started = g.started.Add(-2 * narrowTime)
	if taken := takeFreeSlots(); len(taken) != g.most {
		t.Errorf("later it has %d slots of %d", len(taken), g.most)
	}
}

func TestAWideGateNarrowsOnceGoroutinesPileUp(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	g := Wide(&quota.Usage{}, 1)
	takeATurn := func() {
		g.lookDue.Store(0)
		turn := g.NewTurn(nil)
		turn.Begin(Serving, quota.Account{})
		turn.End()
	}
	if takeATurn(); !g.wide.Load() {
		t.Fatal("it narrowed with nobody waiting")
	}
	var flood sync.WaitGroup
	var over atomic.Bool
	for range 2 * floodGoroutines {
		flood.Go(func() {
			for !over.Load() {
				runtime.Gosched()
			}
		})
	}
	takeATurn()
	over.Store(true)
	flood.Wait()
	if g.wide.Load() {
		t.Error("it stayed wide in a flood")
	}
}
