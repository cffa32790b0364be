// Package clock gives real processes two things that package time does not: a clock that runs
// through suspension, which leases need, and an alarm finer than a millisecond, which batching needs.
package clock

import (
	"fmt"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/machine"
)

// Now reads a clock that never goes back, ignores the calendar, and counts the time that the
// machine was suspended.
func Now() machine.Instant {
	var t unix.Timespec
	if err := read(&t); err != nil {
		panic(fmt.Sprintf("clock: %v", err))
	}
	return machine.Instant(t.Nano())
}
