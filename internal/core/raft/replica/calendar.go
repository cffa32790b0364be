package replica

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// calendarTolerance is how far apart two calendars may be, and still agree.
const calendarTolerance = 30 * time.Second

// calendarReading is what a peer's calendar said in its last heartbeat, and when that was heard.
type calendarReading struct {
	unixMs int64
	at     machine.Instant
}

// CalendarAgreed reports whether another voter has about the same calendar as this node, whose own reads wall at an
// instant. That proves nothing, since both may be wrong. It only keeps one machine's wrong calendar from being acted
// on.
func (g *Group) CalendarAgreed(wall time.Time, now machine.Instant) bool {
	voters := g.membership().GetVoters()
	return len(voters) == 1 || slices.ContainsFunc(voters, func(node string) bool {
		p := g.host.peers[raftID(node)]
		return p != nil && p.calendar.at != 0 &&
			time.UnixMilli(p.calendar.unixMs).Add(now.Sub(p.calendar.at)).Sub(wall).Abs() <= calendarTolerance
	})
}
