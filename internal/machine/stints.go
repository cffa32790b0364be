package machine

import "time"

const (
	// Stint is how long work that nobody waits for runs before it gives way.
	Stint = 200 * time.Microsecond
	// waysInStint keeps a quarter of a thread for a long read, however full the node is.
	waysInStint = 3
)

// Stints paces a long read, off the loop. The zero value is ready.
type Stints struct{ next Instant }

// GiveWayIfDue comes between two pieces of the work.
func (s *Stints) GiveWayIfDue(m Machine) {
	began := m.Now()
	if s.next == 0 {
		s.next = began.Add(Stint)
	}
	if began >= s.next {
		m.GiveWay()
		now := m.Now()
		s.next = now.Add(max(Stint, now.Sub(began)/waysInStint))
	}
}
