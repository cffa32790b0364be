package failover

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/core/region/failover/failoverpb"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// self is the actor of what no operator ordered.
const self = "homeport"

// cutSurveyEvery paces surveys during a cut, which may become a takeover, and while a deposed region is away.
const cutSurveyEvery = 2 * time.Second

// leaderlessWait is how long a reinstatement waits for shards of the survivor that have no leader.
const leaderlessWait = 30 * time.Second

// reseedHint ends the detail of a takeover that cannot finish without an operator.
const reseedHint = "; waiting for shards that the other region was re-seeding: if it will not return, run `homeport recover`"

// restartHint ends it if the shards wait for a region that is silent to confirm them.
const restartHint = "; waiting for shards that restarted: if the other region will not return, run `homeport recover`"

// watch is what a leader knows of takeovers. Package lease decides them (lease/takeover.go) and each shard commits its
// own (decide.go), so there is only their progress to record and their end to notice.
type watch struct {
	// takeover is the latest operation of that kind.
	takeover *job
	// theirs is how many tenants the other region owned at the last survey.
	theirs    uint64
	surveying bool
	surveyed  machine.Instant
	// reinstated is the last term whose end this leader has put in the audit trail.
	reinstated uint64
	// reinstatable is since when only shards without a leader have held a reinstatement up, or zero.
	reinstatable machine.Instant
}

