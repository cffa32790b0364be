package segments

import (
	"math/rand/v2"
	"testing"
)

// BenchmarkIndexSearch locates keys in an index that is in memory, and far larger than the processor's caches.
// Run it with -benchtime 1x.
func BenchmarkIndexSearch(b *testing.B) {
	n := &node{B: b, shape: shapes[0], dir: b.TempDir(), random: rand.New(rand.NewPCG(1, 1))}
	n.makeShards()
	n.start()
	defer func() { n.must(n.engine.Close()) }()
	n.load()
	n.churn()
	search := func(s *shard) error {
		n.key = s.recordKey(n.key[:0], n.random.IntN(s.size))
		_, err := s.current.Load().find(n.key)
		return err
	}
	n.reads("first-search", readsPerPhase, search)
	n.reads("search", 4*readsPerPhase, search)
}
