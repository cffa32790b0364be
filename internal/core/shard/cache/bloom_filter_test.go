package cache

import (
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
)

func TestTheBloomFilterHoldsWhatWasAddedAndLittleElse(t *testing.T) {
	const keys = 200_000
	s, stored := &BloomFilter{Partial: true}, &BloomFilter{}
	if !s.MayHold(0, keyspace.HashKey("acme", "any")) {
		t.Fatal("it ruled a key out before it knew what is stored")
	}
	for i := range keys {
		[]*BloomFilter{s, stored}[i%2].Add(uint32(i*2/keys), keyspace.HashKey("acme", fmt.Sprint(i)))
	}
	s.Complete(stored)
	s.Drop(0, 1)

	through := 0
	for i := range keys {
		held := s.MayHold(uint32(i*2/keys), keyspace.HashKey("acme", fmt.Sprint(i)))
		if want := i >= keys/2; held != want {
			t.Fatalf("key %d: held is %v", i, held)
		}
		if s.MayHold(1, keyspace.HashKey("bolt", fmt.Sprint(i))) {
			through++
		}
	}
	if through > keys/10 {
		t.Fatalf("%d of %d new keys got through", through, keys)
	}
}

func TestAKeyDoesNotLetItsPiecesThrough(t *testing.T) {
	const keys = 10_000
	var f BloomFilter
	for i := range keys {
		f.Add(0, keyspace.HashKey("acme", fmt.Sprint(i)))
	}
	through := 0
	for i := range keys {
		if f.MayHold(0, keyspace.HashKey("acme", fmt.Sprint(i)).ForPieces()) {
			through++
		}
	}
	if through > keys/20 {
		t.Errorf("%d of %d got through", through, keys)
	}
}
