package mirror

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Forgetting lag probes may make lag read high, but never low; and until any is forgotten it is exact.
func TestLagIsTheAgeOfTheNewestLagProbeThatTheInboxHasReached(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var lagProbes trail
		var heard []lagProbe
		var now machine.Instant
		var end uint64
		inbox := &ownership.Log{}
		for range rapid.IntRange(1, 8).Draw(t, "rounds") {
			growth := rapid.Uint64Max(2).Draw(t, "growth")
			for range rapid.SampledFrom([]int{0, 1, 5, 2 * lagProbesRemembered}).Draw(t, "marks") {
				now, end = now.Add(heartbeatPeriod), end+growth
				heard = append(heard, lagProbe{end: end, at: now})
				lagProbes.add(lagProbe{end: end, at: now}, inbox)
			}
			now, inbox.End = now.Add(time.Second), rapid.Uint64Range(inbox.End, end).Draw(t, "inbox")
			want := pb.UnknownLag
			for _, m := range heard {
				if m.end <= inbox.End {
					want = now.Sub(m.at) * 100 / 99
				}
			}
			exact := len(heard) <= lagProbesRemembered || inbox.End == end
			if got := lagProbes.lag(inbox, now); got < want || exact && got != want || len(lagProbes.ahead) > lagProbesRemembered {
				t.Fatalf("lag is %v, want %v, with %d lag probes ahead", got, want, len(lagProbes.ahead))
			}
		}
	})
}

func TestALagProbeThatWasOvertakenDoesNotMakeLagLess(t *testing.T) {
	var lagProbes trail
	lagProbes.add(lagProbe{end: 9, at: 200}, &ownership.Log{})
	lagProbes.add(lagProbe{end: 5, at: 100}, &ownership.Log{})
	if lag := lagProbes.lag(&ownership.Log{End: 5}, 300); lag < 200 {
		t.Fatalf("lag is %v, though what was written at 200 has not arrived", lag)
	}
}

func TestALagProbeCountsOnlyWhileTheInboxHasItsVeryEntry(t *testing.T) {
	inbox := func(incarnation, end uint64) *ownership.Log {
		return &ownership.Log{End: end, Spans: []*ownership.Span{{First: 1, Incarnation: incarnation}}}
	}
	var lagProbes trail
	lagProbes.add(lagProbeOf(inbox(7, 5), 100), inbox(7, 5))
	for name, other := range map[string]*ownership.Log{"wiped": {}, "shorter": inbox(7, 4), "of another history": inbox(8, 5)} {
		if lag := lagProbes.lag(other, 200); lag != pb.UnknownLag {
			t.Errorf("with an inbox that is %s, lag is %v", name, lag)
		}
	}
}
