package admission

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine"
)

// TurnQueue gives turns, in order, to those who wait for it. Each waits for one turn at a time, so they
// go round, and the line is no longer than there are shards and tenants with work.
type TurnQueue struct {
	control *Control
	line    quota.Queue[func()]
	flying  Cost
	pieces  int // of that
	serving bool

	// yields says that the turn queue keeps to a share while clients write (share.go).
	yields bool
	took   time.Duration
	speed  speed
	// began is when the latest work did, and notBefore is the soonest that more may.
	began, notBefore machine.Instant
	armed            bool
}

// Await calls turn once the turn queue has room, perhaps at once. If turn still has work, it calls Begin.
func (l *TurnQueue) Await(turn func()) { l.awaitAs(quota.Account{}, turn) }

// AwaitAhead is Await for the task that has most left to do, and can have only one piece under way. It waits behind one
// other turn at most, so that it is not left to finish alone.
func (l *TurnQueue) AwaitAhead(turn func()) { l.awaitAs(ahead, turn) }

var ahead = quota.AccountOf("ahead", "")

// awaitAs is Await for a credential. Credentials take turns, however many of each one's tenants wait.
func (l *TurnQueue) awaitAs(credential quota.Account, turn func()) {
	l.line.Push(credential, turn)
	l.serve()
}

// Begin counts work as under way, until End is called with the same cost.
func (l *TurnQueue) Begin(cost Cost) {
	l.flying += cost
	l.pieces++
	l.began = l.control.m.Now()
	if l.yields {
		l.space(cost)
	}
}

// End is called once the work is applied, with how long that took, or once it is given up.
func (l *TurnQueue) End(cost Cost, took time.Duration) {
	l.flying -= cost
	l.pieces--
	if l.yields {
		l.speed.add(cost, took)
		l.took += took
		l.rest()
	}
	l.control.finish(cost)
	l.serve()
}

func (l *TurnQueue) serve() {
	if l.serving {
		return
	}
	l.serving = true
	for !l.line.Empty() && l.hasRoom() && l.due() {
		turn, _ := l.line.Pop(l.line.Next())
		turn()
	}
	l.serving = false
	if !l.line.Empty() {
		l.control.contended = true
	}
}

// due reports whether more may begin now, and otherwise sees that the turn queue is served when it may.
func (l *TurnQueue) due() bool {
	m := l.control.m
	wait := l.notBefore.Sub(m.Now())
	if wait > 0 && !l.armed {
		l.armed = true
		m.After(max(wait, time.Millisecond), func() {
			l.armed = false
			l.serve()
		})
	}
	return wait <= 0
}

func pop[T any](line *[]T) (first T) {
	first, (*line)[0] = (*line)[0], first
	*line = (*line)[1:]
	return first
}
