package client

import "iter"

// sentCalls has the attempts that a node is yet to answer, by their ids. An id is the number of a slot, beneath a count
// of that slot's uses, so a late answer never finds a later call. The slot that was freed last is used first, and so a
// busy client goes round a few lines of the processor's cache, where a map's would all be cold. The zero value is ready.
type sentCalls struct {
	slots []sentSlot
	free  []uint32
}

type sentSlot struct {
	id   uint64
	call *call // nil if the slot is free
}

// add returns an id that no other attempt has had, and never zero. There must be fewer than mostCalls.
func (s *sentCalls) add(k *call) (id uint64) {
	if len(s.free) == 0 {
		s.free = append(s.free, uint32(len(s.slots)))
		s.slots = append(s.slots, sentSlot{id: uint64(len(s.slots))})
	}
	slot := &s.slots[s.free[len(s.free)-1]]
	s.free = s.free[:len(s.free)-1]
	slot.id += mostCalls
	slot.call = k
	return slot.id
}

// take removes a call, or returns nil.
func (s *sentCalls) take(id uint64) *call {
	number := id % mostCalls
	if number >= uint64(len(s.slots)) || s.slots[number].id != id || s.slots[number].call == nil {
		return nil
	}
	k := s.slots[number].call
	s.slots[number].call, s.free = nil, append(s.free, uint32(number))
	return k
}

// all may take the call that it is at.
func (s *sentCalls) all() iter.Seq2[uint64, *call] {
	return func(yield func(uint64, *call) bool) {
		left := len(s.slots) - len(s.free)
		for i := 0; left > 0; i++ {
			if slot := s.slots[i]; slot.call != nil {
				if !yield(slot.id, slot.call) {
					return
				}
				left--
			}
		}
	}
}
