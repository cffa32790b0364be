package compression

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
)

// mostParsed bounds the dictionaries in a node's memory, at about 100 KB each. One that is dropped is parsed again when a record needs it.
const mostParsed = 128

// Library has the dictionaries that a node's shards have lately read with.
// The zero value is empty. It is safe from any goroutine.
type Library struct {
	mu sync.Mutex
	// parsed has the oldest first. It goes by all of a dictionary's bytes, since only a shard sees to it that its IDs differ.
	parsed []*Handle
}

// Handle refers to a parsed dictionary, for as long as the library keeps that in memory.
type Handle struct{ dictionary atomic.Pointer[Dictionary] }

// Dictionary returns nil once the library has dropped it.
func (h *Handle) Dictionary() *Dictionary { return h.dictionary.Load() }

// Parse is like the package's, but returns one dictionary for the same bytes. Only the handle should be kept.
func (l *Library) Parse(stored []byte) (*Dictionary, *Handle, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range l.parsed {
		if d := h.Dictionary(); bytes.Equal(d.stored, stored) {
			return d, h, nil
		}
	}
	d, err := Parse(bytes.Clone(stored)) // or it would keep alive the larger buffer that the bytes are part of
	if err != nil {
		return nil, nil, err
	}
	if len(l.parsed) == mostParsed {
		l.parsed[0].dictionary.Store(nil)
		l.parsed = slices.Delete(l.parsed, 0, 1)
	}
	h := &Handle{}
	h.dictionary.Store(d)
	l.parsed = append(l.parsed, h)
	return d, h, nil
}
