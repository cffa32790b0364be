package keyspace

import (
	"bytes"
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

func TestTheCacheGivesTheLastValueOrNone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, last := newCache(0), map[[2]int][]byte{}
		for step := range 2000 {
			name := [2]int{rapid.IntRange(0, 1).Draw(t, "realm"), rapid.IntRange(0, 400).Draw(t, "key")}
			spot := c.open(realm(name[0]), fmt.Append(nil, name[1]))
			switch size := rapid.IntRange(-200, 300).Draw(t, "size"); {
			case size < 0:
				if got := spot.get(); got != nil && !bytes.Equal(got, last[name]) {
					t.Fatalf("got %q, want %q", got, last[name])
				}
			case size < 10:
				spot.remove()
				delete(last, name)
			default:
				last[name] = fmt.Appendf(nil, "%*d", size, step)
				if spot.put(last[name]); size < 200 && !bytes.Equal(spot.get(), last[name]) {
					t.Fatalf("it lacks what was just put")
				}
			}
			spot.close()
		}
	})
}
