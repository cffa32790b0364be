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
		for i := x.place(hash); yield(&x.slots[i]); {
			i++
			if i == len(x.slots) {
				i = 0
			}
		}
	}
}

func (x *index) place(hash uint32) int       { return int(uint64(hash) * uint64(len(x.slots)) >> 32) }
func (x *index) firstSlot(hash uint32) *slot { return &x.slots[x.place(hash)] }

// likely returns the first ref that has a hash, or zero.
func (x *index) likely(hash uint32) (k ref) {
	for s := range x.probe(hash) {
		k = s.ref
		if k == 0 || s.hash == hash {
			break
		}
	}
	return k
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
