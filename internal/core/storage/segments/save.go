package segments

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/system/cpucache"
	"tidewell.dev/homeport/internal/vfs"
)

// checkpoint applies changes to a version, page by page.
type checkpoint struct {
	*draft
	from    *version
	dropped []engine.Range // those that do not end before the current page
	// wasFlagged is true of the pages that it begins with.
	wasFlagged   bool
	hasReadAhead bool

	changes, survivors, delta blockWriter
	keys                      overlay
	baseBuffer, deltaBuffer   []byte
}

// Save makes changes atomically and durably.
func (s *Space) Save(changes engine.Changes) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.save(changes)
}

func (s *Space) save(changes engine.Changes) error {
	from, large := s.current.Load(), s.store.tuning.largeBytes
	if from.unreadable != nil {
		return from.unreadable
	}
	c := checkpoint{draft: newDraft(from, changes.Bytes < large, s.store.NewJob()), from: from, dropped: changes.Dropped}

	c.wasFlagged = c.flagged

	var page int
	var section engine.Section
	for key, value := range changes.Pairs {
		for ; page+1 < len(from.pages) && bytes.Compare(key, from.pages[page+1].low) >= 0; page++ {
			c.readAheadIfCold(changes)
			c.revise(page)
		}
		if engine.SectionOf(key) != section && c.beginsSegment(key, changes) {
			c.endSegment(c.values)
		}
		section = engine.SectionOf(key)
		c.changes.add(key, c.store(key, value))
		if len(value) > MostInlineBytes && isAmong(changes.Cold, key) {
			c.values.coldBytes += keyLengthAt + len(key) + len(value)
		}
		c.job.Step()
	}
	for ; page < len(from.pages); page++ {
		c.revise(page)
	}
	return s.conclude(c.draft)
}

// bulkyShares times tuning.largeBytes make a checkpoint bulky: one more file is nothing beside its work.
const bulkyShares = 16

// beginsSegment takes the first key of a section. A large section's values end their segment, and a bulky checkpoint's
// cold ones begin theirs. So a log has segments to itself, which trimming empties whole.
func (c *checkpoint) beginsSegment(key []byte, changes engine.Changes) bool {
	large := c.space.store.tuning.largeBytes
	turnsCold := c.values.coldBytes == 0 && isAmong(changes.Cold, key)
	return c.values.size >= large || turnsCold && changes.Bytes >= bulkyShares*large
}

func isAmong(ranges []engine.Range, key []byte) bool {
	return slices.ContainsFunc(ranges, func(r engine.Range) bool { return r.Contains(key) })
}

// readAheadIfCold has the kernel start reading all the blocks that the checkpoint will need and that are not in
// memory. It would otherwise wait for a thousand of them one after another, on a disk that can read dozens at once.
// It is done once at most, and not while reads find all in the kernel's cache.
func (c *checkpoint) readAheadIfCold(changes engine.Changes) {
	v, gatherer := c.from, c.space.store.gatherer
	if c.hasReadAhead || gatherer != nil && !gatherer.Missing() {
		return
	}
	c.hasReadAhead = true
	for i, p := range v.pages {
		c.job.Step()
		if changes.Touches != nil && !changes.Touches(v.span(i)) {
			continue
		}
		v.prefetch(p.delta)
		if p.locates {
			v.prefetch(p.base)
		}
	}
}

// prefetch takes a handle that may be nil. It is only a hint, so a failure is left for the read to meet.
func (v *version) prefetch(h *handle) {
	if h != nil && h.resident() == nil {
		if f, open := v.segments[h.at.segment].file.(vfs.File); open {
			_ = f.Prefetch(int64(h.at.offset), int64(h.at.size))
		}
	}
}

