package replica

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// calendarTolerance is how far apart two calendars may be, and still agree.
const calendarTolerance = 30 * time.Second

// CalendarAgreed reports whether another voter has about the same calendar as this node, whose own reads wall at an
// instant. That proves nothing, since both may be wrong. It only keeps one machine's wrong calendar from being acted
// on.
func (g *Group) CalendarAgreed(wall time.Time, now machine.Instant) bool {
	voters := g.membership().GetVoters()
	return len(voters) == 1 || slices.ContainsFunc(voters, func(node string) bool {
		p := g.host.peers[raftID(node)]
		if p == nil {
			return false
		}
		theirs, known := p.Calendar(now)
		return known && theirs.Sub(wall).Abs() <= calendarTolerance
	})
}

// calendarLasts is how long a voter's word for its calendar counts. That may have been wrong, and been put right since.
const calendarLasts = 5 * time.Second

// SurelyPast returns the latest time that the calendars of two voters have reached, or false if no other has lately told
// of its own. One wrong calendar cannot bring that forward, and while three are heard it cannot hold it back. A region of one
// node has only its own.
func (g *Group) SurelyPast() (_ time.Time, known bool) {
	voters, now := g.membership().GetVoters(), g.host.m.Now()
	times := []time.Time{g.host.m.Wall()}
	if len(voters) == 1 {
		return times[0], true
	}
	for _, node := range voters {
		if p := g.host.peers[raftID(node)]; p != nil {
			if told, at := p.ToldCalendar(); at != 0 && now.Sub(at) <= calendarLasts {
				times = append(times, told)
			}
		}
	}
	if len(times) < 2 {
		return time.Time{}, false
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)-2], true
}
