package lease

import (
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// waitingVouches bounds the callers that wait for one vouch to commit.
const waitingVouches = 16

// requests holds the callers that wait for the keeper's wishes to come true.
type requests struct {
	ordered func(*pb.Error)
	vouches []func(*pb.Error)
	// vouchGiven is when the first of them was given.
	vouchGiven machine.Instant
}

// Word is what an operator who orders a takeover says is true.
type Word int

const (
	// NoWord leaves it to the witness, whose vote is safe whatever the other region is doing.
	NoWord Word = iota
	// RegionDown says that the other region is down. The witness, if there is one, must record that.
	RegionDown
	// WitnessStoppedToo also says that the witness is dead, or was restarted after that region went down.
	WitnessStoppedToo
)

// TakeOver orders a takeover, at the directory's leader. done runs once the region is the survivor, or with the refusal.
func (s *Service) TakeOver(reason string, word Word, date time.Time, done func(*pb.Error)) {
	l := s.leadership()
	o := &order{reason: reason, word: word, given: s.m.Now(), date: date}
	switch {
	case l == nil:
		done(notLeading())
	case l.keeper.refusesOrder(o.given, o) != nil:
		done(l.keeper.refusesOrder(o.given, o))
	case l.ordered != nil:
		done(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "another failover is being decided; try again in a moment"))
	default:
		l.ordered = done
		l.keeper.order = o
		l.beat()
	}
}

// Vouch tells the region to go on without the other's confirmation, at the directory's leader.
func (s *Service) Vouch(done func(*pb.Error)) {
	l := s.leadership()
	switch {
	case l == nil:
		done(notLeading())
	case l.keeper.refusesAlone() != nil:
		done(l.keeper.refusesAlone())
	case l.keeper.refusesForPredecessor(s.m.Now()) != nil:
		done(l.keeper.refusesForPredecessor(s.m.Now()))
	case len(l.vouches) >= waitingVouches:
		done(pb.Errorf(pb.Code_CODE_OVERLOADED, "a vouch is already being recorded; try again in a moment"))
	default:
		if len(l.vouches) == 0 {
			l.vouchGiven = s.m.Now()
		}
		l.vouches, l.keeper.vouch = append(l.vouches, done), true
		l.advance()
	}
}

// Reinstate says that every shard has settled under the term. If this region is still the survivor in that
// term, the other may have leases again. leaderless says that some shards were passed over. It does nothing except at the directory's leader.
func (s *Service) Reinstate(term uint64, leaderless bool) {
	if l := s.leadership(); l != nil {
		l.keeper.settled, l.keeper.leaderless = term, leaderless
		l.advance()
	}
}

// ShardAt reports a shard's term, which any later takeover must exceed. The node passes it on to the directory's
// leader whenever it asks for its share of the lease. Call it on the loop.
func (s *Service) ShardAt(term uint64) { s.view.share.learnShardsTerm(term) }

// Outranked says that some shard cannot take over in the term, since its own is as high. If this region is still the survivor
// in that term, and the other stays silent, it takes over again. It does nothing except at the directory's leader.
func (s *Service) Outranked(term uint64) {
	if l := s.leadership(); l != nil && l.keeper.outranked != term {
		l.keeper.outranked, l.keeper.outrankedSince = term, s.m.Now()
	}
}

// Miscounted says that some shard will not carry out the takeover of the term, though no rival has won: see Skip. If this region is still the survivor
// in that term, it takes over again. It does nothing except at the directory's leader.
func (s *Service) Miscounted(term uint64) {
	if l := s.leadership(); l != nil {
		l.keeper.miscounted = term
	}
}

// answerOrder ends the operator's order if its fate is known. It refuses only while no swap is in
// flight, so that a refusal means that nothing changed.
func (l *leadership) answerOrder() {
	k := l.keeper
	switch {
	case k.order == nil:
	case k.orderFulfilled(l.s.m.Now()):
		l.endOrder(nil)
	case k.waiting() && !l.swapping && k.witnessMissedOrder(l.s.m.Now()):
		l.endOrder(needsWitnessStopped(k.region))
	case k.waiting(): // for the witness, or for a founding on empty disks, which the order has let in, to confirm it
	case l.swapping || k.order.word == WitnessStoppedToo || k.overridden(l.s.m.Now()) || k.mayYetRenew(l.s.m.Now()):
	case k.twoSites():
		l.endOrder(needsConfirmDown(k.region, "there is no witness to vote"))
	case l.s.m.Now().Sub(k.order.given) < limits.VoteWait:
	case k.order.word == RegionDown:
		l.endOrder(pb.Errorf(pb.Code_CODE_CONFLICT, "the witness has not recorded the order, and may renew %s's lease when that comes back; "+
			"stop or restart the witness, then repeat with witness_stopped", k.region.Other().Name()))
	case !k.share.present(l.s.m.Now()):
		l.endOrder(needsConfirmDown(k.region, k.region.Name()+" was itself down and may have been taken over without the witness's vote"))
	default:
		l.endOrder(needsConfirmDown(k.region, "the witness did not give its vote"))
	}
}

// dropStaleWords runs before each amendment, so none rests on a word that its giver has given up on.
// An earlier one that failed may yet be applied.
//
// Nothing can be taken out of the directory's log again, and hung disks can keep it there for minutes. So an order first
// has the directory commit an amendment that changes nothing, and goes ahead only if it is still fresh after that. The disks may yet hang
// between the two. The region then concedes nothing, so the other, which was down, stays fenced as if the takeover were done.
func (l *leadership) dropStaleWords(now machine.Instant) {
	l.keeper.forgetOldWords(now)
	stale := func() *pb.Error {
		return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "the directory could not record it in time; look at the status, and send it again")
	}
	if k := l.keeper; k.order != nil && !k.orderFulfilled(now) && now.Sub(k.order.given) >= WordLasts {
		l.endOrder(stale())
	}
	if k := l.keeper; k.order != nil && !k.order.decided {
		if refusal := k.refusesIncomplete(now, k.order); refusal != nil {
			l.endOrder(refusal)
		}
	}
	if l.keeper.vouch && now.Sub(l.vouchGiven) >= WordLasts {
		l.keeper.vouch = false
		l.answerVouches(stale())
	}
}

func (l *leadership) endOrder(err *pb.Error) {
	done := l.ordered
	l.ordered, l.keeper.order = nil, nil
	done(err)
}

func (l *leadership) answerVouches(err *pb.Error) {
	waiting := l.vouches
	l.vouches = nil
	for _, done := range waiting {
		done(err)
	}
}

// abandon answers those who still wait when the leadership ends.
func (l *leadership) abandon() {
	lost := func() *pb.Error {
		return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "the directory changed leader meanwhile; send the request again")
	}
	if l.ordered != nil {
		l.endOrder(lost())
	}
	l.answerVouches(lost())
}

func notLeading() *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the directory is choosing a leader; try again in a moment")
}

func needsConfirmDown(survivor pb.Region, why string) *pb.Error {
	return pb.Errorf(pb.Code_CODE_CONFLICT, "%s, so nothing can stop %s from writing; make sure that it is down, "+
		"then repeat with confirm_down", why, survivor.Other().Name())
}
