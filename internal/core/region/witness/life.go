package witness

import (
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// life is the rules, and all that the witness knows. It does no I/O.
type life struct {
	id         uint64
	reign      *leasepb.Reign
	east, west side
}

// side is what a life knows of one region.
type side struct {
	// incarnation is that of the directory that is believed, since switched.
	incarnation uint64
	switched    machine.Instant

	// replaces is the life that the charter named when this one first read it.
	replaces   *uint64
	registered bool

	// attempt never falls. voted says that a vote is held for it.
	attempt uint64
	voted   bool

	// heard is when the region last showed that it both speaks and hears, as it has done without a
	// Gap from since. asked is when it last asked for a lease.
	heard, since, asked machine.Instant
	// pinged is when any of its nodes last said that it runs, as they do while their lease is not being renewed.
	pinged machine.Instant
	// length is that of the leases that it last asked for. All that it may hold are over by outstanding.
	length      lease.Length
	outstanding machine.Instant
	// lingers is until when it may hold leases from before it learned that it was deposed. If it was a rival it
	// granted those itself, and the winner's own wait was over long ago.
	lingers machine.Instant
	// backlog is from its latest ask, and is only passed on.
	backlog *uint64
}

func newLife(random uint64) *life { return &life{id: random | 1} }

// successor returns a life that has registered nowhere. A reign is a fact in any life.
func (l *life) successor(random uint64) *life {
	next := newLife(random)
	next.reign = l.reign
	return next
}

func (l *life) side(r pb.Region) *side {
	if r == pb.East {
		return &l.east
	}
	return &l.west
}

func (l *life) active() bool { return l.east.registered && l.west.registered }

// believes reports whether an ask speaks for the region's directory as it now is. One that restarted
// from old disks has a lower attempt than before, and a late message from before must not raise it
// and so release a vote. Only an ask sent after the last switch can make another.
func (l *life) believes(s *side, ask *leasepb.Ask) bool {
	echo := ask.GetEcho()
	return !ask.GetWaiting() && echo.GetLife() == l.id &&
		(ask.GetCharter().GetIncarnation() == s.incarnation || machine.Instant(echo.GetInstant()) >= s.switched)
}

// displaced reports whether the region's charter names a life that this one cannot replace.
//
// A life reads both charters before it asks either to change, and then replaces only what it read.
// So of two lives that overlap, it cannot be that each is the later one in one region.
func (l *life) displaced(r pb.Region, ask *leasepb.Ask) bool {
	s, named := l.side(r), ask.GetCharter().GetWitness()
	return l.believes(s, ask) && s.replaces != nil && named != *s.replaces && named != l.id
}

func (l *life) answer(now machine.Instant, r pb.Region, ask *leasepb.Ask) *leasepb.WitnessAnswer {
	s, other, charter := l.side(r), l.side(r.Other()), ask.GetCharter()
	if charter.GetReign().Outranks(l.reign) {
		l.reign = charter.GetReign()
	}
	s.length = lease.Announced(ask.GetLength())
	if !ask.GetDeaf() {
		if now.Sub(s.heard) >= s.length.Gap() {
			s.since = now
		}
		s.heard = now
	}
	a := &leasepb.WitnessAnswer{Asked: ask.GetStamp(), Stamp: &leasepb.Stamp{Life: l.id, Instant: int64(now)}}
	if l.believes(s, ask) {
		l.read(now, r, charter)
		switch {
		case charter.GetWitness() == l.id:
			s.asked, s.outstanding = now, max(s.outstanding, now.Add(s.length.WaitOut()))
			a.Granted = l.judge(now, r, ask)
		case other.replaces != nil:
			a.Replaces = s.replaces
		}
		a.Voted = s.voted // no late ask can release it now
	}
	s.backlog, a.OtherBacklog = ask.Backlog, other.backlog
	a.Reign, a.Active, a.Attempt = l.reign, l.active(), s.attempt
	a.Quiet, a.Outstanding = int64(now.Sub(other.asked)), int64(other.outstanding.Sub(now))
	return a
}

// read takes in a charter: its registration, its attempt and its decision.
func (l *life) read(now machine.Instant, r pb.Region, c *leasepb.Charter) {
	s := l.side(r)
	if c.GetIncarnation() != s.incarnation {
		s.incarnation, s.switched = c.GetIncarnation(), now
	}
	if s.replaces == nil {
		s.replaces = new(c.GetWitness())
	}
	if c.GetAttempt() > s.attempt {
		s.attempt, s.voted = c.GetAttempt(), false
	}
	if c.GetAttempt() == s.attempt && c.GetReign().Rules(r) {
		s.voted = true // decided on an earlier life's vote, or on an operator's word
	}
	if c.GetLingering() {
		s.lingers = now.Add(lease.Longest.WaitOut())
	} else if c.GetAttempt() == s.attempt {
		s.lingers = 0
	}
	if !s.registered && c.GetWitness() == l.id {
		// An earlier life granted until now at the latest, and this one cannot know for how long.
		s.registered, s.outstanding = true, now.Add(lease.Longest.WaitOut())
	}
}

// judge casts the vote if the region asks for it and may have it, and says whether to grant its lease.
func (l *life) judge(now machine.Instant, r pb.Region, ask *leasepb.Ask) (granted bool) {
	s, other, charter := l.side(r), l.side(r.Other()), ask.GetCharter()
	if !l.active() || l.reign.Outranks(charter.GetReign()) {
		return false
	}
	granted = !other.voted && now >= other.lingers && l.reign.Deposed() != r
	var agreed bool
	switch ask.GetAccusation() {
	case leasepb.Accusation_ACCUSATION_NONE:
	case leasepb.Accusation_ACCUSATION_SILENT:
		agreed = granted && other.length.Lost(now.Sub(other.heard), now.Sub(other.pinged)) &&
			!ask.GetDeaf() && now.Sub(s.since) >= other.length.Steady()
	case leasepb.Accusation_ACCUSATION_ORDERED:
		agreed = granted
	case leasepb.Accusation_ACCUSATION_CONFIRMED:
		agreed = true // with a vote for each region it grants to neither, so the one that is down stays fenced
	}
	if agreed && charter.GetAttempt() == s.attempt {
		s.voted = true
	}
	return granted
}
