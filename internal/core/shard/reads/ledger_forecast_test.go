package reads

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
)

func TestOnePageOfANodeAtATimeHasLargeQueues(t *testing.T) {
	shard := &Replica{Shared: &cache.Shared{TrialBytes: 64 << 20}, Moments: &Moments{}}
	page := func() *forecaster { return &forecaster{Reading: &Reading{shard: shard}} }
	holding := func(bytes int) *queue {
		change := &apply.Change{Shard: shard.Shared, Trial: &cache.Trial{Bytes: bytes}}
		return &queue{Rehearsal: &apply.Rehearsal{Change: change}}
	}
	small, large := holding(1<<20), holding(32<<20)
	shard.Moments.paused.Store(&pausedListing{})

	first, second := page(), page()
	if !first.mayGrow(large) || shard.Moments.paused.Load() != nil {
		t.Fatal("the first large page did not take the place of the paused one")
	}
	if !second.mayGrow(small) || second.crowded {
		t.Error("a small page was held up")
	}
	if second.mayGrow(large) || !second.crowded {
		t.Error("two pages are large at once")
	}
	second.end()
	if page().mayGrow(large) {
		t.Error("a page gave up a turn that it did not have")
	}
	first.end()
	if !page().mayGrow(large) {
		t.Error("the turn was not given up")
	}
}
