package conn

import (
	"context"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/node/api/lean"
	"tidewell.dev/homeport/internal/system/clock"
)

const (
	alivePeriod = 200 * time.Millisecond
	// A process that has not run for frozenAfter first checks, for thawLasts, that each caller is still there.
	frozenAfter = time.Second
	thawLasts   = 2 * time.Second
	// HangUpWait is long enough to read on, from a request to the end of its connection.
	HangUpWait = 100 * time.Millisecond
)

// A gateway starts to read on only after a delay, which must leave most of that wait.
const _ = uint(HangUpWait/2 - lean.WatchDelay)

// Thaw notices that the process was frozen. Requests then wait in its sockets for any length of time,
// and look new. One whose caller gave up long ago would be a queued write.
//
// A call over HTTP ends when its caller gives up, which the kernel shows at once if nothing was sent behind it. A stream stays open, and nothing in it
// tells the old requests from the new. Nor does anything in a connection of gRPC, where the end of a call may lie behind
// thousands of others. So neither outlives a freeze, and nor does a write that a gateway holds.
type Thaw struct {
	alive, thawed atomic.Int64
	period        atomic.Pointer[UnfrozenPeriod]
}

// UnfrozenPeriod is a time for which the process has run without a freeze. Its context is cancelled after the next freeze.
type UnfrozenPeriod struct {
	context.Context
	end context.CancelFunc
}

func newUnfrozenPeriod() *UnfrozenPeriod {
	ctx, end := context.WithCancel(context.Background())
	return &UnfrozenPeriod{ctx, end}
}

// EndedPeriod is for a call that may be from before the last freeze.
var EndedPeriod = func() *UnfrozenPeriod {
	p := newUnfrozenPeriod()
	p.end()
	return p
}()

// Start watches for freezes until the context ends.
func (t *Thaw) Start(ctx context.Context) {
	t.period.Store(newUnfrozenPeriod())
	t.alive.Store(int64(clock.Now()))
	go func() {
		for clock.Sleep(ctx, alivePeriod) {
			now := clock.Now()
			if t.frozen(now) {
				t.Thawed(now)
			}
			t.alive.Store(int64(now))
		}
		t.alive.Store(0)
	}()
}

// Thawed notes that a freeze ended at an instant, and begins a new period.
func (t *Thaw) Thawed(at machine.Instant) {
	t.thawed.Store(int64(at))
	t.period.Swap(newUnfrozenPeriod()).end()
}

// Period returns the current unfrozen period.
func (t *Thaw) Period() *UnfrozenPeriod { return t.period.Load() }

func (t *Thaw) frozen(now machine.Instant) bool {
	alive := machine.Instant(t.alive.Load())
	return alive != 0 && now.Sub(alive) > frozenAfter
}

// Over reports whether an unfrozen period has ended, even if the watch has not yet woken to say so.
func (t *Thaw) Over(s *UnfrozenPeriod) bool { return t.frozen(clock.Now()) || s.Err() != nil }

// Recent reports whether a freeze has only just ended. A call must then wait for HangUpWait to see whether its caller has hung up.
func (t *Thaw) Recent() bool { return t.MayPredate(clock.Now()) }

// MayPredate reports whether what was accepted at an instant may have been waiting through the last freeze.
func (t *Thaw) MayPredate(accepted machine.Instant) bool {
	return t.frozen(clock.Now()) || accepted.Sub(machine.Instant(t.thawed.Load())) < thawLasts
}
