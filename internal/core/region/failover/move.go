package failover

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// window is how many shards work on one operation at once.
	window = 128
	// timeout is how long a shard may go on saying conflict, as it does while the other region is
	// behind, before the operation gives it up.
	timeout = 30 * time.Second
	// firstContact is how long a new leader of the directory may take to hear the other region's.
	firstContact = time.Second
)

// progress is a leader's memory of a move or failback. The next leader does without it.
type progress struct {
	tenants map[uint32][]string
	tries   map[uint32]*try
	busy    int
	// review is the survey that follows the last shard's answer, and reviewed says that every shard concerned was in it.
	review   try
	reviewed bool
}

// try is how one shard is getting on.
type try struct {
	busy bool
	// ended is when the last try did, and conflicts is when an unbroken run of conflicts began.
	ended, conflicts machine.Instant
	// refusal, once set, is why the order is being cancelled.
	refusal *pb.Error
}

func (j *job) order(shard uint32) ownership.Order {
	var since ownership.OrderPoint
	if terms, orders := j.record.GetShardTerms(), j.record.GetLastOrders(); int(shard) < min(len(terms), len(orders)) {
		since = ownership.OrderPoint{Term: ownership.Term(terms[shard]), LastOrder: orders[shard]}
	}
	return ownership.Order{
		Since:    since,
		ID:       j.record.GetOrder(),
		To:       j.record.GetTo(),
		Tenants:  j.tenants[shard],
		Failback: j.record.GetOperation().GetKind() == kindFailback,
	}
}

// advance does what is due for a job, and saves it if it has changed.
func (l *leadership) advance(j *job) {
	standing := l.lease.Standing()
	overtaken := j.record.GetTerm() < standing.Term || standing.Deposed == l.region && j.record.GetTerm() == standing.Term
	pending := len(j.record.GetPending()) > 0
	switch {
	case j.stored && j.isDeletion():
		l.advanceDeletion(j)
	case !j.stored || !j.running() || standing.Term == 0 || standing.Waiting:
	case j.record.GetOperation().GetKind() == kindFailover: // the shards do it, and watchTakeover follows
		if overtaken {
			j.end(stateFailed, describeTakeover(standing))
		}
	case j.isReplay():
		l.advanceReplay(j)
	case pending && overtaken && standing.Deposed.Valid():
		// Its last orders may have been carried out, and only the rejoin tells which of them are stranded.
		j.wait(describeTakeover(standing) + "; " + pb.UntilTheRejoin)
	case pending && j.record.GetTo() != l.region && standing.LinkUp && !l.remoteLed():
		if j.record.GetOperation().GetDetail() == "" {
			j.wait(l.remoteUnled())
		}
	case pending:
		l.dispatch(j, overtaken)
	case j.record.GetForgotten() != "":
		j.end(stateUnknown, j.record.GetForgotten())
	case j.record.GetRefusal() != "":
		j.end(stateFailed, j.record.GetRefusal())
	case !j.reviewed && len(j.tenants) != 1: // a single shard has only just answered
		l.reviewShards(j)
	default:
		// Tenants may have been created or moved since the dry run counted them.
		j.record.Operation.Total = j.record.GetOperation().GetDone()
		j.end(stateDone, "")
	}
	l.save(j)
}

// reviewShards asks the shards for their terms once all have answered. One may have answered long before the last, and have taken
// its tenants back since, to re-seed its peer shard. The directory hears of no such takeover.
func (l *leadership) reviewShards(j *job) {
	if j.review.busy || l.m.Now().Sub(j.review.ended) < tickEvery {
		return
	}
	j.review.busy = true
	l.shards.Survey(func(shards []*pb.ShardStatus) {
		l.m.Soon(func() {
			if l.over() || !j.running() {
				return
			}
			j.review, j.reviewed = try{ended: l.m.Now()}, true
			for i, report := range shards {
				switch shard := uint32(i); {
				case j.order(shard).Since.Term == 0: // the order does not concern it
				case report != nil:
					j.noteTakenBack(shard, ownership.Term(report.GetExactTerm()))
				case j.reviewed:
					j.reviewed = false
					j.wait(fmt.Sprintf("shard %d did its part, but has no leader to say that this still stands", shard))
				}
			}
			l.advance(j)
		})
	})
}

