package mirror

import "tidewell.dev/homeport/internal/machine"

// roundTripLasts is how long a round trip counts as proof of the link. It covers two lost heartbeats.
const roundTripLasts = 3 * heartbeatPeriod

// roundTrip is the latest in which the peer shard's leader answered something that this node sent.
type roundTrip struct{ began, ended machine.Instant }

func (s *stream) hearEcho(echo machine.Instant) {
	if echo > s.roundTrip.began && s.flowing() {
		s.roundTrip = roundTrip{began: echo, ended: s.m.Now()}
	}
}

// ProvedSince reports whether a shard's link has just completed a round trip that began after an instant.
//
// Linked is not enough for a step that cannot be taken back. It stays true for a second after a cut, and
// a tenant that is handed over in that second has no writer until the link heals.
func (mr *Mirror) ProvedSince(id uint32, since machine.Instant) bool {
	s := mr.stream(id)
	if s == nil {
		return false
	}
	mr.beEager()
	s.followChorus()
	return s.flowing() && s.roundTrip.began > since && mr.m.Now().Sub(s.roundTrip.ended) < roundTripLasts
}
