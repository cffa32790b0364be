package segments

// sieve tells from two bytes of most payloads that they point into none of some segments. A sweep asks that of every key.
type sieve [1 << 10]bool

func (s *sieve) add(segment uint64) { s[segment%uint64(len(s))] = true }

// mayLocate goes by the varint with which a location begins.
func (s *sieve) mayLocate(p payload) bool {
	if len(p) < 2 {
		return false
	}
	segment := int(p[0] & 0x7f)
	if p[0] >= 0x80 {
		segment |= int(p[1]) << 7
	}
	return s[segment%len(s)]
}

// passOver moves a cursor to the last entry before the next that the sieve lets through.
func (c *cursor) passOver(s *sieve) {
	key, rest := c.key, c.rest
	for len(rest) > 0 {
		shared, suffix, p, after := decodeEntry(rest)
		if s.mayLocate(p) {
			break
		}
		key, c.payload, rest = withSuffix(key[:shared], suffix), p, after
	}
	c.key, c.rest = key, rest
}
