package quota

import (
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

const (
	// A payer earns a fifth of one core's time, and may be freeTime of work ahead of that.
	secondsToEarnOne = 5
	freeTime         = 4 * time.Millisecond
	// longestOverdraft lets a payer that has stopped flooding be served like the others soon afterwards.
	longestOverdraft = 2 * time.Second
)

// Time keeps count of which payers have lately taken more time than they have earned. Its zero value is
// ready, and it is safe from any goroutine. Of two charges at the same instant one may be lost, which is harmless.
type Time struct {
	paidOff table[atomic.Int64] // the instant by which a payer will have earned what it has taken
}

// Charge counts some work against a payer.
func (t *Time) Charge(p Payer, took time.Duration, now machine.Instant) {
	first, second := t.paidOff.cellsOf(p.tenant)
	for _, cell := range [...]*atomic.Int64{first, second} {
		paidOff := max(machine.Instant(cell.Load()), now).Add(secondsToEarnOne * took)
		cell.Store(int64(min(paidOff, now.Add(longestOverdraft))))
	}
}

// Overdraft returns how long a payer must rest to be within what it has earned. It is zero for most.
func (t *Time) Overdraft(p Payer, now machine.Instant) time.Duration {
	first, second := t.paidOff.cellsOf(p.tenant)
	return max(0, machine.Instant(min(first.Load(), second.Load())).Sub(now)-secondsToEarnOne*freeTime)
}
