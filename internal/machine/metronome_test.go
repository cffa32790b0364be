package machine_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// oneTimer is a machine that fails a test if it is asked for a second timer.
type oneTimer struct {
	machine.Machine
	t   *testing.T
	now machine.Instant
	due func()
}

func (m *oneTimer) Now() machine.Instant { return m.now }

func (m *oneTimer) After(d time.Duration, f func()) {
	if m.due != nil {
		m.t.Fatal("a second timer is set")
	}
	late := time.Millisecond
	m.due = func() {
		m.now, m.due = m.now.Add(d+late), nil
		f()
	}
}

func TestPeriodicJobsShareAMetronomesTimer(t *testing.T) {
	const beat = 50 * time.Millisecond
	timer := &oneTimer{t: t}
	m := machine.NewMetronome(timer, beat)
	var runs [3]int
	for i, beats := range []time.Duration{1, 2, 10} {
		machine.Every(m, beats*beat, func() { runs[i]++ })
	}
	for range 100 {
		timer.due()
	}
	if runs != [3]int{100, 50, 10} {
		t.Errorf("the jobs ran %v times", runs)
	}
}
