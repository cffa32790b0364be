package api

import (
	"context"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/clock"
)

const (
	alivePeriod = 200 * time.Millisecond
	// A process that has not run for frozenAfter doubts its callers for thawLasts.
	frozenAfter = time.Second
	thawLasts   = 2 * time.Second
	// hangUpWait is long enough to read on, from a request to the end of its connection.
	hangUpWait = 100 * time.Millisecond
)

// thaw notices that the process was frozen. Requests then wait in its sockets for any length of time,
// and look new. One whose caller gave up long ago would be a queued write.
type thaw struct{ alive, thawed atomic.Int64 }

func (t *thaw) watch(ctx context.Context) {
	for ctx.Err() == nil {
		now := clock.Now()
		if t.frozen(now) {
			t.thawed.Store(int64(now))
		}
		t.alive.Store(int64(now))
		clock.Sleep(ctx, alivePeriod)
	}
}

func (t *thaw) frozen(now machine.Instant) bool {
	alive := machine.Instant(t.alive.Load())
	return alive != 0 && now.Sub(alive) > frozenAfter
}

// abandoned reports whether a call's caller has hung up. Just after a freeze it gives that time to show.
func (t *thaw) abandoned(call context.Context) bool {
	if now := clock.Now(); t.frozen(now) || now.Sub(machine.Instant(t.thawed.Load())) < thawLasts {
		clock.Sleep(call, hangUpWait)
	}
	return call.Err() != nil
}
