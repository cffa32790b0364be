package oracle

import (
	"iter"
	"slices"
)

// version returns what a key holds in a prefix. If that is not known, it returns unseen if the key
// holds whatever it did at the start.
func (o *Order) version(at Position, key uint32) (v Version, known bool) {
	if at.Seq < o.start.At.Seq {
		return Absent, false
	}
	reached := at.Seq
	for s, last := range o.prefix(at) {
		if !s.complete(last) {
			return Absent, false
		}
		if v, ok := s.version(key, last); ok {
			return v, true
		}
		reached = s.first - 1
	}
	if reached > o.start.At.Seq {
		return Absent, false
	}
	v = o.start.version(key)
	return v, v != unseen
}

// prefix yields the stretches that make up a prefix, newest first, each with the last sequence
// number that the prefix takes from it.
func (o *Order) prefix(at Position) iter.Seq2[*stretch, uint64] {
	return func(yield func(*stretch, uint64) bool) {
		last := at.Seq
		for _, s := range slices.Backward(o.stretches) {
			if s.epoch > at.Epoch || s.first > last {
				continue
			}
			if !yield(s, last) {
				return
			}
			last = s.first - 1
		}
	}
}

func (o *Order) stretch(epoch uint64) *stretch {
	for _, s := range slices.Backward(o.stretches) {
		if s.epoch == epoch {
			return s
		}
	}
	return nil
}
