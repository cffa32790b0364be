package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/machine"
)

const heartbeatsRemembered = 128

// lag is the age of the newest heartbeat that counts. A heartbeat carries the end of the twin's log
// and counts once the inbox has reached that end. So lag is true while a backlog drains, and grows
// when the link is dead even if nobody writes.
type lag struct {
	counted machine.Instant
	waiting []heartbeat // by rising end
}

type heartbeat struct {
	end  uint64
	sent machine.Instant
}

func (l *lag) at(now machine.Instant) time.Duration { return max(0, now.Sub(l.counted)) }

func (l *lag) hear(h heartbeat) {
	switch n := len(l.waiting); {
	case n > 0 && h.end < l.waiting[n-1].end: // overtaken by one on the other lane
	case n > 0 && h.end == l.waiting[n-1].end:
		l.waiting[n-1].sent = max(l.waiting[n-1].sent, h.sent)
	case n == heartbeatsRemembered:
		for i := range n / 2 {
			l.waiting[i] = l.waiting[2*i]
		}
		l.waiting = append(l.waiting[:n/2], h)
	default:
		l.waiting = append(l.waiting, h)
	}
}

func (l *lag) reach(inboxEnd uint64) {
	for len(l.waiting) > 0 && l.waiting[0].end <= inboxEnd {
		l.counted = max(l.counted, l.waiting[0].sent)
		l.waiting = l.waiting[1:]
	}
}
