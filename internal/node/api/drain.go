package api

import (
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// Drain refuses further requests, and returns how long to wait for those that were taken. That is the usual time,
// unless a large write may need more.
func (s *Server) Drain(usual time.Duration) time.Duration {
	s.drain()
	return max(usual, machine.Instant(s.largeWritesUntil.Load()).Sub(s.now()))
}

// noteWrite is called before the write is admitted, so that Drain misses none.
func (s *Server) noteWrite(bytes int) {
	if limits.TimeForSize(bytes) > 0 {
		s.largeWritesUntil.Store(int64(s.now().Add(limits.LongestWrite())))
	}
}
