package storage

import "iter"

// index finds refs by their hashes. Go's map costs four misses of the processor's cache in a row, and
// this costs one. A hash's slots are those from its place to the next empty one.
type index struct {
	slots []slot
	used  int
}

type slot struct {
	hash uint32
	ref  ref
}

// newIndex has room for about so many before it must grow.
func newIndex(room int) index { return index{slots: make([]slot, 2*room+16)} }

// probe yields the slots from a hash's place on, without end. Places rise with hashes, so growing
// goes through both tables in order.
func (x *index) probe(hash uint32) iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		for i := int(uint64(hash) * uint64(len(x.slots)) >> 32); yield(&x.slots[i]); {
			i++
			if i == len(x.slots) {
				i = 0
			}
		}
	}
}

func (x *index) add(added slot) {
	if x.used >= len(x.slots)/4*3 {
		x.grow()
	}
	for s := range x.probe(added.hash) {
		if s.ref == 0 {
			*s = added
			x.used++
			return
		}
	}
}

func (x *index) grow() {
	old := x.slots
	*x = newIndex(len(old))
	for _, s := range old {
		if s.ref != 0 {
			x.add(s)
		}
	}
}
