package segments

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSignpostsLeadToTheLastPageThatDoesNotBeginAfterAKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	keys := [][]byte{nil}
	for range 2000 { // Many share long prefixes, end in zeros, or are prefixes of others.
		stem := keys[random.IntN(len(keys))]
		keys = append(keys, slices.Concat(stem, bytes.Repeat([]byte{"\x00a\xff"[random.IntN(3)]}, 1+random.IntN(8))))
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	for _, perPage := range []int{1, 2, 7, 500, len(keys)} {
		v := &version{}
		for some := range slices.Chunk(keys, perPage) {
			v.pages = append(v.pages, page{low: some[0]})
		}
		v.complete()
		for i, key := range keys {
			if got := v.pageOf(key); got != i/perPage {
				t.Fatalf("%q is in page %d, and was sought in page %d", key, i/perPage, got)
			}
			h := Hint{version: v, key: key}
			h.low, h.high = v.narrow(key, 1, len(v.pages), nearBounds)
			for step := range pageSteps {
				h.Step(step)
			}
			if h.page != &v.pages[i/perPage] {
				t.Fatalf("the hint for %q has the page from %q", key, h.page.low)
			}
		}
	}
}