// noteTakenBack fails the operation if a shard that did its part has since been taken over by the side that is not the target.
func (j *job) noteTakenBack(shard uint32, term ownership.Term) {
	if since := j.order(shard).Since.Term; since != 0 && term > since && term.Survivor() != j.record.GetTo() {
		why := fmt.Sprintf("shard %d did its part, but %s has since taken its tenants over; a failback will bring them home", shard, term.Survivor().Name())
		j.record.Refusal = cmp.Or(j.record.GetRefusal(), why)
	}
}

func describeTakeover(standing lease.Standing) string {
	return fmt.Sprintf("%s was taken over in term %d", standing.Survivor.Other().Name(), standing.Term)
}

func (j *job) wait(why string) {
	if o, detail := j.record.GetOperation(), "waiting: "+why; o.GetDetail() != detail {
		o.Detail, j.dirty = detail, true
	}
}

// dispatch fills the window with shards that have not been tried in the last tick. After a takeover it only has them say what they did.
func (l *leadership) dispatch(j *job, overtaken bool) {
	if j.tries == nil {
		j.tries = map[uint32]*try{}
	}
	for _, shard := range j.record.GetPending() {
		if j.busy >= window {
			return
		}
		t := cmp.Or(j.tries[shard], &try{})
		if t.busy || t.ended != 0 && l.m.Now().Sub(t.ended) < tickEvery {
			continue
		}
		j.tries[shard], t.busy = t, true
		j.busy++
		order := j.order(shard)
		order.Cancel = overtaken || t.refusal != nil
		l.shards.Move(shard, order, func(tenants uint64, now ownership.OrderPoint, err *pb.Error) {
			// The answer may have come at once, in the middle of this loop.
			l.m.Soon(func() {
				if !l.over() && j.running() {
					j.answered(l.m.Now(), shard, tenants, now, err)
					l.advance(j)
				}
			})
		})
	}
}

// answered takes a shard's answer. A timeout or a cut ends nothing: the order may be in the shard's
// log already, and only asking again can tell. Nor does a refusal that may not last, until the shard has cancelled the order.
func (j *job) answered(now machine.Instant, shard uint32, tenants uint64, point ownership.OrderPoint, err *pb.Error) {
	t, o := j.tries[shard], j.record.GetOperation()
	t.busy, t.ended = false, now
	j.busy--
	if err.GetCode() == pb.Code_CODE_CONFLICT {
		t.conflicts = cmp.Or(t.conflicts, now)
	} else {
		t.conflicts = 0
	}
	since := j.order(shard).Since.Term
	takenOver := since != 0 && point.Term > since
	switch {
	case err == nil && point.Unfinished:
		t.ended = 0 // The next step need not wait for a tick.
		return
	case err == nil:
		o.Done += tenants
		o.Total, o.Detail = max(o.GetTotal(), o.GetDone()), ""
		j.noteTakenBack(shard, point.Term)
	case err.GetCode() == pb.Code_CODE_NOT_FOUND:
		why := fmt.Sprintf("shard %d cannot tell whether it moved its tenants: %s; see where they are, and order again", shard, err.GetDetail())
		j.record.Forgotten = cmp.Or(j.record.GetForgotten(), why)
	case err.GetCode() == pb.Code_CODE_INVALID:
		o.Done += tenants // A failback may have taken some steps.
		why := err.GetDetail()
		if t.refusal != nil {
			why = t.refusal.GetDetail() + "; " + why
		} else if takenOver {
			why = "it was taken over or re-seeded; " + why
		}
		j.record.Refusal = cmp.Or(j.record.GetRefusal(), fmt.Sprintf("shard %d did not move its tenants: %s", shard, why))
	case err.GetCode() == pb.Code_CODE_TENANT_NOT_FOUND || t.conflicts != 0 && now.Sub(t.conflicts) >= timeout:
		t.refusal = err.CloneVT()
		j.wait(fmt.Sprintf("shard %d is giving up, which both regions must record: %s", shard, err.GetDetail()))
		return
	default:
		if o.GetDetail() == "" {
			o.Detail, j.dirty = fmt.Sprintf("waiting for shard %d: %s", shard, err.GetDetail()), true
		}
		return
	}
	j.record.Pending = slices.DeleteFunc(j.record.GetPending(), func(s uint32) bool { return s == shard })
	j.dirty = true
}
