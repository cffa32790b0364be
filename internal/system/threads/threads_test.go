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
	followWithSpare(t, g, 1, steps)
}

func followWithSpare(t *testing.T, g *governor, spare float64, steps []step) {
	t.Helper()
	for _, step := range steps {
		got := 0
		for range step.periods {
			got = g.observe(step.cores, step.delay, spare)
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
		{"a load that one thread holds", 3 * calmPeriods, 0.8, 0, 1},
		{"a moment of more", 1, 0.95, 0, 1},
		{"a burst", 1, 0.95, 0, 2},
		{"a flood", 4, 6, 0, 6},
		{"a steady load", 3 * calmPeriods, 2, 0, 3},
		{"a light one", calmPeriods, 0.5, 0, 1},
		{"a pause of the machine", 1, 0.2, 2 * late, 1},
		{"a machine that gives it little", 1, 0.2, 2 * late, 2},
	})
}

func TestTwoCoresHaveOneThreadOrThree(t *testing.T) {
	follow(t, newGovernor(2, 2), []step{
		{"a load that one thread would hold", calmPeriods, 1.1, 0, 1},
		{"that load on one thread", calmPeriods, 0.8, 0, 1},
		{"a burst", fullPeriods, 0.95, 0, 3},
		{"a heavy load", 2 * calmPeriods, 1.3, 0, 3},
		{"a light one", calmPeriods, 0.2, 0, 1},
	})
}

func TestAFullMachineHasOneThreadOnlyForAVeryLightLoad(t *testing.T) {
	followWithSpare(t, newGovernor(2, 2), 0.3, []step{
		{"a load that a whole core would hold", 2 * calmPeriods, 0.7, 0, 3},
		{"a very light one", calmPeriods, 0.2, 0, 1},
		{"the first again", calmPeriods, 0.6, 0, 3},
	})
}

func TestAProcessThatWaitsForCoresIsNotTakenForALightOne(t *testing.T) {
	follow(t, newGovernor(2, 2), []step{
		{"two waits for a core", 2, 0.4, 2 * late, 3},
		{"the rest of that second", calmPeriods - 2, 0.4, 0, 3},
		{"a second with no wait", calmPeriods, 0.4, 0, 1},
		{"one wait", 1, 0.4, 2 * late, 1},
		{"a moment with none", lateMemory - 1, 0.4, 0, 1},
		{"another", 1, 0.4, 2 * late, 3},
	})
}

func TestALoadThatOneThreadCannotQuiteHoldIsTriedLessAndLessOften(t *testing.T) {
	g := newGovernor(2, 2)
	for calm := calmPeriods; calm <= mostCalmPeriods; calm *= 2 {
		follow(t, g, []step{
			{"nearly the whole wait", calm - 1, 1.1, 0, 3},
			{"its end", 1, 1.1, 0, 1},
			{"a full thread", fullPeriods, 0.95, 0, 3},
		})
	}
}

func TestALargeCollectionIsForeseen(t *testing.T) {
	const mib = 1 << 20
	var c collector
	for i, step := range []struct {
		cycles, live, goal, used uint64
		want                     bool
	}{
		{0, 100, 1100, 900, false},
		{0, 100, 1100, 1030, true},
		{1, 120, 1120, 600, true},
		{1, 120, 1120, 130, true},
		{1, 120, 1120, 140, true},
		{1, 120, 1120, 150, true},
		{1, 120, 1120, 160, false},
		{2, 120, 150, 149, false},
	} {
		if got := c.observe(step.cycles, step.live*mib, step.goal*mib, step.used*mib); got != step.want {
			t.Errorf("step %d: %v, want %v", i, got, step.want)
		}
	}
}
