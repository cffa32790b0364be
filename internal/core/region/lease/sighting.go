package lease

import (
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// In a cut the witness still hears both regions. So each tells it its backlog, and learns the other's, for
// an operator who is thinking of a failover. Nothing here bears on a lease.

const (
	// sightingLasts is how lately the witness must have heard a region for it to be called alive.
	sightingLasts = time.Second
	// backlogLasts is how long a count is passed on. A region counts every two seconds during a cut.
	backlogLasts = 5 * time.Second
)

// backlog is the region's latest count of the events that it has yet to send.
type backlog struct {
	events  uint64
	counted machine.Instant
}

func (b backlog) fresh(now machine.Instant) *uint64 {
	if b.counted == 0 || now.Sub(b.counted) >= backlogLasts {
		return nil
	}
	return &b.events
}

// linkCut reports whether the other region is silent and yet no takeover of it is to be expected: either the
// witness has heard it since it fell silent here, or there is no witness to say that it has died.
func (k *keeper) linkCut(now machine.Instant) bool {
	silentSince := max(k.awake, k.remoteHeard)
	switch {
	case now.Sub(silentSince) < sightingLasts || k.isSurvivor():
		return false
	case !k.witnessUp(now):
		return true
	}
	// A region that dies is last heard here and by the witness within a beat of each other.
	sighted := k.witnessHeard.Add(-time.Duration(k.witness.GetQuiet()))
	return sighted.Sub(silentSince) > k.config.Length.overdue() && now.Sub(sighted) < sightingLasts
}

// TellBacklog has the witness told how many events this region has yet to send.
func (s *Service) TellBacklog(events uint64) { s.backlog = backlog{events, s.m.Now()} }

// Sighting reports whether the witness has just heard the other region, and that region's backlog if
// it told one. Only the directory's leader knows.
func (s *Service) Sighting() (alive bool, backlog *uint64) {
	l := s.leadership()
	if l == nil || l.keeper.witness == nil {
		return false, nil
	}
	answer := l.keeper.witness
	if s.m.Now().Sub(l.keeper.witnessHeard)+time.Duration(answer.GetQuiet()) >= sightingLasts {
		return false, nil
	}
	return true, answer.OtherBacklog
}
