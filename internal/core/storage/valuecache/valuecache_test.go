package valuecache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
)

func keyOf(n int) Key { return Key{Bytes: fmt.Append(nil, "key", n)} }

func always() *atomic.Bool {
	var current atomic.Bool
	current.Store(true)
	return &current
}

// The cache is so small that its rings go round thousands of times, and that many keys share a tag.
func TestAKeyHasItsLatestValueOrNone(t *testing.T) {
	c, random, hits := New(16<<10, 1), rand.New(rand.NewPCG(1, 1)), 0
	values, eras := map[int][]byte{}, map[int]uint64{}
	for step := range 400_000 {
		n := random.IntN(1 + random.IntN(1+random.IntN(1000)))
		key := Key{keyOf(n).Bytes, eras[n]}
		next := bytes.Repeat(fmt.Append(nil, step), random.IntN(100))
		switch got := c.Append(nil, key); {
		case got != nil && !bytes.Equal(got, values[n]):
			t.Fatalf("at step %d, key %d has %.12q and not %.12q", step, n, got, values[n])
		case step%50 == 0:
			values[n] = next
			eras[n]++
		case step%5 == 0:
			values[n] = next
			c.Refresh(key, next)
		case got != nil:
			hits++
		case len(values[n]) == 0:
		case step%2 == 0:
			c.Stage(key, values[n], always())
		default:
			c.Add(key, values[n], always())
		}
	}
	if hits < 10_000 {
		t.Fatalf("only %d reads found their key", hits)
	}
}

func TestWhatIsReadOnceDisplacesLittle(t *testing.T) {
	const hot, room = 1000, 5000
	c, value := New(room*256, 1), make([]byte, 200)
	read := func(first, end int) (hits int) {
		for n := first; n < end; n++ {
			if c.Keep(keyOf(n)) {
				hits++
			}
			c.Stage(keyOf(n), value, always())
			c.Keep(keyOf(n))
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
