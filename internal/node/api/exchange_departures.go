package api

import (
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// When answers leave a stream. Those that a batch has at once, such as local reads, leave together as soon as it is
// done. Those to the writes of one round of Raft leave together when the last has been given. The rest, such as reads
// that waited for a token, ride with the next such packet, or leave when sendGap has passed since the last.
//
// A node that asks for a gap of sparingGap or more has no packets to spare, and sends a busy client one for each that
// it gets. Two in a row would cost a third, since the client's kernel then acknowledges them by itself. The client
// keeps the same rule (client/timetable.go). See journal/decisions/one-packet-for-one.md.
const (
	sendGap    = time.Millisecond
	sparingGap = 1500 * time.Microsecond
	// No answer is held for longer than longestHold, and ampleAnswers are worth a packet.
	longestHold  = 15 * time.Millisecond
	ampleAnswers = 16
)

// departures decides when a stream's answers leave. The stream's lock guards it.
type departures struct {
	// These are what the node last asked of its clients.
	readGap, writeGap time.Duration

	queuedAt, lastSent machine.Instant
	// complete says that the queue has all the answers of some batch or round.
	complete bool
	// asked says that a batch has come since the last packet left. overlapping says that the last batch came while
	// others were unanswered, so that the client is likely to send more without waiting.
	asked, overlapping bool

	alarm   *time.Timer
	alarmAt machine.Instant // zero unless it is set
}

// hurry notes that a batch or a round has given all the answers that it had together. The lock is held.
func (e *exchange) hurry() {
	e.complete = e.queued > 0
	e.plan()
}

// plan has the queue leave when it is due. The lock is held.
func (e *exchange) plan() {
	if e.queued == 0 || e.attended || e.roundEnding && !e.complete {
		return
	}
	switch due, now := e.due(), e.server.now(); {
	case due <= now:
		signal(e.wake)
	case e.alarmAt == 0 || due < e.alarmAt:
		e.alarmAt = due
		e.alarm.Reset(due.Sub(now))
	}
}

// due returns when the queue, which is not empty, should leave. The lock is held.
func (e *exchange) due() machine.Instant {
	switch {
	case len(e.small) > 1 || len(e.bulky) > 0:
		return 0
	case e.complete || e.unanswered() == 0:
		return e.heldUntil()
	case e.working > 0:
		return max(e.heldUntil(), e.queuedAt.Add(sendGap))
	}
	return max(e.heldUntil(), e.lastSent.Add(sendGap))
}

// unanswered counts the open requests whose answers have yet to be made.
func (e *exchange) unanswered() int { return e.open - e.queued - e.leaving }

// heldUntil returns how long the one parcel in the queue waits for a better packet, or zero.
func (e *exchange) heldUntil() machine.Instant {
	gap, awaitsRound := e.readGap, e.openChanges > e.leavingChanges
	if awaitsRound {
		gap = e.writeGap
	}
	if gap < sparingGap || !e.overlapping || e.closing || e.queued >= ampleAnswers {
		return 0
	}
	hasChanges := e.small[0].changes > 0
	switch {
	case hasChanges && !e.asked && e.unanswered() > 0:
		return e.lastSent.Add(min(gap, longestHold))
	case !hasChanges && (!e.asked || awaitsRound):
		return e.queuedAt.Add(min(2*gap, longestHold))
	}
	return 0
}

// depart notes that the head of the queue is being sent. The lock is held.
func (e *exchange) depart() {
	e.complete, e.asked, e.lastSent = false, false, e.server.now()
	if e.alarmAt != 0 {
		e.alarmAt = 0
		e.alarm.Stop()
	}
	select {
	case <-e.wake:
	default:
	}
}

// send sends the answers that the goroutine which receives does not, until the stream ends.
func (e *exchange) send() {
	for {
		select {
		case <-e.wake:
		case <-e.alarm.C:
		case <-e.ctx.Done():
			return
		}
		e.sending.Lock()
		e.sendAndUnlock()
	}
}
