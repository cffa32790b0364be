package api

import (
	"hash/maphash"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/node/api/gate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// memoryPoll is how often the first of a quota account's requests that wait for memory looks again. Memory is released
// hundreds of thousands of times a second and is seldom waited for, so releasing it wakes nobody.
const memoryPoll = 4 * time.Millisecond

// memoryLines keeps each quota account's requests in order while they wait. Quota accounts that share a line share only their waiting.
type memoryLines struct {
	seed  maphash.Seed
	lines [256]chan struct{}
}

func newMemoryLines() *memoryLines {
	m := &memoryLines{seed: maphash.MakeSeed()}
	for i := range m.lines {
		m.lines[i] = make(chan struct{}, 1)
	}
	return m
}

// await waits until try succeeds, the caller has gone, or the deadline has passed.
func (s *Server) await(gone <-chan struct{}, account quota.Account, deadline machine.Instant, try func() bool) {
	line := s.memoryLines.lines[maphash.Comparable(s.memoryLines.seed, account)%uint64(len(s.memoryLines.lines))]
	tooLate := time.NewTimer(deadline.Sub(s.now()))
	defer tooLate.Stop()
	select {
	case line <- struct{}{}:
		defer func() { <-line }()
	case <-tooLate.C:
		return
	case <-gone:
		return
	}
	for !try() {
		select {
		case <-time.After(memoryPoll):
		case <-tooLate.C:
			return
		case <-gone:
			return
		}
	}
}

// awaitRoom reserves memory for an answer, and reports whether there was room in time.
func (s *Server) awaitRoom(gone <-chan struct{}, memory *quota.Memory, h quota.Holding) (reserved bool) {
	s.await(gone, h.Account, s.now().Add(timeoutFor(h)), func() bool {
		reserved = memory.Reserve(h)
		return reserved
	})
	return reserved
}

// timeoutFor is how long a request may wait for memory. Those ahead of a large one are large too, and may take as long as it would.
func timeoutFor(h quota.Holding) time.Duration {
	return quota.BurstTimeout + limits.TimeForSize(h.Bytes/loneCopies)
}

// admitLater goes on trying to admit a request that was refused for want of memory, and has been parked. It is called
// outside any turn, and returns outside one.
func (s *Server) admitLater(gone <-chan struct{}, refused pass, admit func() (pass, *pb.Error)) (p pass, refusal *pb.Error) {
	p, refusal = refused, errNoMemory
	began, turn := s.now(), s.gate.NewTurn(gone)
	s.await(gone, refused.held.Account, began.Add(timeoutFor(refused.held)), func() bool {
		if s.memoryOf(&refused).Fits(refused.held) && turn.Begin(gate.Serving, refused.held.Account) {
			p, refusal = admit()
			turn.End()
		}
		return refusal != errNoMemory
	})
	switch waited := s.now().Sub(began); {
	case refusal != nil:
	case p.request.Expired(waited):
		s.memoryOf(&p).Release(p.held)
		refusal = errGone
	case p.request.TimeoutMs != 0:
		p.request.TimeoutMs -= uint32(waited.Milliseconds())
	}
	return p, refusal
}