// revise adds a page to the draft, with the changes that have been gathered for it.
//
// It writes a new delta as long as all the page's deltas together have cost less than its base. Nobody knows how
// much a page will be changed, but by that rule it never costs more than twice what foresight would have.
func (c *checkpoint) revise(index int) {
	p, changes := c.from.pages[index], c.changes.finish()
	drops := c.dropsFrom(c.from.span(index))
	rewrites := drops || p.base == nil || (c.underfull() || c.flagged != c.wasFlagged) && c.readable(p)
	if changes == nil && !rewrites {
		c.keep(p)
		return
	}
	delta, err := c.from.peek(p.delta, &c.deltaBuffer)
	c.check(err)
	rewrites = rewrites || int(p.spent)+len(delta)+len(changes) >= int(p.base.at.size)

	// A base whose values are all inline has none to release. So pages of idempotency records are seldom read.
	var base block
	deletes := changes.holds(payload.deleted)
	if rewrites || p.locates || deletes {
		base, err = c.from.peek(p.base, &c.baseBuffer)
		c.check(err)
	}
	if c.err != nil {
		return
	}
	// To search a block for a few keys is to wait for most of its lines, one after another.
	cpucache.WantSlice(delta)
	cpucache.WantSlice(base)
	if drops {
		base, delta = c.drop(base, delta), nil
	}
	// A deletion is shorter than the entry that it hides, so a page that has lost all its keys would never reach the
	// rule above. It would count as live for ever, and every list would have to go through it.
	located := base
	if !p.locates && !drops { // After a drop the base has the delta's values too.
		located = nil
	}
	if delta = c.amend(located, delta, changes); rewrites || deletes && 2*delta.deletions() > (base.runs()-1)*runLength {
		c.rewrite(p, base, delta, nil)
	} else {
		c.releaseBlock(p.delta)
		p.delta, p.spent = c.writeBlock(c.deltas, delta, p.base.resident() != nil || p.delta.resident() != nil), p.spent+uint32(len(delta))
		c.keep(p)
	}
	c.job.Rest()
}

// readable reports whether a page can fill up the one before it, or have its flag changed.
// A damaged page needs neither, and must not fail the checkpoint for it.
func (c *checkpoint) readable(p page) bool {
	_, deltaErr := c.from.peek(p.delta, &c.deltaBuffer)
	_, baseErr := c.from.peek(p.base, &c.baseBuffer)
	return deltaErr == nil && baseErr == nil
}

// dropsFrom reports whether a dropped range reaches into a page. It is asked of the pages in order.
func (c *checkpoint) dropsFrom(span engine.Range) bool {
	c.dropped = notBefore(c.dropped, span.Start)
	return len(c.dropped) > 0 && c.dropped[0].Overlaps(span)
}

// notBefore returns the ranges that end after a key.
func notBefore(ranges []engine.Range, key []byte) []engine.Range {
	for len(ranges) > 0 && bytes.Compare(ranges[0].End, key) <= 0 {
		ranges = ranges[1:]
	}
	return ranges
}

// drop returns what the dropped ranges leave of a page, and releases the other values.
func (c *checkpoint) drop(base, delta block) block {
	ranges := c.dropped
	for c.keys.seek(base, delta, nil); c.keys.skipDeleted(); c.keys.next() {
		at := c.keys.at
		ranges = notBefore(ranges, at.key)
		if len(ranges) > 0 && ranges[0].Contains(at.key) {
			c.releaseValue(at.payload)
		} else {
			c.survivors.add(at.key, at.payload)
		}
	}
	return c.survivors.finish()
}

// amend returns a delta with the changes in it, and releases the values that they overwrite. If the delta
// has a key, then the base's value for that key was released when the delta first got it.
func (c *checkpoint) amend(base, delta, changes block) block {
	for c.keys.seek(delta, changes, nil); c.keys.at != nil; c.keys.next() {
		at := c.keys.at
		if c.keys.hides {
			c.releaseValue(c.keys.older.payload)
		} else if at == &c.keys.newer && base != nil {
			overwritten, _ := base.find(at.key)
			c.releaseValue(overwritten)
		}
		c.delta.add(at.key, at.payload)
		c.job.Step()
		if at == &c.keys.older {
			c.keys.copyFollowing(&c.delta, nil)
		}
	}
	return c.delta.finish()
}
