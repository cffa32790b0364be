// Package sim is a world of simulated machines: one goroutine, one seed, fake time, a fake network
// and fake disks. The same seed gives the same run.
//
// A World (world.go) has the true time, and runs events in their order (events.go). A Machine (machine.go) is one boot of
// a process, which can be killed or paused, and whose clock may drift. Work takes time only on paper, and a Processor
// (processor.go) lets it delay other work.
//
// Whatever runs here must take its time and its randomness from its Machine, and must not depend on the order of a map.
package sim

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// World holds the machines and the events that are to happen to them.
type World struct {
	// Rand is the source of every choice.
	Rand *rand.Rand
	// Blocked, if set, says whether a message between two peers is lost.
	Blocked func(from, to machine.Peer) bool
	// Route, if set, says which machines a message reaches. It is for machines that share an address: see Vacate.
	Route func(from *Machine, to machine.Peer) []*Machine
	// Delay says how long a message takes. By default the sites are 70 ms of round trip apart.
	Delay func(from, to machine.Peer) time.Duration
	// Sent, if set, sees every message, lost or not.
	Sent func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte)
	// Logs receives what the machines log. By default nothing does.
	Logs slog.Handler
	// Calendar, if set, is the date at which the world began, by every machine that starts from then on. By default
	// their calendars are days apart.
	Calendar time.Time

	now      time.Duration
	events   events
	sequence uint64
	machines map[machine.Peer]*Machine
}

// NewWorld returns an empty world.
func NewWorld(seed uint64) *World {
	w := &World{
		Rand:     rand.New(rand.NewPCG(seed, 0)),
		Logs:     slog.DiscardHandler,
		machines: map[machine.Peer]*Machine{},
	}
	w.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site == to.Site {
			return w.Between(100*time.Microsecond, time.Millisecond)
		}
		return w.Between(35*time.Millisecond, 37*time.Millisecond)
	}
	return w
}

// Vacate lets another machine start at an address while the present one runs on, as when a DNS name is moved.
func (w *World) Vacate(address machine.Peer) { delete(w.machines, address) }

// Now returns the true time since the world began.
func (w *World) Now() time.Duration { return w.now }

// Log returns a logger for what happens outside any machine.
func (w *World) Log() *slog.Logger { return slog.New(stamper{world: w}) }

// Between draws a duration.
func (w *World) Between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Rand.Int64N(int64(most-least)+1))
}

// After runs f once d has passed, outside any machine.
func (w *World) After(d time.Duration, f func()) { w.schedule(d, nil, f) }

func (w *World) schedule(d time.Duration, on *Machine, f func()) {
	w.sequence++
	w.events.push(event{at: w.now + max(d, 0), sequence: w.sequence, on: on, run: f})
}

// Run lets d pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil lets time pass until done, or for limit at most, and reports which.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for !done() {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return false
		}
		e := w.events.pop()
		w.now = e.at
		if e.on != nil {
			e.on.run(e.run)
		} else {
			e.run()
		}
	}
	return true
}
