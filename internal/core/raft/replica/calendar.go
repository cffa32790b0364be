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
