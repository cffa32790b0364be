package compression

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// leastGainPercent is what a new dictionary must save, since every one stays on the disk for ever.
	leastGainPercent = 4
	// mostParsed bounds the dictionaries in a node's memory, at about 100 KB each. A tenant that keeps changing the
	// style of its documents can have any number made. One that is dropped is parsed again when a record needs it.
	mostParsed = 128
)

// Library has a node's shards use the same dictionaries wherever that costs little. One that is in
// constant use stays in the processor's cache, and then a document decompresses in half the time.
// The zero value is empty. It is safe from any goroutine.
type Library struct {
	mu sync.Mutex
	// parsed has the oldest first. It goes by all of a dictionary's bytes, since only a shard sees to it that its IDs differ.
	parsed []*Handle
	// favourite is the last that was trained here and clearly beat the one before.
	favourite *Dictionary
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

// Improve returns a dictionary that is clearly better than the current one for documents like these,
// or nil. It trains one, and judges on documents that the training has not seen.
func (l *Library) Improve(current *Dictionary, samples [][]byte) *Dictionary {
	seen, unseen := samples[:len(samples)*3/4], samples[len(samples)*3/4:]
	trained := Train(seen)

	l.mu.Lock()
	defer l.mu.Unlock()
	if beats(trained, l.favourite, unseen) {
		l.favourite = trained
	}
	if beats(l.favourite, current, unseen) {
		return l.favourite
	}
	return nil
}

// beats reports whether d compresses the documents clearly smaller than another does. Either may be nil.
func beats(d, other *Dictionary, documents [][]byte) bool {
	ours, theirs := 0, 0
	for _, document := range documents {
		ours, theirs = ours+len(Compress(d, document)), theirs+len(Compress(other, document))
	}
	return 100*ours <= (100-leastGainPercent)*theirs
}
