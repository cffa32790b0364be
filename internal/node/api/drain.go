package api

import (
	"context"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/clock"
)

// A server stops in three steps. Withdraw has callers move elsewhere while it still serves them, Drain refuses further
// requests, and Shutdown waits for those that were taken. Only a gateway takes the first: its callers are stock
// clients, which do not repeat a write that was refused or dropped.

const (
	// keepAliveGrace is how long a connection of HTTP is given to send one more request. Nothing but an answer can tell its
	// caller to stop using it.
	keepAliveGrace = 5 * time.Second
	// goAwayGrace is the time for calls of gRPC that cross the first GOAWAY.
	goAwayGrace    = time.Second
	withdrawalPoll = 10 * time.Millisecond
)

// Withdraw makes the server unready, and returns once callers have left it or have had their time to.
// Meanwhile it serves every request, and closes each connection of HTTP with its next answer.
func (s *Server) Withdraw(ctx context.Context) {
	s.withdrawn.Store(true)
	awaitAtMost(ctx, keepAliveGrace, func() bool { return !s.connections.HasHTTP() })
	s.goAway()
	awaitAtMost(ctx, goAwayGrace, func() bool { return s.grpcStopped.Err() != nil && !s.connections.HasHTTP() })
}

func awaitAtMost(ctx context.Context, longest time.Duration, done func() bool) {
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	for !done() && clock.Sleep(ctx, withdrawalPoll) {
	}
}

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
