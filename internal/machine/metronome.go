package machine

import "time"

// Metronome is a Machine on which all that is done Every whole number of beats shares one timer. Most of what a quiet
// process costs is in waking up, and what it sends in one beat also wakes each peer only once.
type Metronome struct {
	Machine
	beat time.Duration
	jobs []periodicJob
}

type periodicJob struct {
	period time.Duration
	ranAt  Instant
	run    func()
}

// NewMetronome must be called on the loop.
func NewMetronome(m Machine, beat time.Duration) *Metronome {
	return &Metronome{Machine: m, beat: beat}
}

func (m *Metronome) add(period time.Duration, f func()) {
	if len(m.jobs) == 0 {
		m.After(m.beat, m.strike)
	}
	m.jobs = append(m.jobs, periodicJob{period: period, ranAt: m.Now(), run: f})
}

// strike runs each job at the beat that is nearest to its time.
func (m *Metronome) strike() {
	now := m.Now()
	m.After(m.beat, m.strike)
	for i := range m.jobs {
		if job := &m.jobs[i]; now.Sub(job.ranAt) >= job.period-m.beat/2 {
			job.ranAt = now
			job.run()
		}
	}
}
