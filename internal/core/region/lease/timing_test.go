package lease

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/directory"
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
	const roundTrip, election = 100 * time.Millisecond, time.Second
	largest := &directory.Topology{Members: make([]directory.Member, 500)}
	for l := range everyLength {
		for why, pair := range map[string]struct{ shorter, longer time.Duration }{
			"a suspect region has stopped writing":                    {l.WaitOut(), l.Silence()},
			"a vote requester that was heard all along waits no more": {l.Steady() + l.Gap(), l.Silence()},
			"an answer is not overdue before it can arrive":           {l.beat() + roundTrip, l.overdue()},
			"other peers are tried before contact counts lost":        {l.overdue() + l.beat() + roundTrip, l.Gap()},
			"a region at any length is heard while one is steady":     {Longest.overdue() + Longest.beat() + roundTrip, l.Steady()},
			"a node's share outlasts an election":                     {l.beat() + roundTrip + l.shareEvery(largest) + l.beat()/2 + election, discount(l.lasts())},
			"a survivor that wakes renews before its lease ends":      {listen + 2*l.beat(), l.lasts()},
			"an order's vote arrives before it is given up":           {voteWait, l.lasts()},
		} {
			if pair.shorter >= pair.longer {
				t.Errorf("at %v it is not so that %s: %v is not below %v", l, why, pair.shorter, pair.longer)
			}
		}
	}
}
