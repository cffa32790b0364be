package witness

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// boot is one run of the witness: its rules, and all that it knows. It does no I/O.
type boot struct {
	id           uint64
	failoverTerm *leasepb.FailoverTerm
	east, west   side
}

// side is what a boot knows of one region.
type side struct {
	// incarnation is that of the directory that is believed, since switched.
	incarnation uint64
	switched    machine.Instant

	// replaces is the boot that the lease record named when this one first read it.
	replaces   *uint64
	registered bool

	// attempt never falls. voted says that a vote is held for it.
	attempt uint64
	voted   bool
	// ordered is when a directory that waits last told of an order to take over, or zero once its outcome has been
	// read. It fences the other region as a vote does. See lease/takeover_unconfirmed.go.
	ordered machine.Instant

	// heard is when the region last showed that it both speaks and hears, as it would have done from
	// since if its Gaps were left out. asked is when it last asked for a lease.
	heard, since, asked machine.Instant
	// pinged is when any of its nodes last said that it runs, as the directory's always do, and others while their
	// lease is not being renewed.
	pinged machine.Instant
	// length is that of the leases that it last asked for. All that it may hold are over by outstanding.
	length      lease.Length
	outstanding machine.Instant
	// lingers is until when it may hold leases from before it learned that it was deposed. If it was a rival it
	// granted those itself, and the winner's own wait was over long ago.
	lingers machine.Instant
	// backlog is from its latest ask, and is only passed on.
	backlog *uint64

	// disowns are the incarnations of the other region's directory that this one has replaced, as of so many
	// replacements.
	disowns      []uint64
	replacements uint64
	// names is the founding that it deals with instead, as this boot has known since named.
	names *leasepb.Founding
	named machine.Instant
	// choice stands for that too, but is another after any restart or replacement. This boot has known it since chosen.
	choice *leasepb.Choice
	chosen machine.Instant
	// pair is the choice in the latest ask of any confirmed directory of the region, believed or not.
	pair *leasepb.Choice
	// word is no later than an operator's word for the incarnation wordFor of this region's directory, or zero.
	word    machine.Instant
	wordFor uint64
	// waited is when a directory of the region last asked while it waited, or zero if one that is confirmed has asked
	// since.
	waited machine.Instant
	// waitingSince is when that wait was first heard of.
	waitingSince machine.Instant
	// seats are all that the region's directories have told this boot of, sorted. See lease/seats.go.
	seats []string
	// writerSeats are those of the region's founding that was last seen to be able to get a lease. Any that it had is
	// over by writerUntil.
	writerSeats []string
	writerUntil machine.Instant
}

// noteWriter runs for an ask from a founding that may hold a lease. See secondDirectoryWrites in lease/founding.go.
func (s *side) noteWriter(now machine.Instant, ask *leasepb.Ask) {
	s.writerUntil = now.Add(lease.Announced(ask.GetLength()).WaitOut())
	if len(ask.GetSeats()) > 0 {
		s.writerSeats = ask.GetSeats()
	}
}

// noteSurvivor runs for every ask. A survivor grants its own lease, even if the other region has replaced it.
func (l *boot) noteSurvivor(now machine.Instant, r pb.Region, ask *leasepb.Ask) {
	if t := ask.GetLeaseRecord().GetFailoverTerm(); !ask.GetWaiting() && t.IsSurvivor(r) && !l.failoverTerm.Follows(t) {
		l.side(r).noteWriter(now, ask)
	}
}

// noteWord runs for every ask. It keeps the best date, since an age tells less as it grows. An ask may have been under
// way for any length of time, so only its echo of this boot's clock can date it. The word may also have waited before
// it was recorded.
func (l *boot) noteWord(r pb.Region, ask *leasepb.Ask) {
	s, echo := l.side(r), ask.GetEcho()
	if ask.WordAge == nil || echo.GetBootId() != l.id {
		return
	}
	if incarnation := ask.GetFounding().GetIncarnation(); incarnation != s.wordFor {
		s.word, s.wordFor = 0, incarnation
	}
	s.word = max(s.word, lease.DateWord(machine.Instant(echo.GetInstant()).Add(-lease.WordLasts), ask.WordAge))
}

