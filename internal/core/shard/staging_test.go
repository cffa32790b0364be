package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAStagedBatchReadsAsAPlainOne(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	contents := func(s source) (all string) {
		s.scan([]byte{0}, []byte{255}, func(key, value []byte) bool {
			all += fmt.Sprintf("%d=%s ", key, value)
			return true
		})
		return all
	}
	for seed := range uint64(200) {
		random, batch := rand.New(rand.NewPCG(seed, 0)), db.NewIndexedBatch()
		plain, staging := db.NewIndexedBatch(), stage(batch)
		want, got := source{from: plain}, source{from: staging}
		for step := range 100 {
			key, value := []byte{byte(random.IntN(12))}, fmt.Append(nil, step)
			switch n := random.IntN(40); {
			case n == 0:
				_, _ = plain.DeleteRange(key, []byte{key[0] + 3}, nil), staging.deleteRange(key, []byte{key[0] + 3})
			case n == 1 && contents(got) != contents(want), n == 2 && string(got.get(key)) != string(want.get(key)):
				t.Fatalf("seed %d, step %d: a read missed what was staged", seed, step)
			case n < 12:
				_ = plain.Delete(key, nil)
				staging.add(key, nil, true)
			default:
				_ = plain.Set(key, value, nil)
				staging.add(key, value, false)
			}
		}
		if err := staging.close(); err != nil || contents(source{from: batch}) != contents(want) {
			t.Fatalf("seed %d: the batch holds %s, want %s (%v)", seed, contents(source{from: batch}), contents(want), err)
		}
	}
}
