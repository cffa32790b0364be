package client

import (
	"sync"
	"time"
)

// pausedCalls wait for their next attempts. When a region falls silent, tens of thousands are taken back at once. If
// each had a timer, and so a goroutine, the program's own goroutines would queue behind them all. So those that are due
// in the same millisecond share one.
type pausedCalls struct {
	mu  sync.Mutex
	due map[time.Duration][]*call
}

// dispatchAfter has the call dispatched once the pause is over.
func (k *call) dispatchAfter(pause time.Duration) {
	p, now := &k.cluster.paused, clock()
	at := (now + pause).Truncate(time.Millisecond) + time.Millisecond
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.due == nil {
		p.due = map[time.Duration][]*call{}
	}
	if p.due[at] == nil {
		time.AfterFunc(at-now, func() {
			for _, k := range p.take(at) {
				k.dispatch()
			}
		})
	}
	p.due[at] = append(p.due[at], k)
}

func (p *pausedCalls) take(at time.Duration) []*call {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer delete(p.due, at)
	return p.due[at]
}