// notePair runs for every ask. After a recovery each directory may be a stranger to the last record that was read of
// the other region, and then neither's would ever be read again. So two that deal with each other are no longer
// judged by those records, once the directories that wrote them have no lease of this boot's left.
func (l *boot) notePair(now machine.Instant, r pb.Region, ask *leasepb.Ask) {
	if ask.GetWaiting() {
		return
	}
	s := l.side(r)
	other := l.side(r.Other())
	c := ask.GetLeaseRecord()
	s.pair = &leasepb.Choice{Chooser: c.GetIncarnation(), Chosen: c.GetRemoteFounding().GetIncarnation()}
	mutual := other.pair.GetChosen() == s.pair.Chooser && other.pair.GetChooser() == s.pair.Chosen
	unread := s.pair.Chooser != s.incarnation && s.pair.Chosen != other.incarnation
	if mutual && unread && now >= max(s.outstanding, other.outstanding) {
		other.names = nil
	}
}

// hasWordSince reports whether the asker goes on by a word that was given after an instant. See lease/word_age.go.
func (s *side) hasWordSince(since machine.Instant, ask *leasepb.Ask) bool {
	return ask.WordAge != nil && ask.GetFounding().GetIncarnation() == s.wordFor && s.word > since
}

// mostSeats bounds those.
const mostSeats = 256

// noteSeats returns the seats, if it has noted them.
func (s *side) noteSeats(seats []string) []string {
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.seats, seats))))
	if len(all) > mostSeats {
		return nil
	}
	s.seats = all
	return seats
}

func newBoot(random uint64) *boot { return &boot{id: random | 1} }

// successor returns a boot that has registered nowhere. A failover term is a fact in any boot.
func (l *boot) successor(random uint64) *boot {
	next := newBoot(random)
	next.failoverTerm, next.east.disowns, next.west.disowns = l.failoverTerm, l.east.disowns, l.west.disowns
	next.east.writerSeats, next.west.writerSeats = l.east.writerSeats, l.west.writerSeats
	return next
}

func (l *boot) side(r pb.Region) *side {
	if r == pb.East {
		return &l.east
	}
	return &l.west
}

func (l *boot) stamp(now machine.Instant) *leasepb.Stamp {
	return &leasepb.Stamp{BootId: l.id, Instant: int64(now)}
}

func (l *boot) active() bool { return l.east.registered && l.west.registered }

// believes reports whether an ask speaks for the region's directory as it now is. One that restarted
// from old disks has a lower attempt than before, and a late message from before must not raise it
// and so release a vote. Only an ask sent after the last switch can make another.
func (l *boot) believes(s *side, ask *leasepb.Ask) bool {
	echo := ask.GetEcho()
	return !ask.GetWaiting() && echo.GetBootId() == l.id &&
		(ask.GetLeaseRecord().GetIncarnation() == s.incarnation || machine.Instant(echo.GetInstant()) >= s.switched)
}

// disowned reports whether an ask is from a founding that the other region has replaced. See lease/founding.go. One
// that it has forgotten with its disks is in no list, but it deals with another on other machines.
func (l *boot) disowned(r pb.Region, ask *leasepb.Ask) bool {
	other, f := l.side(r.Other()), ask.GetFounding()
	forgotten := other.namesAnother(ask) && !l.side(r).hasWordSince(other.named, ask) && !lease.Overrules(f, other.choice)
	return forgotten || slices.Contains(other.disowns, f.GetIncarnation())
}

// namesAnother reports whether this region deals with a founding that may be running beside the confirmed one that
// asks. The same addresses do not rule that out, unless the asker came after it.
func (s *side) namesAnother(ask *leasepb.Ask) bool {
	if ask.GetWaiting() || s.names == nil || ask.GetFounding().GetIncarnation() == s.names.GetIncarnation() {
		return false
	}
	follows := slices.Contains(ask.GetLeaseRecord().GetAncestors(), s.names.GetIncarnation())
	return !follows || lease.HasQuorumBeyond(ask.GetSeats(), s.names.GetSeats())
}

