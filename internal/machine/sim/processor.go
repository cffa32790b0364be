package sim

import (
	"math"
	"time"
)

// Processor is a machine's one core. It runs events in the order of their arrival, on the loop or off
// it, and is busy after each for as long as that would have taken. So a machine can be overloaded, and
// work that is wasted delays work that is not.
type Processor struct {
	// PerEvent is what any message, timer or piece of work costs.
	PerEvent time.Duration
	// Spent returns what the process's work has cost so far beyond that, such as its reads of a store.
	Spent func() time.Duration

	queue           []func()
	busy, executing bool
	charged         time.Duration
	used            time.Duration
	// load is the share of its time that it was busy, as of loadedAt. It forgets with a time constant of loadTime.
	load     float64
	loadedAt time.Duration
}

const loadTime = 200 * time.Millisecond

func (p *Processor) loadAt(now time.Duration) float64 {
	return p.load * math.Exp(-float64(now-p.loadedAt)/float64(loadTime))
}

func (p *Processor) enqueue(m *Machine, f func()) {
	p.queue = append(p.queue, f)
	p.work(m)
}

func (p *Processor) work(m *Machine) {
	if p.busy || len(p.queue) == 0 || m.dead || m.stopped() {
		return
	}
	f := p.queue[0]
	p.queue[0], p.queue, p.busy = nil, p.queue[1:], true
	p.executing = true
	m.execute(f)
	took := p.PerEvent + p.elapsed()
	p.used += took
	p.load, p.loadedAt = p.loadAt(m.world.Now())+float64(took)/float64(loadTime), m.world.Now()
	m.world.After(took, func() {
		p.busy = false
		p.work(m)
	})
	p.charged, p.executing = p.Spent(), false
}

// elapsed returns how long the present event has taken so far, which the process sees on its clock.
func (p *Processor) elapsed() time.Duration {
	if p == nil || !p.executing {
		return 0
	}
	return max(p.Spent()-p.charged, 0)
}
