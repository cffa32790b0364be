package lease

import (
	"bytes"
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// leaseRecordName is the lease record's name among the directory's documents.
const leaseRecordName = "lease/charter"

// barriers bounds the quorum reads in flight. What is over it is dropped, and asked again a beat later.
const barriers = 16

// leadership is the shell around a keeper. It lasts for one Raft term of the directory.
type leadership struct {
	s        *Service
	keeper   *keeper
	grantor  *grantor
	raftTerm uint64
	// version is that of the keeper's lease record.
	version  uint64
	swapping bool
	reading  int

	// remoteLeader is who last answered for the other region.
	remoteLeader machine.Peer
	// newcomer is who last spoke for another founding of that region.
	newcomer machine.Peer
	// remoteWitnessEcho is the witness's stamp in that region's last ask, which shows until remoteWitnessedUntil that it is served.
	remoteWitnessEcho    int64
	remoteWitnessedUntil machine.Instant
	// told is the news that the nodes were last nudged about.
	told []byte
	// grantedOwnAt is when the leader last answered the ask for its own shards' grants.
	grantedOwnAt machine.Instant

	requests
}

// leadership returns the current one, up to date with the directory, or nil.
func (s *Service) leadership() *leadership {
	status := s.directory.Status()
	if l := s.leading; l != nil && (!status.Leading || status.RaftTerm != l.raftTerm) {
		s.leading = nil
		l.abandon()
	}
	if !status.Leading {
		return nil
	}
	if s.leading == nil {
		s.leading = &leadership{s: s, keeper: newKeeper(s.config, &s.view, s.m.Now()), raftTerm: status.RaftTerm}
		s.leading.grantor = newGrantor(s.leading)
		s.leading.keeper.lastRestart = s.lastRestart()
		s.leading.refresh()
		for _, w := range s.overheard {
			s.leading.keeper.recall(s.m.Now(), w)
		}
	}
	s.leading.refresh()
	return s.leading
}

// refresh shows the keeper the lease record, and takes its bulletin for this node.
func (l *leadership) refresh() {
	s, now := l.s, l.s.m.Now()
	leaseRecord := l.keeper.leaseRecord
	if leaseRecord != nil && l.keeper.incarnation != s.directory.Restart().Nonce {
		l.keeper = l.keeper.renewed(&s.view, now)
	}
	value, version := s.directory.Document(leaseRecordName)
	if version == 0 {
		leaseRecord = firstLeaseRecord()
	} else if version != l.version {
		leaseRecord = &leasepb.LeaseRecord{}
		if err := leaseRecord.UnmarshalVT(value); err != nil {
			s.m.Fail(fmt.Errorf("the directory's lease record is damaged: %w", err))
		}
	}
	l.version = version
	l.keeper.hasOlderShards = s.hasOlderShards()
	l.keeper.refounded = refounded(s.directory.Near())
	l.keeper.observe(now, leaseRecord, s.directory.Restart().Nonce)
	whole := !l.keeper.waiting() || s.directory.PresumedWholeSince(leaseRecord.GetIncarnation())
	l.keeper.presumedWhole = s.config.DisksNeverRestored && whole
	bulletin := l.keeper.bulletin(now)
	if bulletin.GetOverlapped() && !s.view.share.bulletin.GetOverlapped() {
		s.m.Log().Warn("this region held a lease after it had been taken over: its clocks had stopped, or an operator's word was false")
	}
	s.view.share.bulletin, s.view.share.bulletinAsked = bulletin, now
}

// afterBarrier runs f once a quorum read has shown that the keeper's lease record is the latest.
func (l *leadership) afterBarrier(f func()) {
	if l.reading >= barriers || l.makesWay() {
		return
	}
	l.reading++
	k := l.keeper
	l.s.directory.Barrier(func(err error) {
		l.reading--
		if err == nil && l.s.leadership() == l && l.keeper == k {
			f()
			l.advance()
		}
	})
}

// makesWay reports whether the leader should neither ask nor answer, so that its region is taken over as a dead one is.
// A quorum read needs no disk, so a region that can commit nothing would otherwise keep its lease for ever. That is of
// use only if a takeover can follow. Unless the witness serves the other region, it would cost that its lease too.
func (l *leadership) makesWay() bool {
	k := l.keeper
	return l.s.directory.Stalled() && l.s.m.Now() < l.remoteWitnessedUntil && !k.isSurvivor() &&
		!k.leaseRecord.GetSettings().GetManualFailover()
}

// noteWitnessed sees whether the other region has had a new answer from a boot of the witness that both have registered.
func (l *leadership) noteWitnessed(ask *leasepb.Ask) {
	echo, registered := ask.GetEcho(), l.keeper.leaseRecord.GetWitness()
	active := echo != nil && echo.GetBootId() == registered && ask.GetLeaseRecord().GetWitness() == registered
	if active && !ask.GetWaiting() && echo.GetInstant() != l.remoteWitnessEcho {
		l.remoteWitnessEcho, l.remoteWitnessedUntil = echo.GetInstant(), l.s.m.Now().Add(contactTimeout)
	}
}

// beat asks for the lease. Even asking needs a quorum read: a leader that has been replaced could
// otherwise take grants from a boot of the witness that has been replaced too.
func (l *leadership) beat() {
	s, asked := l.s, l.s.m.Now()
	l.keeper.seats, l.keeper.vacated = s.directory.VoterAddresses(), s.directory.Vacated(l.keeper.formerSeats)
	l.keeper.proposed, l.keeper.allProposed = s.proposals.of(s.directory.Near(), asked)
	l.afterBarrier(func() {
		now := s.m.Now()
		l.grantor.readAt = max(l.grantor.readAt, asked)
		ask := l.keeper.beat(asked, now)
		ask.Stamp, ask.Backlog = s.stamp(asked), s.backlog.fresh(now)
		e := &leasepb.Envelope{Body: &leasepb.Envelope_Ask{Ask: ask}}
		for _, peer := range l.remoteTargets(now) {
			s.send(peer, e)
		}
		if address := l.keeper.witnessAddress(); address != "" {
			s.send(machine.Peer{Site: machine.Witness, Address: address}, e)
		}
	})
	l.advance()
}

func (l *leadership) remoteTargets(now machine.Instant) []machine.Peer {
	if l.keeper.remoteHeard != 0 && now.Sub(l.keeper.remoteHeard) < l.s.config.Length.overdue() {
		return []machine.Peer{l.remoteLeader}
	}
	peers := directoryPeers(l.s.directory.Remote())
	for _, peer := range []machine.Peer{l.remoteLeader, l.newcomer} {
		if peer.Address != "" && !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// noteRemote remembers where an incarnation of the other region's directory is led.
func (l *leadership) noteRemote(leader machine.Peer, incarnation uint64) {
	if l.keeper.dealsWith(incarnation) {
		l.remoteLeader = leader
	} else {
		l.newcomer = leader
	}
}

// receive takes a message only from the site that may send its kind.
func (l *leadership) receive(from machine.Sender, e *leasepb.Envelope) {
	s, k := l.s, l.keeper
	fromRemote := from.Site.Region() == k.region.Other()
	switch {
	case fromRemote && e.GetAsk() != nil:
		l.noteRemote(from.Peer, e.GetAsk().GetFounding().GetIncarnation())
		l.noteWitnessed(e.GetAsk())
		if echo := e.GetAsk().GetRemoteEcho(); s.stamped(echo) {
			ask, answered := e.GetAsk(), machine.Instant(echo.GetInstant())
			k.hearFounding(answered, ask.GetFounding(), ask.GetWaiting(), ask.WordAge, ask.DeclarationAge)
		}
		l.afterBarrier(func() {
			if k.leaseRecord.GetSettings() == nil {
				return // the other region must not go on before it can compare them with its own
			}
			answer := k.answer(s.m.Now(), e.GetAsk())
			answer.Stamp, answer.DeclarationAge = s.stamp(s.m.Now()), k.declarationAge(s.m.Now())
			answer.UnixMs = CalendarFor(e.GetAsk(), s.m.Wall())
			answer.NeedsDeclaration = k.needsDeclaration(s.m.Now(), e.GetAsk().GetFounding().GetIncarnation())
			s.send(from.Peer, &leasepb.Envelope{Body: &leasepb.Envelope_RegionAnswer{RegionAnswer: answer}})
		})
	case fromRemote && s.stamped(e.GetRegionAnswer().GetAsked()):
		l.noteRemote(from.Peer, e.GetRegionAnswer().GetFounding().GetIncarnation())
		k.hearRegion(s.m.Now(), e.GetRegionAnswer())
	case from.Site == machine.Witness && s.stamped(e.GetWitnessAnswer().GetAsked()):
		k.hearWitness(s.m.Now(), e.GetWitnessAnswer())
	}
	l.advance()
}

// advance does whatever the last event has made due.
func (l *leadership) advance() {
	if l.s.leadership() != l {
		return
	}
	l.s.publish()
	l.renewOwnGrants()
	l.nudge()
	if !l.swapping {
		l.swap()
	}
	l.answerOrder()
}

// swap proposes the keeper's next amendment, if it has one.
func (l *leadership) swap() {
	s, proposed := l.s, l.s.m.Now()
	l.dropStaleWords(proposed)
	l.keeper.recoverOnStandingWord(proposed, s.m.Wall())
	l.keeper.keepPace(proposed)
	l.keeper.vouchHeld = l.holdsVouch(proposed)
	if l.keeper.mustBeginHistory(proposed) {
		l.beginHistory()
		return
	}
	a := l.keeper.amend(proposed)
	if a == nil {
		return
	}
	l.keeper.noteLapse(proposed, s.m.Wall(), a)
	l.swapping = true
	var dates []*leasepb.VouchDate
	if a.vouch {
		dates = s.datesOf(proposed)
	}
	if a.word && !a.vouch {
		l.keeper.wordProposed = proposed
	}
	l.storeTermDates(proposed, a)
	s.directory.Swap(leaseRecordName, l.version, codec.Encode(a.leaseRecord), func(err error) {
		l.swapping, l.keeper.wordProposed = false, 0
		if err != nil || s.leadership() != l {
			return // the next beat starts again from whichever lease record stands
		}
		if a.what != "" {
			s.m.Log().Info(a.what, "term", a.leaseRecord.GetFailoverTerm().GetTerm(), "attempt", a.leaseRecord.GetAttempt())
		}
		l.keeper.amended(a, proposed, s.m.Now())
		l.beat()
		if a.vouch {
			l.storeVouchDates(dates)
		}
	})
}

// nudge has every node ask at once when there is news, instead of at its next turn.
func (l *leadership) nudge() {
	s, now := l.s, l.s.m.Now()
	share, near := &s.view.share, s.directory.Near()
	news := &leasepb.Share{FailoverTerm: share.failoverTerm, Bulletin: share.bulletin}
	if now < share.expires {
		news.Remaining = 1
	}
	encoded := codec.Encode(news) // Comparing messages by reflection would take several times as long.
	if near == nil || bytes.Equal(encoded, l.told) {
		return
	}
	l.told = encoded
	e := &leasepb.Envelope{Body: &leasepb.Envelope_Nudge{Nudge: s.stamp(now)}}
	for _, member := range near.Members {
		if member.Peer != s.m.Self().Peer {
			s.send(member.Peer, e)
		}
	}
}
