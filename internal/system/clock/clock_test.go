package clock

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// fakeMachine has the three clocks of a kernel. Each reading takes a little time.
type fakeMachine struct {
	running, suspended, calendarSet time.Duration
	systemCalls                     int
}

func (m *fakeMachine) cheap() (running, calendar time.Duration) {
	m.running += 50
	return m.running, m.running + m.suspended + m.calendarSet
}

func (m *fakeMachine) exact() machine.Instant {
	m.systemCalls++
	m.running += 500
	return m.sinceBoot()
}

func (m *fakeMachine) sinceBoot() machine.Instant {
	return machine.Instant(time.Hour + m.running + m.suspended)
}

func TestTheClockCountsSuspensionsAndIgnoresTheCalendar(t *testing.T) {
	m := &fakeMachine{}
	c := &bootClock{cheap: m.cheap, exact: m.exact}
	for _, step := range []struct {
		name                            string
		running, suspended, calendarSet time.Duration
		systemCalls                     int
	}{
		{name: "the first reading", systemCalls: 1},
		{name: "a moment later", running: trustedFor / 2},
		{name: "a suspension", suspended: time.Minute, systemCalls: 1},
		{name: "a very short one", suspended: time.Millisecond, systemCalls: 1},
		{name: "the calendar set back", calendarSet: -time.Hour, systemCalls: 1},
		{name: "the calendar set forward", calendarSet: time.Hour, systemCalls: 1},
		{name: "a suspension that the calendar is then made to hide", running: trustedFor, suspended: time.Minute, calendarSet: -time.Minute, systemCalls: 1},
	} {
		m.running, m.suspended, m.calendarSet, m.systemCalls = m.running+step.running, m.suspended+step.suspended, m.calendarSet+step.calendarSet, 0
		if ahead := c.now().Sub(m.sinceBoot()); ahead < 0 || ahead > tolerance || m.systemCalls != step.systemCalls {
			t.Errorf("after %s the clock is %v ahead, and made %d system calls", step.name, ahead, m.systemCalls)
		}
	}
}

func TestTheRealClockNeverGoesBackOrLagsTheKernel(t *testing.T) {
	for last, end := Now(), Now().Add(50*trustedFor); last < end; {
		kernel, now := readKernel(), Now()
		if now < last || now < kernel {
			t.Fatalf("the clock read %d after %d, and after the kernel's %d", now, last, kernel)
		}
		last = now
	}
}
