// Package clock gives real processes what package time does not: a clock that runs through
// suspension, which leases need; an alarm finer than a millisecond, which batching needs; and a
// sleep that a context can end.
package clock

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/machine"
)

// Now reads a clock that never goes back, ignores the calendar, and counts the time that the
// machine was suspended.
func Now() machine.Instant { return system.now() }

var (
	started = time.Now()
	system  = bootClock{cheap: readGo, exact: readKernel}
)

func readGo() (running, calendar time.Duration) {
	now := time.Now()
	return now.Sub(started), time.Duration(now.UnixNano())
}

func readKernel() machine.Instant {
	var t unix.Timespec
	if err := read(&t); err != nil {
		panic(fmt.Sprintf("clock: %v", err))
	}
	return machine.Instant(t.Nano())
}

const (
	// trustedFor is how much running time may pass before the kernel is asked again in any case.
	trustedFor = time.Millisecond
	// tolerance is far less than any suspension lasts, and more than two readings of a clock usually lie apart.
	tolerance = 20 * time.Microsecond
)

// bootClock gives the time since boot without a system call, which a leader would make a dozen times for each write.
//
// Go reads two clocks without one. Its running time stops during a suspension, and its calendar does not. The time
// since boot is the running time plus an offset that only a suspension changes, and a suspension also moves the
// calendar ahead of the running time. So the offset is known for as long as those two stay the same distance apart.
// A suspension could hide only if the calendar were set back by its exact length, within trustedFor of running time.
type bootClock struct {
	cheap func() (running, calendar time.Duration)
	exact func() machine.Instant

	mu    sync.Mutex // is held while the kernel is asked
	known atomic.Pointer[calibration]
}

type calibration struct {
	// offset errs on the high side, so that the clock has always reached the instant of an alarm that has rung.
	offset   machine.Instant
	distance time.Duration // from the running time to the calendar
	until    time.Duration // of running time
}

func (c *bootClock) now() machine.Instant {
	running, calendar := c.cheap()
	if k := c.known.Load(); k != nil && running < k.until && (calendar-running-k.distance).Abs() < tolerance {
		return k.offset.Add(running)
	}
	return c.calibrate()
}

// calibrate asks the kernel between two readings of Go's clocks, again and again until little came between them.
func (c *bootClock) calibrate() machine.Instant {
	c.mu.Lock()
	defer c.mu.Unlock()
	for allowed := tolerance; ; allowed += allowed / 8 {
		before, calendar := c.cheap()
		exact := c.exact()
		after, _ := c.cheap()
		if after-before > allowed {
			continue
		}
		next := &calibration{offset: exact.Add(-before), distance: calendar - before, until: after + trustedFor}
		if was := c.known.Load(); was != nil && was.offset >= exact.Add(-after) {
			next.offset = was.offset // It may still be right, and a lower one would take the clock back.
		}
		c.known.Store(next)
		return next.offset.Add(after)
	}
}
