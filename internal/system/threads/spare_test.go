package threads

import (
	"maps"
	"math"
	"testing"
	"time"
)

func TestOnlyTheIdleTimeOfThePeriodIsSpare(t *testing.T) {
	before := map[int]float64{2: 100, 3: 700}
	if got := idleCores(before, map[int]float64{2: 100.5, 3: 701}, 2*time.Second); got != 0.75 {
		t.Errorf("%v cores were idle, and not 0.75", got)
	}
	for when, got := range map[string]float64{
		"the kernel does not tell": idleCores(nil, nil, time.Second),
		"a core has been added":    idleCores(before, map[int]float64{2: 100, 3: 700, 4: 9000}, time.Second),
	} {
		if !math.IsInf(got, 1) {
			t.Errorf("if %s, the process is held to %v cores", when, got)
		}
	}
}

func TestOnlyTheProcessesOwnCoresAreRead(t *testing.T) {
	const stat = "cpu  9 9 9 900 900 9\ncpu0 1 2 3 400 50 6\ncpu1 1 2 3 700 0 6\ncpu10 1 2 3 100 100 6\nintr 1 2 3 4 5 6\n"
	if got := parseIdle(stat, []int{0, 10}); !maps.Equal(got, map[int]float64{0: 4.5, 10: 2}) {
		t.Errorf("cores 0 and 10 have been idle for %v", got)
	}
	if got := parseIdle(stat, []int{0, 2}); got != nil {
		t.Errorf("a list that lacks one of them gave %v", got)
	}
}

func TestAProcessAtItsLimitHasNothingToSpare(t *testing.T) {
	defer taken.Store(0)
	var g gauge
	began := time.Now()
	g.observe(began, 0)
	if g.observe(began.Add(time.Second), time.Duration(Limit())*time.Second); Spare() != 0 {
		t.Errorf("it has %v cores to spare", Spare())
	}
}
