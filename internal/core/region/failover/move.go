package failover

import (
	"cmp"
	"fmt"
	"slices"
	"time"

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
}

// try is how one shard is getting on.
type try struct {
	busy bool
	// ended is when the last try did, and conflicts is when an unbroken run of conflicts began.
	ended, conflicts machine.Instant
}

func (j *job) order(shard uint32) ownership.Order {
	var since ownership.Mark
	if terms, orders := j.record.GetShardTerms(), j.record.GetLastOrders(); int(shard) < min(len(terms), len(orders)) {
		since = ownership.Mark{Term: ownership.Term(terms[shard]), LastOrder: orders[shard]}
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
	switch {
	case !j.stored || !j.running() || standing.Term == 0 || standing.Waiting:
	case standing.Deposed == l.region && j.record.GetTerm() <= standing.Term:
		j.end(stateFailed, fmt.Sprintf("%s was taken over in term %d, and %s owns every tenant",
			l.region.Name(), standing.Term, l.region.Other().Name()))
	case j.record.GetTerm() < standing.Term:
		j.end(stateFailed, fmt.Sprintf("%s took over every tenant in term %d; nothing more will be moved",
			standing.Survivor.Name(), standing.Term))
	case j.record.GetOperation().GetKind() == kindFailover: // the shards do it, and watchTakeover follows
	case len(j.record.GetPending()) > 0 && j.record.GetTo() != l.region && standing.LinkUp && !l.remoteLed():
		if o := j.record.GetOperation(); o.GetDetail() == "" {
			o.Detail, j.dirty = "waiting: "+l.remoteUnled(), true
		}
	case len(j.record.GetPending()) > 0:
		l.dispatch(j)
	case j.record.GetRefusal() != "":
		j.end(stateFailed, j.record.GetRefusal())
	default:
		// Tenants may have been created or moved since the dry run counted them.
		j.record.Operation.Total = j.record.GetOperation().GetDone()
		j.end(stateDone, "")
	}
	l.save(j)
}

// dispatch fills the window with shards that have not been tried in the last tick.
func (l *leadership) dispatch(j *job) {
	if j.tries == nil {
		j.tries = map[uint32]*try{}
	}
	for _, shard := range j.record.GetPending() {
		if j.busy >= window {
			return
		}
		t := cmp.Or(j.tries[shard], &try{})
		if t.busy || l.m.Now().Sub(t.ended) < tickEvery {
			continue
		}
		j.tries[shard], t.busy = t, true
		j.busy++
		l.shards.Move(shard, j.order(shard), func(tenants uint64, _ ownership.Mark, err *pb.Error) {
			// The answer may have come at once, in the middle of this loop.
			l.m.Soon(func() {
				if !l.over() && j.running() {
					j.answered(l.m.Now(), shard, tenants, err)
					l.advance(j)
				}
			})
		})
	}
}

// answered takes a shard's answer. A timeout or a cut ends nothing: the order may be in the shard's
// log already, and only asking again can tell.
func (j *job) answered(now machine.Instant, shard uint32, tenants uint64, err *pb.Error) {
	t, o := j.tries[shard], j.record.GetOperation()
	t.busy, t.ended = false, now
	j.busy--
	if err.GetCode() == pb.Code_CODE_CONFLICT {
		t.conflicts = cmp.Or(t.conflicts, now)
	} else {
		t.conflicts = 0
	}
	switch {
	case err == nil:
		o.Done += tenants
		o.Total, o.Detail = max(o.GetTotal(), o.GetDone()), ""
	case final(err) || t.conflicts != 0 && now.Sub(t.conflicts) >= timeout:
		j.record.Refusal = cmp.Or(j.record.GetRefusal(), fmt.Sprintf("shard %d did not move its tenants: %s", shard, err.GetDetail()))
	default:
		if o.GetDetail() == "" {
			o.Detail, j.dirty = fmt.Sprintf("waiting for shard %d: %s", shard, err.GetDetail()), true
		}
		return
	}
	j.record.Pending = slices.DeleteFunc(j.record.GetPending(), func(s uint32) bool { return s == shard })
	j.dirty = true
}

func final(err *pb.Error) bool {
	return err.GetCode() == pb.Code_CODE_INVALID || err.GetCode() == pb.Code_CODE_TENANT_NOT_FOUND
}
