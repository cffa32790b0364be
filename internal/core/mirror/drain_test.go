package mirror

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/admission"
	"tidewell.dev/homeport/internal/machine"
)

func TestABacklogAtItsOwedPaceEndsOnTimeAndNoSooner(t *testing.T) {
	const cost = 3
	for _, starved := range []time.Duration{0, drainWithin / 2} {
		var d drain
		left, now := uint64(3_000_000), machine.Instant(0).Add(starved)
		for ; left > 1000 && now.Sub(d.began) < time.Hour; now = now.Add(time.Second) {
			taken := min(left, uint64(d.pace(left, drainWithin, now)/cost))
			left, d.entries, d.cost = left-taken, d.entries+int(taken), d.cost+admission.Cost(taken*cost)
		}
		if took := now.Sub(d.began); took < drainWithin*9/10 || took > drainWithin*11/10 {
			t.Errorf("starved for %v, it took %v", starved, took)
		}
	}
}
