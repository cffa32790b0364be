package call

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine"
)

// Callers can cause any amount of questions and answers. So those wait at their sender until the window to the peer has room
// (window.go), and whoever has lately sent least goes first. A flood then queues behind itself and nothing else does.

const (
	// byteTime turns bytes into the unit of a [quota.Usage]. It is what a byte takes at 200 Mbit/s.
	byteTime = 40 * time.Nanosecond
	// probePeriod is how often a full window is tested with an empty packet, since all that fills it may have been lost.
	probePeriod = 100 * time.Millisecond
)

// Until returns when to stop waiting. It is asked again at that instant, and may then name a later one.
type Until func() machine.Instant

// By returns an Until that never changes.
func By(deadline machine.Instant) Until { return func() machine.Instant { return deadline } }

// waiter is a message that waits for its quota account's turn to be sent.
type waiter struct {
	turn    func(room bool)
	timeout timeout
}

// HasRoom reports whether Await would call its function at once.
func (l *Line[Q, A, PQ, PA]) HasRoom(to machine.Peer) bool {
	q := l.queue(to)
	if q.window == nil {
		q.window = &window{bytes: leastWindowBytes, number: l.lastID}
		if l.usage == nil {
			l.usage = &quota.Usage{}
		}
		q.waiting.Usage, q.probe = l.usage, machine.NewThrottle(l.m, probePeriod, func() { l.probe(q) })
	}
	return q.hasRoom() && q.waiting.Empty()
}

func (q *queue) hasRoom() bool { return q.window.flying+q.size < q.window.bytes }

// Await calls turn once, perhaps at once: when a quota account may send one question or answer to a peer, or with no room when
// the wait is over.
func (l *Line[Q, A, PQ, PA]) Await(to machine.Peer, account quota.Account, until Until, turn func(room bool)) {
	if l.HasRoom(to) {
		turn(true)
		return
	}
	q, w := l.queues[to], &waiter{turn: turn}
	place := q.waiting.Push(account, w)
	w.timeout.set(l.m, l.deadlines, until, func() {
		q.waiting.Remove(place)
		turn(false)
	})
	q.probe.Kick()
}

// AskInTurn is Ask in a quota account's turn, for a question that does not depend on when it is sent.
func (l *Line[Q, A, PQ, PA]) AskInTurn(to machine.Peer, account quota.Account, question *Q, deadline machine.Instant, done func(*A)) {
	l.Await(to, account, By(deadline), func(room bool) {
		if room {
			l.Ask(to, question, deadline, done)
		} else {
			done(nil)
		}
	})
}

// Receipt is for a caller that has just used its turn. It returns a function that reports whether all that has been sent to
// the peer so far has arrived or is lost. Each no has the peer asked again, since only a later packet can show a loss.
func (l *Line[Q, A, PQ, PA]) Receipt(to machine.Peer) (settled func() bool) {
	q := l.queue(to)
	number := q.window.number + 1
	settled = func() bool {
		if q.window.settled(number) {
			return true
		}
		q.open().Urgent = true
		q.throttle.Kick()
		return false
	}
	settled()
	return settled
}

func (l *Line[Q, A, PQ, PA]) giveTurns(q *queue) {
	for !q.waiting.Empty() && q.hasRoom() {
		account, before := q.waiting.Next(), q.window.flying+q.size
		w, _ := q.waiting.Pop(account)
		w.timeout.cancel()
		w.turn(true)
		l.usage.Charge(account, time.Duration(q.window.flying+q.size-before)*byteTime)
	}
}

func (l *Line[Q, A, PQ, PA]) probe(q *queue) {
	if !q.waiting.Empty() {
		q.open().Urgent = true
		l.flush(q)
		q.probe.Kick()
	}
}

// dismiss ends the waits of all who wait for room.
func (q *queue) dismiss() {
	var waiters []*waiter
	for !q.waiting.Empty() {
		w, _ := q.waiting.Pop(q.waiting.Peek())
		waiters = append(waiters, w)
	}
	for _, w := range waiters {
		w.timeout.cancel()
		w.turn(false)
	}
}

// timeout is a deadline that follows an Until.
type timeout struct{ due *machine.Deadline }

func (t *timeout) set(m machine.Machine, deadlines *machine.Deadlines, until Until, over func()) {
	t.due = deadlines.At(until(), func() {
		if m.Now() < until() {
			t.set(m, deadlines, until, over)
		} else {
			over()
		}
	})
}

func (t *timeout) cancel() { t.due.Cancel() }
