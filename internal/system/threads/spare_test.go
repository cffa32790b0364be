package threads

import (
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

func TestAProcessAtItsLimitHasNothingToSpare(t *testing.T) {
	defer taken.Store(0)
	var g gauge
	began := time.Now()
	g.observe(began, 0)
	if g.observe(began.Add(time.Second), time.Duration(Limit())*time.Second); Spare() != 0 {
		t.Errorf("it has %v cores to spare", Spare())
	}
}
