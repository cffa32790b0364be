package packing

import "sync"

// leastGainPercent is what a new dictionary must save, since every one is kept for ever.
const leastGainPercent = 4

// Library has a node's shards use the same dictionaries wherever that costs little. One that is in
// constant use stays in the processor's cache, and then a document unpacks in half the time.
// The zero value is empty. It is safe from any goroutine.
type Library struct {
	mu sync.Mutex
	// parsed goes by all of a dictionary's bytes, since only a shard sees to it that its IDs differ.
	parsed map[string]*Dictionary
	// favourite is the last that was trained here and clearly beat the one before.
	favourite *Dictionary
}

// Parse is like the package's, but returns one dictionary for the same bytes.
func (l *Library) Parse(stored []byte) (*Dictionary, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if d := l.parsed[string(stored)]; d != nil {
		return d, nil
	}
	d, err := Parse(stored)
	if err != nil {
		return nil, err
	}
	if l.parsed == nil {
		l.parsed = map[string]*Dictionary{}
	}
	l.parsed[string(stored)] = d
	return d, nil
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

// beats reports whether d packs the documents clearly smaller than another does. Either may be nil.
func beats(d, other *Dictionary, documents [][]byte) bool {
	ours, theirs := 0, 0
	for _, document := range documents {
		ours, theirs = ours+len(Pack(d, document)), theirs+len(Pack(other, document))
	}
	return 100*ours <= (100-leastGainPercent)*theirs
}
