package storage

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// addKeys adds keys that begin with a number in a range. No two are the same.
func addKeys(o *order, random *rand.Rand, count int, least, span uint32) {
	for range count {
		key := binary.BigEndian.AppendUint32(nil, least+random.Uint32N(span))
		o.fresh = append(o.fresh, o.keys.add(0, binary.BigEndian.AppendUint64(key, random.Uint64())))
	}
}

func TestFreshKeysFindTheirPlacesWhereverTheyFall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		var o order
		for range 4 {
			addKeys(&o, random, random.IntN(1<<random.IntN(10)), random.Uint32N(100), 1<<random.IntN(8))
			want := slices.SortedFunc(slices.Values(slices.Concat(o.sorted, o.fresh)), o.compare)
			if got := o.all(); !slices.Equal(got, want) {
				t.Fatalf("%d fresh keys among %d sorted ones came out in the wrong order", len(o.fresh), len(o.sorted))
			}
			o.sorted, o.fresh = want, nil
		}
	}
}

// BenchmarkSort keeps a memtable in order while it grows as large as in a drain.
func BenchmarkSort(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	for b.Loop() {
		var o order
		for len(o.sorted) < 300_000 {
			addKeys(&o, random, sortedAtOnce, 0, 1<<31)
			o.sorted, o.fresh = o.all(), nil
		}
	}
}
