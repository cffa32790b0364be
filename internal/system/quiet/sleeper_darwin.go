package quiet

import "time"

// Sleeper needs nothing of its own on macOS, where Go's timers are not rounded up to a millisecond.
type Sleeper struct{}

// NewSleeper cannot fail.
func NewSleeper() (*Sleeper, error) { return &Sleeper{}, nil }

// Sleep is [time.Sleep].
func (*Sleeper) Sleep(d time.Duration) { time.Sleep(d) }

// Close does nothing.
func (*Sleeper) Close() error { return nil }
