package threads

import (
	"testing"
	"time"
)

func TestThreadsFollowTheLoad(t *testing.T) {
	g := governor{most: 6, threads: 6}
	for _, step := range []struct {
		what    string
		periods int
		cores   float64
		delay   time.Duration
		want    int
	}{
		{"a short lull", calmPeriods - 1, 0.1, 0, 6},
		{"a long one", 1, 0.1, 0, 1},
		{"a load that one thread holds", 3 * calmPeriods, 0.7, 0, 1},
		{"a burst", 1, 0.95, 0, 2},
		{"a flood", 2, 6, 0, 6},
		{"a steady load", 3 * calmPeriods, 1.5, 0, 3},
		{"a light one", calmPeriods, 0.5, 0, 1},
		{"a machine that gives it little", 1, 0.2, 2 * late, 2},
	} {
		got := 0
		for range step.periods {
			got = g.observe(step.cores, step.delay)
		}
		if got != step.want {
			t.Fatalf("after %s: %d threads, want %d", step.what, got, step.want)
		}
	}
}
