package shard

import (
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
)

func TestTheBloomFilterHoldsWhatWasAddedAndLittleElse(t *testing.T) {
	const keys = 200_000
	s, stored := &bloomFilter{partial: true}, &bloomFilter{}
	if !s.mayHold(0, keyspace.HashKey("acme", "any")) {
		t.Fatal("it ruled a key out before it knew what is stored")
	}
	for i := range keys {
		[]*bloomFilter{s, stored}[i%2].add(uint32(i*2/keys), keyspace.HashKey("acme", fmt.Sprint(i)))
	}
	s.complete(stored)
	s.drop(0, 1)

	through := 0
	for i := range keys {
		held := s.mayHold(uint32(i*2/keys), keyspace.HashKey("acme", fmt.Sprint(i)))
		if want := i >= keys/2; held != want {
			t.Fatalf("key %d: held is %v", i, held)
		}
		if s.mayHold(1, keyspace.HashKey("bolt", fmt.Sprint(i))) {
			through++
		}
	}
	if through > keys/10 {
		t.Fatalf("%d of %d new keys got through", through, keys)
	}
}
