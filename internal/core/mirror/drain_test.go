package mirror

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/admission"
)

const backlog = 3_000_000

// work takes entries at the owed pace, for a time or until few are left, and returns how long that was.
func (d *drain) work(left uint64, most time.Duration) (took time.Duration) {
	const cost = 3
	for ; left > 1000 && took < most; took += time.Second {
		d.advance(time.Second, left)
		taken := min(left, uint64(d.pace(drainWithin)/cost))
		left, d.entries, d.cost = left-taken, d.entries+int(taken), d.cost+admission.Cost(taken*cost)
	}
	return took
}

func about(t *testing.T, what string, got, want time.Duration) {
	t.Helper()
	if (got - want).Abs() > drainWithin/10 {
		t.Errorf("%s took %v, want about %v", what, got, want)
	}
}

func TestABacklogAtItsOwedPaceEndsOnTimeAndNoSooner(t *testing.T) {
	for _, starved := range []time.Duration{0, drainWithin / 2} {
		var d drain
		d.advance(starved, backlog)
		about(t, "a backlog starved for "+starved.String(), starved+d.work(backlog, time.Hour), drainWithin)
	}
}

func TestABreakGivesBackTimeOnlyForWhatItAdded(t *testing.T) {
	var first drain
	took := first.work(backlog, drainWithin*9/10)
	next := drainOf(first.encode())
	about(t, "a backlog that changed leader", took+next.work(first.left+backlog/1000, time.Hour), drainWithin)
	next = drainOf(first.encode())
	about(t, "the backlog of a second long cut", next.work(first.left+2*backlog, time.Hour), drainWithin)
}
