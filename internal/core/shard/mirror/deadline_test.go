package mirror

import (
	"testing"
	"time"
)

func TestABacklogMakesUpEvenlyForTimeThatItLost(t *testing.T) {
	const backlog, assured, stalled = 900_000, 10_000, 15 * time.Second
	left, fastest, elapsed := float64(backlog), 0.0, stalled
	for ; left > 0; elapsed += heartbeatPeriod {
		pace := max(assured, evenPace(uint64(left), rejoinWithin-elapsed))
		fastest = max(fastest, pace)
		left -= pace * heartbeatPeriod.Seconds()
	}
	even := backlog / (rejoinWithin - stalled).Seconds()
	if elapsed > rejoinWithin+2*leastTimeLeft || fastest > 1.01*even {
		t.Errorf("it took %v, at up to %.0f a second where %.0f would do", elapsed, fastest, even)
	}
}
