package mirror

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewell.dev/homeport/internal/machine"
)

// Forgetting heartbeats may make lag read high, but never low; and until any is forgotten it is exact.
func TestLagIsTheAgeOfTheNewestHeartbeatThatTheInboxHasReached(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var l lag
		var heard []heartbeat
		var now machine.Instant
		var end, inbox uint64
		for range rapid.IntRange(1, 8).Draw(t, "rounds") {
			growth := rapid.Uint64Max(2).Draw(t, "growth")
			for range rapid.SampledFrom([]int{0, 1, 5, 2 * heartbeatsRemembered}).Draw(t, "heartbeats") {
				now, end = now.Add(pulsePeriod), end+growth
				heard = append(heard, heartbeat{end, now})
				l.hear(heartbeat{end, now})
			}
			now, inbox = now.Add(time.Second), rapid.Uint64Range(inbox, end).Draw(t, "inbox")
			l.reach(inbox)
			want := now.Sub(0)
			for _, h := range heard {
				if h.end <= inbox {
					want = now.Sub(h.sent)
				}
			}
			exact := len(heard) <= heartbeatsRemembered || inbox == end
			if got := l.at(now); got < want || exact && got != want || len(l.waiting) > heartbeatsRemembered {
				t.Fatalf("lag is %v, want %v, with %d heartbeats waiting", got, want, len(l.waiting))
			}
		}
	})
}

func TestAHeartbeatThatWasOvertakenDoesNotMakeLagLess(t *testing.T) {
	var l lag
	l.hear(heartbeat{end: 9, sent: 200})
	l.hear(heartbeat{end: 5, sent: 100})
	if l.reach(5); l.at(300) < 200 {
		t.Fatalf("lag is %v, though what was written at 200 has not arrived", l.at(300))
	}
}
