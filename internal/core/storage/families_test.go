package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewell.dev/homeport/internal/vfs/memfs"
)

func TestAScanFindsItsFamilyAmongKeysThatAreOutOfOrder(t *testing.T) {
	s, want := openSpace(t, memfs.New()), model{}
	random := rand.New(rand.NewPCG(1, 1))
	tenant := func() int { return random.IntN(1 + random.IntN(60)) }
	key := func(tenant int) []byte { return fmt.Appendf(nil, "keyr%d\x00%d\x00", tenant, random.IntN(1000)) }
	mostUnsorted := 0
	for range 300 {
		b := s.Batch()
		for range random.IntN(20) {
			k := key(tenant())
			if random.IntN(20) == 0 {
				k = fmt.Appendf(nil, "keyr%d", tenant()) // It has no family.
			}
			b.Set(k, []byte("1"))
			want[string(k)] = "1"
		}
		b.Commit()
		first := tenant()
		last := first
		if random.IntN(40) == 0 {
			last = tenant()
		}
		want.check(t, "a list", s, key(first), key(last))
		for _, o := range s.open().orders {
			mostUnsorted = max(mostUnsorted, len(o.fresh))
		}
	}
	if mostUnsorted < 4*mostFresh {
		t.Errorf("no more than %d keys were ever left out of order", mostUnsorted)
	}
}