// hearMove notes an ask's seats, and returns them if it has. It notes no new ones while the other region waits, since
// that acts on those that it has been told of, and may be about to deal with a second founding there. A directory that
// has left them gets no lease meanwhile.
//
// The asker counts as the region's writer even if it is granted nothing now. It may be granted a lease later, or take
// over on a word and grant its own.
func (l *boot) hearMove(r pb.Region, ask *leasepb.Ask) (noted []string, mayHold bool) {
	s := l.side(r)
	other := l.side(r.Other())
	f := ask.GetFounding()
	isNew := func(seat string) bool { return !slices.Contains(s.seats, seat) }
	switch held := other.waited != 0 && !s.hasWordSince(other.waitingSince, ask); {
	case held && lease.HasQuorumBeyond(ask.GetSeats(), s.writerSeats):
		return nil, false
	case held && len(s.seats) > 0 && slices.ContainsFunc(f.GetSeats(), isNew):
		return nil, !lease.HasQuorumBeyond(ask.GetSeats(), s.seats)
	case len(ask.GetSeats()) > 0 && !l.failoverTerm.Outranks(ask.GetLeaseRecord().GetFailoverTerm()):
		s.writerSeats = ask.GetSeats()
	}
	return s.noteSeats(f.GetSeats()), true
}

// displaced reports whether the region's lease record names a boot that this one cannot replace.
//
// A boot reads both lease records before it asks either to change, and then replaces only what it read.
// So of two boots that overlap, it cannot be that each is the later one in one region.
func (l *boot) displaced(r pb.Region, ask *leasepb.Ask) bool {
	s, named := l.side(r), ask.GetLeaseRecord().GetWitness()
	return l.believes(s, ask) && s.replaces != nil && named != *s.replaces && named != l.id
}

func (l *boot) answer(now machine.Instant, r pb.Region, ask *leasepb.Ask) *leasepb.WitnessAnswer {
	s := l.side(r)
	other := l.side(r.Other())
	leaseRecord := ask.GetLeaseRecord()
	if leaseRecord.GetFailoverTerm().Outranks(l.failoverTerm) {
		l.failoverTerm = leaseRecord.GetFailoverTerm()
	}
	l.releaseVote(now, r.Other(), leaseRecord.GetFailoverTerm())
	s.length = lease.Announced(ask.GetLength())
	if !ask.GetDeaf() {
		if now.Sub(s.heard) >= s.length.Gap() {
			// The time for which it was heard while the other region was not still counts.
			heardAlone := min(s.heard.Sub(max(s.since, other.heard)), other.length.Steady()-other.length.Woken())
			s.since = now.Add(-max(heardAlone, 0))
		}
		s.heard = now
	}
	a := &leasepb.WitnessAnswer{Asked: ask.GetStamp(), Stamp: l.stamp(now)}
	if l.believes(s, ask) && !l.disowned(r, ask) { // The ask's own failover term may just have told of its replacement.
		l.read(now, r, leaseRecord)
		if machine.Instant(ask.GetEcho().GetInstant()) >= s.waited {
			s.waited = 0
		}
		if machine.Instant(ask.GetEcho().GetInstant()) >= s.ordered {
			s.ordered = 0
		}
		noted, mayHold := l.hearMove(r, ask)
		switch {
		case leaseRecord.GetWitness() == l.id:
			s.asked, s.outstanding = now, max(s.outstanding, now.Add(s.length.WaitOut()))
			a.Granted = mayHold && l.judge(now, r, ask)
		case other.replaces != nil:
			a.Replaces = s.replaces
		}
		a.Voted = s.voted // no late ask can release it now
		a.Replacements, a.Seats = s.replacements, noted
	}
	if other.namesAnother(ask) && s.hasWordSince(other.chosen, ask) {
		a.WordOverrules = other.choice
	}
	if a.Granted {
		s.noteWriter(now, ask)
	}
	if ask.GetWaiting() {
		l.answerWaiting(now, r, ask, a)
	}
	s.backlog, a.OtherBacklog = ask.Backlog, other.backlog
	a.FailoverTerm, a.Active, a.Attempt = l.failoverTerm, l.active(), s.attempt
	a.Quiet, a.Outstanding = int64(now.Sub(other.asked)), int64(other.outstanding.Sub(now))
	return a
}

// answerWaiting adds what only a directory that waits is told.
func (l *boot) answerWaiting(now machine.Instant, r pb.Region, ask *leasepb.Ask, a *leasepb.WitnessAnswer) {
	s, other := l.side(r), l.side(r.Other())
	if now < s.writerUntil && lease.HasQuorumBeyond(s.writerSeats, ask.GetSeats()) {
		a.SecondDirectoryOutstanding = int64(s.writerUntil.Sub(now))
	}
	if s.waited == 0 {
		s.waitingSince = now
	}
	s.waited, a.WriterSeats, a.OtherWriterSeats = now, s.writerSeats, other.writerSeats
	if !l.active() {
		return
	}
	a.OtherSeats, a.OwnOutstanding = other.seats, int64(s.outstanding.Sub(now))
	if ask.GetOrdered() {
		s.ordered, a.OrderRecorded = now, true
	}
}

