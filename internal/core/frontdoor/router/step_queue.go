package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine"
)

// leastPerTurn is how many requests a turn of the loop may always start.
const leastPerTurn = 128

// stepQueue keeps a flood of requests from taking the loop.
//
// The loop runs its events in the order in which they came. A caller that posts 30,000 requests for the routes, at
// 5 µs each, would put 150 ms in front of every step of every write, and of an operator's failover. So a
// turn takes only so many steps of requests, and the rest wait here, where they are timed and whoever has used least goes first.
type stepQueue struct {
	m       machine.Machine
	started int // since the last drain
	waiting quota.Queue[func()]
	// due is set while a drain is to come, and rested is when the loop was left to its other work.
	due    bool
	rested machine.Instant
}

// enter reports whether a request may start at once. If not, it must be given to wait.
func (in *stepQueue) enter() bool {
	in.started++
	return !in.due && in.started <= leastPerTurn
}

func (in *stepQueue) wait(account quota.Account, step func()) *quota.Place[func()] {
	in.drainSoon()
	return in.waiting.Push(account, step)
}

// inTurn takes a further step of a job, in its quota account's turn. One event can set off any number of jobs, as when a
// shard gets a leader or an entry that they all waited for, and their steps are as much a flood as their starts were.
func (d *dispatcher) inTurn(j *job, step func(*job)) {
	switch {
	case j.answered():
	case d.stepQueue.enter():
		step(j)
	default:
		j.step = d.stepQueue.wait(j.account, func() {
			if !j.answered() {
				step(j)
			}
		})
	}
}

func (in *stepQueue) drainSoon() {
	if !in.due {
		in.due, in.rested = true, in.m.Now()
		in.m.Soon(in.drain)
	}
}

// drain may take as long as the loop's other work has since the last, so that a busy loop does not starve it.
func (in *stepQueue) drain() {
	began := in.m.Now()
	until := began.Add(min(began.Sub(in.rested), longestDrain))
	for n := 0; !in.waiting.Empty() && (n < leastPerTurn || began < until); n++ {
		account := in.waiting.Next()
		start, _ := in.waiting.Pop(account)
		start()
		now := in.m.Now()
		in.waiting.Usage.Charge(account, now.Sub(began))
		began = now
	}
	if in.due, in.started = false, 0; !in.waiting.Empty() {
		in.drainSoon()
	}
}

const longestDrain = 5 * time.Millisecond
