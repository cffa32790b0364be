package segments

import (
	"slices"
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// version is a space between two changes.
type version struct {
	space *Space
	// pages are in order. There is at least one, and the first has no lower bound.
	pages     []page
	signposts []signpost // one for each page
	segments  map[uint64]segment
	// size and live are the sums over the segments.
	size, live int64
	// mirroredLive is the part of live that is on the disk twice.
	mirroredLive int64
	// unreadable is set if neither manifest could be read. Nothing is then known of what the space holds.
	unreadable error
	// readers keep the version's files open.
	readers atomic.Int64
}

// page has the keys from its low bound up to the next page's.
type page struct {
	low []byte
	// base is nil only in an empty space, and deletes nothing. delta may be nil.
	base, delta *handle
	// spent is how many bytes of deltas have been written since the base was.
	spent uint32
	// locates says that some of the base's values are not inline.
	locates bool
}

func emptyVersion(s *Space) *version {
	return &version{space: s, pages: []page{{}}, segments: map[uint64]segment{}}
}

func (v *version) empty() bool { return v.pages[0].base == nil && v.unreadable == nil }

func (v *version) has(segment uint64) bool { return v.segments[segment].file != nil }

// complete readies a version for readers. It puts the pages' bounds side by side, since every read searches them.
func (v *version) complete() {
	size := 0
	for _, p := range v.pages {
		size += len(p.low)
	}
	bounds := make([]byte, 0, size)
	for i, p := range v.pages {
		bounds = append(bounds, p.low...)
		v.pages[i].low = bounds[len(bounds)-len(p.low):]
	}
	v.signposts = make([]signpost, len(v.pages))
	v.placeSignposts(1, len(v.pages))
	for _, s := range v.segments {
		v.size, v.live = v.size+s.size, v.live+s.live
		if s.mirrored {
			v.mirroredLive += s.live
		}
	}
}

// span returns the keys that belong to a page.
func (v *version) span(page int) engine.Range {
	if page+1 < len(v.pages) {
		return engine.Range{Start: v.pages[page].low, End: v.pages[page+1].low}
	}
	return engine.Range{Start: v.pages[page].low, End: v.space.id.Span().End}
}

// fetch returns a block for a reader, and keeps it in the cache. The handle may be nil.
func (v *version) fetch(h *handle, prompt *Prompt) (block, error) {
	if h == nil {
		return nil, nil
	}
	if b := h.resident(); b != nil {
		h.touch()
		return b, nil
	}
	b, err := prompt.read(v, nil, h.at, nil)
	if err == nil {
		v.space.store.cache.admit(h, b)
	}
	return b, err
}

// peek returns a block for one who is passing through, and leaves the cache as it is. It may use and
// replace the buffer. The handle may be nil.
func (v *version) peek(h *handle, buffer *[]byte) (b block, err error) {
	b = h.resident()
	if b != nil || h == nil {
		return b, nil
	}
	*buffer, err = v.read(nil, h.at, *buffer)
	return *buffer, err
}

// find returns what the index has for a key, which is nothing if the key is missing.
func (v *version) find(key []byte) (payload, error) {
	return v.findIn(&v.pages[v.pageOf(key)], key, nil)
}

// findIn takes the key's page, as does getIn.
func (v *version) findIn(p *page, key []byte, prompt *Prompt) (payload, error) {
	for _, h := range [...]*handle{p.delta, p.base} {
		b, err := v.fetch(h, prompt)
		if err != nil {
			return nil, err
		}
		payload, found := v.space.store.search(h, b, key)
		if found {
			return payload, nil
		}
	}
	return nil, v.unreadable
}

// Get implements Reader.
func (v *version) Get(key, to []byte) ([]byte, error) {
	return v.getIn(&v.pages[v.pageOf(key)], key, to, nil)
}

func (v *version) getIn(in *page, key, to []byte, prompt *Prompt) ([]byte, error) {
	p, err := v.findIn(in, key, prompt)
	switch {
	case p.deleted():
		return nil, err
	case p.inline():
		return engine.Append(to, p.value()), nil
	}
	at := p.location()
	to = slices.Grow(to, int(at.size))
	value, err := prompt.read(v, key, at, to[len(to):])
	if err != nil {
		return nil, err
	}
	return append(to, value...), nil // It is nearly always there already.
}

// Close ends a view. The files are closed later, off the loop, since closing a deleted one frees its blocks.
func (v *version) Close() { v.readers.Add(-1) }