// releaseVote ends a survivor's vote once the other region tells of its reinstatement, since the survivor may no longer
// reach the witness. Attempts compare only within one incarnation of a directory. The survivor granted its own
// lease until it raised its attempt, and for how long is not known.
//
// The vote may be all that fences a founding which the survivor has replaced meanwhile. So it ends only on a failover
// term that says which founding was reinstated, and which were replaced.
func (l *boot) releaseVote(now machine.Instant, survivor pb.Region, t *leasepb.FailoverTerm) {
	s := l.side(survivor)
	if t.GetSurvivor() == survivor && t.GetIncarnation() == s.incarnation && t.GetNextAttempt() > s.attempt &&
		t.GetRemoteFounding() != nil {
		s.readFoundings(now, t.GetRemoteFounding(), t.GetReplacedFoundings(), t.GetReplacements())
		s.attempt, s.voted, s.outstanding = t.GetNextAttempt(), false, now.Add(lease.Longest.WaitOut())
	}
}

// readFoundings takes in which founding of the other region this one deals with, unless a later choice is known.
func (s *side) readFoundings(now machine.Instant, names *leasepb.Founding, disowns []uint64, replacements uint64) {
	if replacements < s.replacements {
		return
	}
	if names.GetIncarnation() != s.names.GetIncarnation() {
		s.named = now
	}
	if c := (&leasepb.Choice{Chooser: s.incarnation, Replacements: replacements, Chosen: names.GetIncarnation()}); !proto.Equal(c, s.choice) {
		s.choice, s.chosen = c, now
	}
	s.disowns = disowns
	s.names = names
	s.replacements = replacements
}

// read takes in a lease record: its registration, its attempt and its decision.
func (l *boot) read(now machine.Instant, r pb.Region, c *leasepb.LeaseRecord) {
	s := l.side(r)
	if c.GetIncarnation() != s.incarnation {
		s.incarnation = c.GetIncarnation()
		s.switched = now
		s.replacements = 0
	}
	s.readFoundings(now, c.GetRemoteFounding(), c.GetReplacedFoundings(), c.GetReplacements())
	if s.replaces == nil {
		s.replaces = new(c.GetWitness())
	}
	if c.GetAttempt() > s.attempt {
		s.attempt, s.voted = c.GetAttempt(), false
	}
	if c.GetAttempt() == s.attempt && c.GetFailoverTerm().IsSurvivor(r) {
		s.voted = true // decided on an earlier boot's vote, or on an operator's word
	}
	if c.GetLingering() {
		s.lingers = now.Add(lease.Longest.WaitOut())
	} else if c.GetAttempt() == s.attempt {
		s.lingers = 0
	}
	if !s.registered && c.GetWitness() == l.id {
		// An earlier boot granted until now at the latest, and this one cannot know for how long.
		s.registered, s.outstanding = true, now.Add(lease.Longest.WaitOut())
	}
}

// judge casts the vote if the region asks for it and may have it, and says whether to grant its lease.
func (l *boot) judge(now machine.Instant, r pb.Region, ask *leasepb.Ask) (granted bool) {
	s := l.side(r)
	other := l.side(r.Other())
	leaseRecord := ask.GetLeaseRecord()
	if !l.active() || l.failoverTerm.Outranks(leaseRecord.GetFailoverTerm()) {
		return false
	}
	granted = !other.voted && other.ordered == 0 && now >= other.lingers && l.failoverTerm.Deposed() != r
	var agreed bool
	switch ask.GetVoteRequest() {
	case leasepb.VoteRequest_VOTE_REQUEST_NONE:
	case leasepb.VoteRequest_VOTE_REQUEST_SILENT:
		agreed = granted && other.length.Lost(now.Sub(other.heard), now.Sub(other.pinged)) &&
			!ask.GetDeaf() && now.Sub(s.since) >= other.length.Steady()
	case leasepb.VoteRequest_VOTE_REQUEST_ORDERED:
		agreed = granted
	case leasepb.VoteRequest_VOTE_REQUEST_CONFIRMED:
		agreed = true // with a vote for each region it grants to neither, so the one that is down stays fenced
	}
	if agreed && leaseRecord.GetAttempt() == s.attempt {
		s.voted = true
	}
	return granted
}
