package oracle

import "sort"

// stretch is the writes of one epoch.
type stretch struct {
	epoch uint64
	first uint64 // the sequence number of serials[0]
	// serials has the write at each place, or 0 where none was acknowledged.
	serials []uint32
	// hole is the sequence number of the first such place, or 0.
	hole    uint64
	changes map[uint32][]change // by key, in order
}

type change struct {
	place   uint32 // in serials
	version Version
}

func (s *stretch) last() uint64 { return s.first + uint64(len(s.serials)) - 1 }

// complete reports whether every write up to seq is known.
func (s *stretch) complete(seq uint64) bool { return seq <= s.last() && (s.hole == 0 || seq < s.hole) }

func (s *stretch) add(seq uint64, w *Write) {
	if seq > s.last()+1 && s.hole == 0 {
		s.hole = s.last() + 1
	}
	for seq > s.last()+1 {
		s.serials = append(s.serials, 0)
	}
	c := change{place: uint32(len(s.serials)), version: Version(w.Serial)}
	if w.Deletes {
		c.version = Absent
	}
	s.serials = append(s.serials, w.Serial)
	if s.changes == nil {
		s.changes = map[uint32][]change{}
	}
	for _, key := range w.Keys {
		s.changes[key] = append(s.changes[key], c)
	}
}

// split returns a key's changes up to seq, and those after it.
func (s *stretch) split(key uint32, seq uint64) (upTo, after []change) {
	changes := s.changes[key]
	n := len(changes)
	if n > 0 && s.first+uint64(changes[n-1].place) > seq {
		n = sort.Search(n, func(i int) bool { return s.first+uint64(changes[i].place) > seq })
	}
	return changes[:n], changes[n:]
}

// version returns what the last change of a key up to seq left, if there was one.
func (s *stretch) version(key uint32, seq uint64) (Version, bool) {
	upTo, _ := s.split(key, seq)
	if len(upTo) == 0 {
		return Absent, false
	}
	return upTo[len(upTo)-1].version, true
}
