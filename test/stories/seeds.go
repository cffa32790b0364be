package stories

import (
	"flag"
	"fmt"
	"sync"
	"testing"
)

var leastSeeds = flag.Uint64("story-seeds", 0, "tell each story that has several seeds with at least so many")

// seeds has the seed of each test that WithSeeds has begun.
var seeds sync.Map

// WithSeeds tells a story with each seed from 1 to count. It is for one whose course depends on who wins an election.
func WithSeeds(t *testing.T, count uint64, story func(*testing.T)) {
	for seed := uint64(1); seed <= max(count, *leastSeeds); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			seeds.Store(t, seed)
			story(t)
		})
	}
}

func seedOf(t testing.TB) uint64 {
	if seed, found := seeds.Load(t); found {
		return seed.(uint64)
	}
	return 1
}
