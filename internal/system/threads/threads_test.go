package threads

import (
	"testing"
	"time"
)

type step struct {
	what    string
	periods int
	cores   float64
	delay   time.Duration
	want    int
}

func follow(t *testing.T, g *governor, steps []step) {
	t.Helper()
	for _, step := range steps {
		got := 0
		for range step.periods {
			got = g.observe(step.cores, step.delay)
		}
		if got != step.want {
			t.Fatalf("after %s: %d threads, want %d", step.what, got, step.want)
		}
	}
}

func TestThreadsFollowTheLoad(t *testing.T) {
	follow(t, newGovernor(6, 6), []step{
		{"a short lull", calmPeriods - 1, 0.1, 0, 6},
		{"a long one", 1, 0.1, 0, 1},
		{"a load that one thread holds", 3 * calmPeriods, 0.7, 0, 1},
		{"a burst", 1, 0.95, 0, 2},
		{"a flood", 2, 6, 0, 6},
		{"a steady load", 3 * calmPeriods, 1.5, 0, 3},
		{"a light one", calmPeriods, 0.5, 0, 1},
		{"a machine that gives it little", 1, 0.2, 2 * late, 2},
	})
}

func TestTwoCoresHaveOneThreadOrThree(t *testing.T) {
	follow(t, newGovernor(2, 2), []step{
		{"a light load", calmPeriods, 0.2, 0, 1},
		{"one that would keep a lone thread busy", calmPeriods, 0.6, 0, 3},
		{"a flood", 2, 2, 0, 3},
		{"a light load again", 2 * calmPeriods, 0.2, 0, 1},
		{"a burst", 1, 0.95, 0, 3},
	})
}

func TestAProcessThatWaitsForCoresIsNotTakenForALightOne(t *testing.T) {
	follow(t, newGovernor(2, 2), []step{
		{"a wait for a core", 1, 0.4, 2 * late, 3},
		{"the rest of that second", calmPeriods - 1, 0.4, 0, 3},
		{"a second with no wait", calmPeriods, 0.4, 0, 1},
	})
}
