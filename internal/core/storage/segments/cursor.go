package segments

import "bytes"

// cursor goes forward through a block.
type cursor struct {
	valid   bool
	key     []byte
	payload payload
	rest    []byte
}

// seek moves to a block's first key that is not less than this one.
func (c *cursor) seek(b block, key []byte) {
	c.rest, _ = b.fromRun(key, true)
	for c.next(); c.valid && bytes.Compare(c.key, key) < 0; {
		c.next()
	}
}

func (c *cursor) next() {
	c.valid = len(c.rest) > 0
	if c.valid {
		shared, suffix, p, rest := decodeEntry(c.rest)
		c.key = withSuffix(c.key[:shared], suffix)
		c.payload = p
		c.rest = rest
	}
}

// overlay goes forward through two blocks as one. Where both have a key, the newer hides the older.
type overlay struct {
	older, newer cursor
	// at is the one that has the current key, or nil after the last.
	at *cursor
	// hides says that the older has the current key too.
	hides bool
}

func (o *overlay) seek(older, newer block, key []byte) {
	o.older.seek(older, key)
	o.newer.seek(newer, key)
	o.choose()
}

func (o *overlay) next() {
	o.at.next()
	if o.hides {
		o.older.next()
	}
	o.choose()
}

// copyFollowing is blockWriter.addFollowing, as far as the next key of the other block.
func (o *overlay) copyFollowing(to *blockWriter) {
	if o.hides {
		o.older.next()
		o.hides = false
	}
	other := &o.older
	if o.at == other {
		other = &o.newer
	}
	var bound []byte
	if other.valid {
		bound = other.key
	}
	to.addFollowing(o.at, bound)
}

func (o *overlay) choose() {
	switch {
	case o.older.valid && o.newer.valid:
		order := bytes.Compare(o.older.key, o.newer.key)
		o.at, o.hides = &o.newer, order == 0
		if order < 0 {
			o.at = &o.older
		}
	case o.older.valid:
		o.at, o.hides = &o.older, false
	case o.newer.valid:
		o.at, o.hides = &o.newer, false
	default:
		o.at = nil
	}
}

// skipDeleted moves on to a key that has a value, and reports whether there is one.
func (o *overlay) skipDeleted() bool {
	for o.at != nil && o.at.payload.deleted() {
		o.next()
	}
	return o.at != nil
}
