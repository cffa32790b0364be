package segments

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/engine"
)

// A section is the keys that start with the same few bytes: one table of one replica. A large section's
// values end their segment. So a log has segments to itself, which trimming empties whole and nothing ever copies.
const sectionBytes = 4

// restEvery is how many keys a job may handle without asking whether it should rest.
const restEvery = 64

// checkpoint applies changes to a version, page by page.
type checkpoint struct {
	*draft
	from    *version
	dropped []engine.Range // those that do not end before the current page

	changes, survivors, delta blockWriter
	keys                      overlay
	baseBuffer, deltaBuffer   []byte
}

// Save implements engine.Space.
func (s *space) Save(changes engine.Changes) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.save(changes)
}

func (s *space) save(changes engine.Changes) error {
	from, large := s.current.Load(), s.store.tuning.largeBytes
	if from.unreadable != nil {
		return from.unreadable
	}
	c := checkpoint{draft: newDraft(from, changes.Bytes < large, s.store.newJob()), from: from, dropped: changes.Dropped}

	var page, count int
	var section []byte
	for key, value := range changes.Pairs {
		for ; page+1 < len(from.pages) && bytes.Compare(key, from.pages[page+1].low) >= 0; page++ {
			c.revise(page)
		}
		if next := key[:min(len(key), sectionBytes)]; !bytes.Equal(next, section) {
			if section = next; c.values.size >= large {
				c.endSegment(c.values)
			}
		}
		c.changes.add(key, c.store(key, value))
		if count++; count%restEvery == 0 {
			c.rest()
		}
	}
	for ; page < len(from.pages); page++ {
		c.revise(page)
	}
	return s.conclude(c.draft)
}

// revise adds a page to the draft, with the changes that have been gathered for it.
//
// It writes a new delta as long as all the page's deltas together have cost less than its base. Nobody knows how
// much a page will be changed, but by that rule it never costs more than twice what foresight would have.
func (c *checkpoint) revise(index int) {
	p, changes := c.from.pages[index], c.changes.finish()
	drops := c.dropsFrom(c.from.span(index))
	rewrites := drops || c.underfull() || p.base == nil
	if changes == nil && !rewrites {
		c.keep(p)
		return
	}
	delta, err := c.from.peek(p.delta, &c.deltaBuffer)
	c.check(err)
	rewrites = rewrites || int(p.spent)+len(delta)+len(changes) >= int(p.base.at.size)

	// A base whose values are all inline has none to release. So pages of idempotency records are seldom read.
	var base block
	if rewrites || p.locates {
		base, err = c.from.peek(p.base, &c.baseBuffer)
		c.check(err)
	}
	if c.err != nil {
		return
	}
	if drops {
		base, delta = c.drop(base, delta), nil
	}
	if delta = c.amend(base, delta, changes); rewrites {
		c.rewrite(p, base, delta, func(_ []byte, p payload) payload { return p })
	} else {
		c.releaseBlock(p.delta)
		p.delta, p.spent = c.writeBlock(c.deltas, delta, p.base.resident() != nil || p.delta.resident() != nil), p.spent+uint32(len(delta))
		c.keep(p)
	}
	c.rest()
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
		if ranges = notBefore(ranges, at.key); len(ranges) > 0 && ranges[0].Contains(at.key) {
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
		} else if at == &c.keys.newer {
			overwritten, _ := base.find(at.key)
			c.releaseValue(overwritten)
		}
		c.delta.add(at.key, at.payload)
	}
	return c.delta.finish()
}
