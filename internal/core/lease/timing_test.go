package lease

import (
	"testing"
	"time"
)

// The overlap that a missing margin allows is some tens of milliseconds, which the time that messages
// take usually hides from a simulation.
func TestTheMarginsCoverOnePercentOfDriftEachWay(t *testing.T) {
	onFastClock := func(d time.Duration) time.Duration { return d * 100 / 101 }
	onSlowClock := func(d time.Duration) time.Duration { return d * 100 / 99 }
	if waited, held := onFastClock(waitOut), onSlowClock(length); waited < held {
		t.Errorf("a grantor may wait only %v for a lease that is held for %v", waited, held)
	}
	if left, passed := onFastClock(length), onSlowClock(discount(length)); passed > left {
		t.Errorf("what is left of a lease, %v, may be passed on as %v", left, passed)
	}
}