func (l *leadership) failover(actor string, r *pb.FailoverRequest, reply func(*pb.Response)) {
	there := l.region.Other().Name()
	switch {
	case !r.GetFrom().Valid():
		reply(pb.Errorf(pb.Code_CODE_INVALID, "from must be east or west").Response())
	case r.GetFrom() == l.region:
		reply(pb.Errorf(pb.Code_CODE_CONFLICT, "a failover is carried out by the survivor; send it to %s", there).Response())
	case r.GetWitnessStopped() && !r.GetConfirmDown():
		reply(pb.Errorf(pb.Code_CODE_INVALID, "witness_stopped means nothing without confirm_down").Response())
	case r.GetDryRun():
		l.plan(actor, reply)
	default:
		reason, word := "ordered by "+actor, lease.NoWord
		if r.GetConfirmDown() {
			reason, word = reason+", who confirmed that "+there+" is down", lease.RegionDown
		}
		if r.GetWitnessStopped() {
			reason, word = reason+" and the witness stopped", lease.WitnessStoppedToo
		}
		given := l.m.Now()
		l.survey(func(shards []*pb.ShardStatus) {
			if l.m.Now().Sub(given) >= lease.WordLasts {
				reply(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the order was held up, and may no longer be meant; send it again").Response())
				return
			}
			standing := l.lease.Standing()
			again := l.gaveTenantsBack(standing, shards) ||
				word != lease.NoWord && l.mayHaveForgottenItsWrites(standing, shards) ||
				word != lease.NoWord && l.leftAgain(standing, shards) ||
				l.vouchIsSpent(standing, word, shards)
			if word != lease.NoWord && r.GetUnixMs() == 0 && again {
				reply(lease.NeedsDate(l.region).Response())
				return
			}
			if again {
				l.lease.Miscounted(standing.Term)
			}
			l.lease.TakeOver(reason, word, lease.DateOf(r.GetUnixMs()), func(err *pb.Error) {
				l.ordered(actor, reason, err, reply)
			})
		})
	}
}

// gaveTenantsBack reports whether some shard of this survivor has been re-seeded since it took over. That gave its
// tenants to the deposed region, which cannot write them. The other directory answers, and would have told of a rival
// takeover.
func (l *leadership) gaveTenantsBack(standing lease.Standing, shards []*pb.ShardStatus) bool {
	return standing.Deposed == l.region.Other() && standing.RemoteDirectoryUp &&
		slices.ContainsFunc(shards, func(s *pb.ShardStatus) bool {
			return s.GetTerm() >= standing.Term && s.GetTenantsOwned() < s.GetTenants()
		})
}

// mayHaveForgottenItsWrites reports whether some shard of this survivor has restarted since it took over, and cannot be
// confirmed. If its disks are old, a vouch for the region is false. It can go on as all that is left only by a
// takeover, which raises its epochs.
//
// That takeover needs a new term even if the shard has forgotten this one. It may have carried this one out from the
// same old disks, under the same epochs.
func (l *leadership) mayHaveForgottenItsWrites(standing lease.Standing, shards []*pb.ShardStatus) bool {
	allTookOver := l.takeover != nil && l.takeover.record.GetTerm() == standing.Term && !l.takeover.running()
	return standing.Deposed == l.region.Other() && !standing.RemoteDirectoryUp &&
		slices.ContainsFunc(shards, func(s *pb.ShardStatus) bool {
			return (allTookOver || s.GetTerm() >= standing.Term) && s.GetState() == "waiting"
		})
}

// vouchIsSpent reports whether some shard lacks a takeover that shards have been vouched for in, and so may need a new
// term: see Facts.NeedsNewTerm. No rival can be outranked by that if the other region is down, or its directory
// answers.
func (l *leadership) vouchIsSpent(standing lease.Standing, word lease.Word, shards []*pb.ShardStatus) bool {
	noRival := word != lease.NoWord || standing.RemoteDirectoryUp
	return standing.Deposed == l.region.Other() && standing.DisksVouched && noRival &&
		slices.ContainsFunc(shards, func(s *pb.ShardStatus) bool {
			return s != nil && ownership.TermOf(s.GetTerm(), s.GetRuler()) < ownership.TermOf(standing.Term, l.region)
		})
}

// leftAgain reports whether the deposed region has fallen silent after some shard had rejoined. Until a new term opens
// that shard's fork again, its change feed and its deletions wait for the region, and it cannot abandon its log.
func (l *leadership) leftAgain(standing lease.Standing, shards []*pb.ShardStatus) bool {
	rejoined := func(s *pb.ShardStatus) bool { return s.GetTerm() == standing.Term && s.GetStrandedComplete() }
	silent := !standing.RemoteDirectoryUp && !slices.ContainsFunc(shards, (*pb.ShardStatus).GetLinked)
	return standing.Deposed == l.region.Other() && silent && slices.ContainsFunc(shards, rejoined)
}

// ordered answers an operator's order. If the region ruled already, it is with that takeover.
func (l *leadership) ordered(actor, reason string, err *pb.Error, reply func(*pb.Response)) {
	if err == nil && l.over() {
		err = leaderChanged()
	}
	if err != nil {
		reply(err.Response())
		return
	}
	l.directory.Audit(actor, kindFailover, reason)
	j := l.recordTakeover(l.lease.Standing())
	if j.stored {
		reply(l.Operation(j.record.GetOperation().GetId()))
	} else {
		j.callers = append(j.callers, reply)
	}
}

// recordTakeover returns the operation for this region's failover term, and begins it if there is none.
// One that is still running goes on under the new term, since the region has taken over again in order to finish it.
func (l *leadership) recordTakeover(standing lease.Standing) *job {
	switch j := l.takeover; {
	case j != nil && j.record.GetTerm() == standing.Term:
		return j
	case j != nil && j.running():
		j.record.Term, j.dirty = standing.Term, true
	default:
		o := &pb.Operation{Kind: kindFailover, Total: l.theirs, Detail: standing.Reason}
		l.takeover = l.begin(&failoverpb.Record{Operation: o, Term: standing.Term, To: l.region}, nil)
	}
	l.directory.Audit(self, "takeover", fmt.Sprintf("term %d, from %s: %s", standing.Term, l.region.Other().Name(),
		standing.Reason))
	l.advance(l.takeover)
	return l.takeover
}

// watchTakeover surveys the shards while there is a takeover to expect, follow or end.
func (l *leadership) watchTakeover() {
	standing := l.lease.Standing()
	if standing.Term == 0 || standing.Waiting {
		return
	}
	rules := standing.Deposed == l.region.Other()
	if rules {
		l.recordTakeover(standing)
	}
	if !rules || !standing.LinkUp {
		l.reinstatable = 0
	}
	following := l.takeover != nil && l.takeover.running()
	expecting := !standing.LinkUp && l.m.Now().Sub(l.surveyed) >= cutSurveyEvery
	ending := rules && standing.LinkUp
	if l.surveying || !following && !expecting && !ending {
		return
	}
	l.surveying = true
	l.survey(func(shards []*pb.ShardStatus) {
		l.surveying = false
		if l.over() {
			return
		}
		if slices.ContainsFunc(shards, func(s *pb.ShardStatus) bool { return l.refuses(s, standing) }) {
			l.lease.Miscounted(standing.Term)
			return
		}
		outranks := func(s *pb.ShardStatus) bool { return l.outranks(s, standing) }
		if rules && slices.ContainsFunc(shards, outranks) {
			l.lease.Outranked(standing.Term)
			return
		}
		// The vote rules out a rival, which a new term would outrank. A shard that waits needs an operator's order.
		waits := func(s *pb.ShardStatus) bool { return s != nil && s.GetState() != "serving" }
		if standing.Elected && l.leftAgain(standing, shards) && !slices.ContainsFunc(shards, waits) {
			l.lease.Outranked(standing.Term)
		}
		if rules {
			l.reinstate(standing, shards)
		}
		if l.takeover != nil && l.takeover.running() {
			l.follow(l.takeover, shards)
		}
	})
}

func (l *leadership) survey(done func([]*pb.ShardStatus)) {
	l.shards.Survey(func(shards []*pb.ShardStatus) {
		l.surveyed, l.theirs = l.m.Now(), 0
		var backlog uint64
		for _, s := range shards {
			l.theirs += s.GetTenants() - s.GetTenantsOwned()
			backlog += s.GetBacklogEvents()
			l.lease.ShardAt(s.GetTerm()) // an order must not wait for the shard's own node to pass it on
		}
		if !slices.Contains(shards, nil) {
			l.lease.TellBacklog(backlog)
		}
		done(shards)
	})
}

// refuses reports whether a shard that is below this region's takeover will not carry it out. See lease.Skip.
func (l *leadership) refuses(s *pb.ShardStatus, standing lease.Standing) bool {
	return standing.Skip.Miscounts(s.GetTerm()) &&
		ownership.TermOf(s.GetTerm(), s.GetRuler()) < ownership.TermOf(standing.Term, l.region)
}

// outranks reports whether a shard has ignored this region's takeover because its own term is as high. That is no fault
// while the other region's directory answers: it either tells of a later failover term, or is reinstated and writes.
func (l *leadership) outranks(s *pb.ShardStatus, standing lease.Standing) bool {
	theirs, ours := ownership.TermOf(s.GetTerm(), s.GetRuler()), ownership.TermOf(standing.Term, l.region)
	undone := s.GetTenantsOwned() < s.GetTenants() || standing.Skip.Fences(s.GetTakeoverId())
	return !standing.RemoteDirectoryUp && (theirs > ours || theirs == ours && undone)
}

// reinstate ends a takeover once no shard has anything of it left to exchange. A region whose directory
// is silent stays deposed, or it would be taken over again at once.
//
// A shard that has no leader here is not awaited for ever, since its peer shard may be the only sound copy, and a
// deposed region cannot take over. That peer shard stays fenced by its own term: see mirror/upkeep.go. If the takeover
// left out terms, so does the shard here: see lease.Standing.PassedOver.
func (l *leadership) reinstate(standing lease.Standing, shards []*pb.ShardStatus) {
	unsettled := func(s *pb.ShardStatus) bool {
		lostTie := s.GetTerm() == standing.Term && s.GetRuler() == pb.West && l.region == pb.East // it is yet to take over
		return s != nil && (s.GetTerm() < standing.Term || lostTie || !s.GetSettled())
	}
	if !standing.OldLeaseExpired || !standing.RemoteDirectoryUp || len(shards) == 0 ||
		slices.ContainsFunc(shards, unsettled) {
		l.reinstatable = 0
		return
	}
	l.reinstatable = cmp.Or(l.reinstatable, l.m.Now())
	leaderless := slices.Contains(shards, nil)
	if leaderless && l.m.Now().Sub(l.reinstatable) < leaderlessWait {
		return
	}
	l.lease.Reinstate(standing.Term, leaderless)
	if l.reinstated != standing.Term {
		l.reinstated = standing.Term
		l.directory.Audit(self, "reinstatement",
			fmt.Sprintf("%s has rejoined in term %d", l.region.Other().Name(), standing.Term))
	}
}

// follow records how far the shards have taken over.
func (l *leadership) follow(j *job, shards []*pb.ShardStatus) {
	var left uint64
	finished := len(shards) > 0
	reseeding := false
	restarted := false
	for _, s := range shards {
		finished = finished && !s.GetHandoversPending()
		if s.GetTerm() < j.record.GetTerm() {
			left += s.GetTenants() - s.GetTenantsOwned()
			finished, reseeding = false, reseeding || s.GetState() == "reseeding"
			restarted = restarted || s.GetState() == "waiting" || s.GetState() == "rejoining"
		}
	}
	if finished {
		l.finish(j)
		return
	}
	if standing := l.lease.Standing(); !standing.Deposed.Valid() && standing.Term == j.record.GetTerm() &&
		!slices.Contains(shards, nil) {
		j.end(stateFailed, fmt.Sprintf("some shards had no leader until %s was back, and their tenants have stayed where they were", l.region.Other().Name()))
		l.save(j)
		return
	}
	o := j.record.GetOperation()
	total := max(o.GetTotal(), left)
	if done := total - left; !slices.Contains(shards, nil) && (done > o.GetDone() || total > o.GetTotal()) {
		o.Done = max(done, o.GetDone())
		o.Total = total
		j.dirty = true
	}
	detail := o.GetDetail()
	if reseeding {
		detail = withoutHint(detail) + reseedHint
	} else if restarted && !l.lease.Standing().LinkUp {
		detail = withoutHint(detail) + restartHint
	}
	if detail != o.GetDetail() {
		o.Detail, j.dirty = detail, true
	}
	l.save(j)
}

func withoutHint(detail string) string {
	return strings.TrimSuffix(strings.TrimSuffix(detail, reseedHint), restartHint)
}

// finish ends a takeover with the shards' own count of the tenants that they took.
func (l *leadership) finish(j *job) {
	l.surveying = true
	request := &pb.Request{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}}
	l.shards.Do(self, request, func(r *pb.Response) {
		l.surveying = false
		if l.over() || !j.running() || r.GetError() != nil {
			return
		}
		o := j.record.GetOperation()
		for _, t := range r.GetListTakeovers().GetItems() {
			if t.GetTerm() == j.record.GetTerm() && t.GetFrom() == l.region.Other() {
				o.Total = t.GetTenants()
			}
		}
		o.Done = o.GetTotal()
		j.end(stateDone, withoutHint(o.GetDetail()))
		l.save(j)
	})
}
