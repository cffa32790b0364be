package threads

import (
	"maps"
	"math"
	"testing"
	"time"
)

func TestOnlyTheTimeOfThePeriodCounts(t *testing.T) {
	before := map[int]coreTime{2: {100, 10}, 3: {700, 20}}
	idle, stolen := coresSince(before, map[int]coreTime{2: {100.5, 11}, 3: {701, 20}}, 2*time.Second)
	if idle != 0.75 || stolen != 0.25 {
		t.Errorf("%v cores were idle, and %v of the time was stolen", idle, stolen)
	}
	for when, after := range map[string]map[int]coreTime{
		"the kernel does not tell": nil,
		"a core has been added":    {2: {100, 10}, 3: {700, 20}, 4: {9000, 900}},
	} {
		if idle, stolen := coresSince(before, after, time.Second); !math.IsInf(idle, 1) || stolen != 0 {
			t.Errorf("if %s, the process is held to %v cores, and %v is stolen", when, idle, stolen)
		}
	}
	if idle, _ := coresSince(nil, nil, time.Second); !math.IsInf(idle, 1) {
		t.Errorf("with no reading at all, the process is held to %v cores", idle)
	}
}

func TestOnlyTheProcessesOwnCoresAreRead(t *testing.T) {
	const stat = "cpu  9 9 9 900 900 9 9 900 0\ncpu0 1 2 3 400 50 6 7 300 0\ncpu1 1 2 3 700 0 6 7 8 0\n" +
		"cpu10 1 2 3 100 100 6 7 0 0\nintr 1 2 3 4 5 6 7 8 9\n"
	if got := parseCoreTimes(stat, []int{0, 10}); !maps.Equal(got, map[int]coreTime{0: {4.5, 3}, 10: {2, 0}}) {
		t.Errorf("cores 0 and 10 have spent %v", got)
	}
	if got := parseCoreTimes(stat, []int{0, 2}); got != nil {
		t.Errorf("a list that lacks one of them gave %v", got)
	}
}

func TestAProcessAtItsLimitHasNothingToSpare(t *testing.T) {
	defer taken.Store(0)
	g := gauge{quota: func() float64 { return math.Inf(1) }}
	began := time.Now()
	g.observe(began, 0)
	if g.observe(began.Add(time.Second), time.Duration(Limit())*time.Second); Spare() != 0 {
		t.Errorf("it has %v cores to spare", Spare())
	}
}

func TestAProcessAtItsQuotaHasNothingToSpare(t *testing.T) {
	defer taken.Store(0)
	g := gauge{quota: func() float64 { return 0.5 }}
	began := time.Now()
	g.observe(began, 0)
	g.cores = nil // The machine's idle time is then no bound.
	if g.observe(began.Add(time.Second), time.Second/2); Spare() != 0 {
		t.Errorf("it has %v cores to spare", Spare())
	}
}
