package mirror

import (
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/machine"
)

// A remote node lists its resting streams in its heartbeats (rest.go). Here, a stream that rests too, and has heard the
// listed beat once, would learn nothing from it again but its date. So it joins the node's chorus, which keeps one
// date for all its members. A list then costs a visit only to the streams whose entries have changed.
//
// Invariant: the list that gave the chorus its date had the entry of every member.

// chorus is what the members have heard together.
type chorus struct {
	// entries has the members' entries at their places in the last list, and zero elsewhere.
	entries []uint64
	// founding is the one that they all speak for.
	founding uint64

	heard, probedAt machine.Instant
	roundTrip       roundTrip
}

// singer is a stream's part in that.
type singer struct {
	// peerRestingBeat is the last beat that the peer shard has numbered, or nil.
	peerRestingBeat *mirrorpb.Beat
	// hasTakenIt says that this stream has heard that beat since it came to rest itself, with nothing to do about it.
	hasTakenIt bool
	// inChorus says that it is a member, at chorusPlace.
	inChorus    bool
	chorusPlace int
}

// hearResting takes the beats that an envelope repeats.
func (p *peer) hearResting(e *mirrorpb.Envelope, sent dating, echo machine.Instant) {
	if len(e.Resting) == 0 {
		return
	}
	mr, c := p.mirror, &p.chorus
	if !mr.lease.PredecessorsExpired(c.founding) {
		p.keepInChorus(nil)
	}
	p.keepInChorus(e.Resting)
	c.entries = append(c.entries, make([]uint64, max(len(e.Resting)-len(c.entries), 0))...)
	c.heard, c.probedAt = mr.m.Now(), sent.decode(&mirrorpb.LagProbe{At: e.RestingLedAt}).at
	if echo > c.roundTrip.began {
		c.roundTrip = roundTrip{began: echo, ended: c.heard}
	}
	for place, entry := range e.Resting {
		if entry == c.entries[place] {
			continue
		}
		s := mr.stream(uint32(entry >> restBits))
		if s == nil || s.peer != p || s.peerRestingBeat == nil || s.peerRestingBeat.Rest != entry%(1<<restBits) {
			continue
		}
		if s.hasTakenIt && s.peerSpeaksAlone() && !s.inChorus {
			s.joinChorus(place, entry)
		} else {
			s.peerRestingBeat.LedAt = e.RestingLedAt
			s.hearBeat(s.peerRestingBeat, sent)
			s.hearEcho(echo)
		}
	}
}

// keepInChorus has the members leave whose entries are not in a list.
func (p *peer) keepInChorus(list []uint64) {
	for place, entry := range p.chorus.entries {
		if entry != 0 && (place >= len(list) || list[place] != entry) {
			p.mirror.stream(uint32(entry >> restBits)).leaveChorus()
		}
	}
}

// joinChorus needs a peer shard that speaks alone. Only one founding does, so any other's members have just left.
func (s *stream) joinChorus(place int, entry uint64) {
	c := &s.peer.chorus
	c.entries[place], c.founding = entry, s.peerFounding
	s.inChorus, s.chorusPlace = true, place
	s.listing().inChorus = true
}

func (s *stream) leaveChorus() {
	if s.inChorus {
		s.followChorus()
		s.peer.chorus.entries[s.chorusPlace] = 0
		s.inChorus, s.listing().inChorus = false, false
	}
}

// followChorus does all that hearBeat would have done for a member. Until then, its own dates are only older.
func (s *stream) followChorus() {
	if !s.inChorus {
		return
	}
	b, c := s.peerRestingBeat, &s.peer.chorus
	s.heard, s.peerLedAt = max(s.heard, c.heard), c.probedAt
	s.lagProbes.receive(lagProbe{b.OutboxIncarnation, b.OutboxEnd, c.probedAt})
	if c.roundTrip.began > s.roundTrip.began {
		s.roundTrip = c.roundTrip
	}
}

// noteBeat comes before a beat is acted on. One that tells a resting stream anything stirs it.
func (s *stream) noteBeat(b *mirrorpb.Beat) {
	s.leaveChorus()
	if b.Rest != 0 {
		s.peerRestingBeat = b
	}
	if s.resting == 0 {
		return
	}
	a := s.shard.ShardState()
	same := b.Term == a.Term && b.Open && b.OutboxEnd == a.Inbox.End && b.InboxEnd == a.Outbox.End &&
		b.InboxKey == s.peerShardInboxKey && a.Outbox.Has(b.InboxIncarnation, b.InboxEnd)
	if !same || len(b.Batches) > 0 || b.Gap != nil || b.Starved || b.Holding || b.Queued {
		s.lagProbes.stir()
		return
	}
	s.hasTakenIt = b == s.peerRestingBeat
}
