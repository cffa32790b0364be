// Package machine is all that the core of a node knows of the world: a clock, a network, and one
// thread of control, the loop.
//
// The core (package core and all those beneath it) starts no goroutine, opens no
// socket, reads no clock and draws no random number except through a Machine, and never lets the
// order of a map decide anything. So the same code runs on a real machine and, replayable from a
// seed, on a simulated one.
package machine

import (
	"log/slog"
	"time"
)

// Machine runs callbacks one at a time on the loop. Only the methods that say so may be called
// from elsewhere.
type Machine interface {
	// Self is this process as its peers see it. Safe from any goroutine.
	Self() Sender
	// Now reads a clock that never goes back and runs through suspension. Safe from any goroutine.
	Now() Instant
	// Wall reads the calendar, for people. No answer may depend on it. Safe from any goroutine.
	Wall() time.Time
	// Random returns 64 random bits. On a real machine they are good enough for a secret. On a real machine no outsider can predict them.
	Random() uint64
	// Cores is how many the process may use. No answer may depend on it. Safe from any goroutine.
	Cores() int
	// Spare is how many more of them it could lately have used, from zero up. No answer may depend on it. Safe from any goroutine.
	Spare() float64
	// ProcessorTime is all that the process has used so far. No answer may depend on it.
	ProcessorTime() time.Duration
	// Log returns the process's logger. Safe from any goroutine.
	Log() *slog.Logger
	// ObserveWrite tells the metrics where a write spent its time.
	ObserveWrite(Timeline)
	// ObserveSync tells them how long one sync of the Raft log took, until the loop knew.
	ObserveSync(took time.Duration)

	// Send hands body over and returns at once. A message may be lost, or arrive very late. Those
	// to one peer on one lane arrive at most once and, unless a connection breaks, in order.
	// Sending to oneself works.
	Send(to Peer, topic Topic, body []byte)
	// SendCopy is Send for a body whose memory the caller uses again.
	SendCopy(to Peer, topic Topic, body []byte)
	// Handle names the receiver of a topic's messages. The receiver may keep body.
	Handle(topic Topic, receive func(from Sender, body []byte))

	// After runs f on the loop once d has passed.
	After(d time.Duration, f func())
	// Soon runs f on the loop after the events that have already arrived, though it may overtake those of callers.
	// Work that is put off until then is done once for all of them, which is how batches form without waiting.
	Soon(f func())
	// Post runs f on the loop for a caller, so other events may overtake it. Safe from any goroutine; it never blocks.
	Post(f func())
	// Go runs work, which may block, off the loop, and then done on the loop.
	Go(work, done func())
	// Compute is Go for work that waits for the disk only if what it reads is not in memory.
	Compute(work, done func())
	// GiveWay is for work that nobody waits for, off the loop. It lets all else that the process has to do go first.
	GiveWay()
	// Fail ends the process at once, as after a failed fsync. It does not return. Safe from any goroutine.
	Fail(err error)
}

// Every runs f on the loop again and again, period apart.
func Every(m Machine, period time.Duration, f func()) {
	if metronome, ok := m.(*Metronome); ok && period%metronome.beat == 0 {
		metronome.add(period, f)
		return
	}
	var run func()
	run = func() {
		f()
		m.After(period, run)
	}
	m.After(period, run)
}

// Receive is Handle for a topic whose messages are of one generated type. It drops those that do not decode.
func Receive[T any, PT interface {
	*T
	UnmarshalVT([]byte) error
}](m Machine, topic Topic, receive func(from Sender, message PT)) {
	m.Handle(topic, func(from Sender, body []byte) {
		message := PT(new(T))
		if err := message.UnmarshalVT(body); err != nil {
			m.Log().Warn("dropped a message that does not decode", "from", from.Name, "topic", topic, "error", err)
			return
		}
		receive(from, message)
	})
}

// Instant is a reading of one process's clock. It is always positive, and means nothing to another process.
type Instant int64

// Add returns the instant d later.
func (t Instant) Add(d time.Duration) Instant { return t + Instant(d) }

// Sub returns the time from u to t.
func (t Instant) Sub(u Instant) time.Duration { return time.Duration(t - u) }
