package hot

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func keyOf(n int) Key { return Key{Bytes: fmt.Append(nil, "key", n)} }

// unpack gives some values no other form, some the same, and the rest one that is longer.
func unpack(stored []byte) []byte { return bytes.Repeat(stored, len(stored)%3) }

// The table is so small that its rings go round thousands of times, and that many keys share a tag.
func TestAKeyHasItsLatestValueOrNone(t *testing.T) {
	table, random := New(16<<10, 1), rand.New(rand.NewPCG(1, 1))
	values, eras := map[int][]byte{}, map[int]uint64{}
	var hits, unpackedHits int
	for step := range 400_000 {
		n := random.IntN(1 + random.IntN(1+random.IntN(1000)))
		key := Key{keyOf(n).Bytes, eras[n]}
		next := bytes.Repeat(fmt.Append(nil, step, " "), random.IntN(60))
		value := Value{Stored: values[n]}
		if len(values[n])%3 != 0 {
			value.Unpacked = unpack(values[n])
		}
		hint := table.WantBucket(key.Bytes)
		seems := hint.WantForm()
		unpacked, form := hint.AppendBest(nil, key)
		if form != Unpacked {
			unpacked = nil
		}
		switch stored := table.AppendStored(nil, key); {
		case form != None && form != seems:
			t.Fatalf("at step %d, key %d seemed to have form %d, and has %d", step, n, seems, form)
		case stored != nil && !bytes.Equal(stored, value.Stored), unpacked != nil && !bytes.Equal(unpacked, value.Unpacked):
			t.Fatalf("at step %d, key %d has %.12q and %.12q, and not %.12q", step, n, stored, unpacked, values[n])
		case step%50 == 0:
			values[n] = next
			eras[n]++
		case step%5 == 0:
			values[n] = next
			table.Refresh(key, next)
			table.AddUnpacked(hint, key, value) // by a reader that was overtaken
		case unpacked != nil:
			unpackedHits++
		case stored != nil && step%3 == 0:
			table.AddUnpacked(hint, key, value)
		case stored != nil:
			hits++
			table.Add(key, value)
		case step%2 == 0:
			table.Stage(key, Value{Stored: value.Stored})
		default:
			table.Add(key, value)
		}
	}
	if hits < 5000 || unpackedHits < 2000 {
		t.Fatalf("only %d reads found their key, and %d found it unpacked", hits, unpackedHits)
	}
}

func TestWhatIsReadOnceDisplacesLittle(t *testing.T) {
	const hot, room = 1000, 5000
	table, value := New(room*256, 1), Value{Stored: make([]byte, 200)}
	read := func(first, end int) (hits int) {
		for n := first; n < end; n++ {
			if table.Keep(keyOf(n)) {
				hits++
			}
			table.Stage(keyOf(n), value)
			table.Keep(keyOf(n))
		}
		return hits
	}
	read(hot, 2*room)
	for round := range 4 {
		read(0, hot)
		read(2*room+round*hot, 2*room+(round+1)*hot)
	}
	read(3*room, 20*room)
	if hits := read(0, hot); hits < hot*9/10 {
		t.Fatalf("%d of %d hot keys are left", hits, hot)
	}
}

func TestABusyKeyDisplacesNothing(t *testing.T) {
	table, value := New(1<<20, 1), Value{Stored: make([]byte, 100), Unpacked: make([]byte, 400)}
	table.Add(keyOf(0), value)
	for range 10_000 {
		table.Add(keyOf(1), value)
		table.Refresh(keyOf(1), value.Stored)
	}
	if _, form := table.WantBucket(keyOf(0).Bytes).AppendBest(nil, keyOf(0)); form != Unpacked {
		t.Fatal("the quiet key is gone")
	}
}
