package api

import (
	"sync/atomic"
)

// mailbox is all that a batch knows of its stream, and it forgets the stream when that ends.
//
// A get may wait for 30 s, and is charged for 8 KiB. gRPC keeps what a stream had received and not read, which
// can be 10 MiB, for as long as anything points at the stream or its context. Once its connection is closed nobody
// is charged for that. So a caller who left one get waiting on each of many streams could fill any memory.
type mailbox struct {
	exchange atomic.Pointer[exchange]
}

func (m *mailbox) deliver(a answer) {
	if e := m.exchange.Load(); e != nil {
		e.enqueue(a)
	} else {
		a.release()
	}
}

func (m *mailbox) served() {
	if e := m.exchange.Load(); e != nil {
		e.worked()
	}
}

func (m *mailbox) endRound() {
	if e := m.exchange.Load(); e != nil {
		e.endRound()
	}
}
