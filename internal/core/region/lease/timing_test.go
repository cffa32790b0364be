package lease

import (
	"testing"
	"time"
)

func everyLength(yield func(Length) bool) {
	for l := Shortest; l <= Longest && yield(l); {
		l += Length(100 * time.Millisecond)
	}
}

// The overlap that a missing margin allows is some tens of milliseconds, which the time that messages
// take usually hides from a simulation.
func TestTheMarginsCoverOnePercentOfDriftEachWay(t *testing.T) {
	onFastClock := func(d time.Duration) time.Duration { return d * 100 / 101 }
	onSlowClock := func(d time.Duration) time.Duration { return d * 100 / 99 }
	for l := range everyLength {
		if waited, held := onFastClock(l.WaitOut()), onSlowClock(l.lasts()); waited < held {
			t.Errorf("a grantor may wait only %v for a lease that is held for %v", waited, held)
		}
		if left, passed := onFastClock(l.lasts()), onSlowClock(discount(l.lasts())); passed > left {
			t.Errorf("what is left of a lease, %v, may be passed on as %v", left, passed)
		}
	}
}

func TestTheWaitsKeepTheirOrderAtEveryLength(t *testing.T) {
	for l := range everyLength {
		if err := l.Check(); err != nil {
			t.Error(err)
		}
	}
}
