// Package clock gives real processes what package time does not: a clock that runs through
// suspension, which leases need; an alarm finer than a millisecond, which batching needs; and a
// sleep that a context can end.
package clock

import (
	"fmt"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/machine"
)

// Now reads a clock that never goes back, ignores the calendar, and counts the time that the machine was suspended.
//
// It asks the kernel each time, because neither of Go's clocks will do for a lease. The monotonic one stops during a
// suspension, so a node would wake up believing in a lease that had run out. The wall clock can be set back.
func Now() machine.Instant {
	var t unix.Timespec
	if err := read(&t); err != nil {
		panic(fmt.Sprintf("clock: %v", err))
	}
	return machine.Instant(t.Nano())
}
