package storage

// cursor goes through two sorted lists of keys as one.
type cursor struct {
	keys        arena
	way         direction
	next, other []ref
	// of is the keys' memtable. taken is the key that a merge has last come to, or zero if this cursor lacked that.
	of    *memtable
	taken ref
}

func (c *cursor) settle() {
	if len(c.next) == 0 || len(c.other) > 0 && c.way.before(c.keyOf(c.other), c.key()) {
		c.next, c.other = c.other, c.next
	}
}

// key returns the next key, or nil after the last.
func (c *cursor) key() []byte { return c.keyOf(c.next) }

func (c *cursor) keyOf(list []ref) []byte {
	if len(list) == 0 {
		return nil
	}
	k, _ := c.way.cut(list)
	return c.keys.bytes(k)
}

func (c *cursor) take() (k ref) {
	k, c.next = c.way.cut(c.next)
	c.settle()
	return k
}
