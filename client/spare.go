package client

import (
	"sync"
	"unsafe"

	"tidewell.dev/homeport/internal/system/cpucache"
)

// A call is begun on one processor and ends on another, and a sync.Pool searches every processor's share for each item
// that has moved. So a batch's calls go back as one chain, and whoever finds that keeps its rest near.

// spareCalls has the heads of chains. Each call in them is zero, but for its link.
var spareCalls sync.Pool

// newCall returns one that is zero.
func newCall() *call {
	k, spare := spareCalls.Get().(*call)
	if !spare {
		return new(call)
	}
	if next := k.nextSpare; next != nil {
		k.nextSpare = nil
		cpucache.Want(next, int(unsafe.Offsetof(next.small))+cpucache.LineBytes)
		spareCalls.Put(next)
	}
	return k
}

// spentCalls gathers the calls that a batch has ended. The zero value is ready.
type spentCalls struct{ first *call }

// add takes a call that nothing points at any more.
func (s *spentCalls) add(k *call) {
	*k = call{}
	k.nextSpare, s.first = s.first, k
}

func (s *spentCalls) recycle() {
	if s.first != nil {
		spareCalls.Put(s.first)
	}
}
