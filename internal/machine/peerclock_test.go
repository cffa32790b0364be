package machine_test

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewell.dev/homeport/internal/machine"
)

func durations(most time.Duration) *rapid.Generator[time.Duration] {
	return rapid.Map(rapid.Int64Range(0, int64(most)), func(n int64) time.Duration { return time.Duration(n) })
}

// drifting draws a clock, as a function of true time, that is at most one percent off.
func drifting(t *rapid.T) func(time.Duration) machine.Instant {
	origin, perMille := machine.Instant(durations(1000*time.Hour).Draw(t, "origin")), rapid.Int64Range(990, 1010).Draw(t, "rate")
	return func(at time.Duration) machine.Instant { return origin.Add(at * time.Duration(perMille) / 1000) }
}

// A remote write's expiry rests on this: the receiver's clock has passed it by the time the sender gives up.
func TestAPeersClockIsNeverOverestimated(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var c machine.PeerClock
		near, now := drifting(t), time.Minute
		for bootID := range uint64(2) {
			remote := drifting(t)
			for range rapid.IntRange(1, 20).Draw(t, "readings") {
				now += durations(time.Second).Draw(t, "gap")
				delay, ahead := durations(10*time.Second).Draw(t, "delay"), durations(time.Second).Draw(t, "ahead")
				c.Observe(bootID+1, remote(now-delay), near(now))
				const rounding = 2 * time.Nanosecond
				short := remote(now + ahead).Sub(c.AtLeast(near(now + ahead)))
				if short < -rounding || short > delay+(delay+ahead)/20+rounding {
					t.Fatalf("%v after a reading that was %v late, the bound is %v short", ahead, delay, short)
				}
			}
		}
	})
}
