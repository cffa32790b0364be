package clock

import (
	"time"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/machine"
)

// On macOS it is CLOCK_MONOTONIC_RAW that goes on during sleep.
func read(t *unix.Timespec) error { return unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, t) }

// Alarm calls a function at an instant. Go's timers sleep in kqueue here, which is fine enough.
type Alarm struct{ timer *time.Timer }

// NewAlarm returns an alarm that is not set. It calls ring on a goroutine of its own.
func NewAlarm(ring func()) (*Alarm, error) {
	a := &Alarm{timer: time.AfterFunc(time.Hour, ring)}
	a.timer.Stop()
	return a, nil
}

// Set replaces the instant at which the alarm rings. One that has passed makes it ring at once.
func (a *Alarm) Set(at machine.Instant) { a.timer.Reset(at.Sub(Now())) }

// Close ends the alarm, which must not be set again.
func (a *Alarm) Close() { a.timer.Stop() }
