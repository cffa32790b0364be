package admission

import (
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// Paces, in cost a second.
const (
	// A backlog is a risk too. So whatever clients feel, the pace is at least slowestPace, and up to
	// mostOwedPace it is what the backlogs' deadlines call for.
	slowestPace  = 2500
	mostOwedPace = 48_000
	// restingPace is where a lane starts from. It is for a whole cell, whose shards have one leader.
	restingPace = 30_000
	// burst is how much unused time a lane may save up.
	burst = 10 * time.Millisecond
)

// Lane gives turns, in order, to those who wait for it. Each waits for one turn at a time, so they
// go round, and the line is no longer than there are shards and tenants with work.
type Lane struct {
	control *Control
	line    []func()
	flying  Cost
	serving bool

	pace  float64         // zero for no limit
	paid  machine.Instant // when all that has begun will have been paid for
	owed  float64         // a pace
	armed bool
	begun Cost // since the last review
}

func (c *Control) pacedLane() *Lane { return &Lane{control: c, pace: restingPace} }

// Await calls turn once the lane has room, perhaps at once. If turn still has work, it calls Begin.
func (l *Lane) Await(turn func()) {
	l.line = append(l.line, turn)
	l.serve()
}

// Begin counts work as under way, until End is called with the same cost.
func (l *Lane) Begin(cost Cost) { l.beginAt(l.pace, cost) }

func (l *Lane) beginAt(pace float64, cost Cost) {
	l.flying += cost
	if pace != 0 {
		l.begun += cost
		l.paid = max(l.paid, l.control.m.Now().Add(-burst)).Add(time.Duration(float64(cost) / pace * float64(time.Second)))
	}
}

// End is called once the work is applied, or given up.
func (l *Lane) End(cost Cost) {
	l.flying -= cost
	l.control.finish(cost)
	l.serve()
}

// Owe says what pace would work off the present backlogs by their deadlines.
func (l *Lane) Owe(pace float64) { l.owed = pace }

func (l *Lane) serve() {
	if l.serving {
		return
	}
	l.serving = true
	for len(l.line) > 0 && l.flying < l.control.window && l.due() {
		pop(&l.line)()
	}
	l.serving = false
	if len(l.line) > 0 {
		l.control.contended = true
	}
}

// due reports whether the pace allows more now, and otherwise sees that the lane is served when it does.
func (l *Lane) due() bool {
	m := l.control.m
	wait := l.paid.Sub(m.Now())
	if wait > 0 && !l.armed {
		l.armed = true
		m.After(max(wait, time.Millisecond), func() {
			l.armed = false
			l.serve()
		})
	}
	return wait <= 0
}

// adjust multiplies the pace. A pace that was not used says nothing of what the node can bear, so it
// is never left far above what was.
func (l *Lane) adjust(factor float64, elapsed time.Duration) {
	if l.begun+l.flying == 0 && len(l.line) == 0 {
		factor = max(factor, 1) // whatever slowed the clients, it was not this lane
	}
	used := float64(l.begun) / elapsed.Seconds()
	l.pace = max(slowestPace, min(l.owed, mostOwedPace), min(l.pace*factor, max(restingPace, 2*used)))
	l.begun = 0
}

func pop[T any](line *[]T) (first T) {
	first, (*line)[0] = (*line)[0], first
	*line = (*line)[1:]
	return first
}
