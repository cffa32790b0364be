package reads

import (
	"bytes"
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/selfcheck"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An item's conflict tells a reconciler what to do with it. A verdict (rules/ledger_verdict.go) says only what has happened to its
// records, so a listing also rehearses the replay. The first line that holds gives the conflict:
//
//	It would replay now, unforced                              none
//	Force would be refused once the earlier items are forced,  guard, or quota
//	  and a bulk replay would not make it either
//	Force would be refused now                                 earlier
//	Otherwise                                                  its verdict's
//
// Where the earlier items are too many to rehearse, or cannot be read, the second line is taken not to hold. So nobody
// is told to give up an item that might yet be made.

// forecaster completes the conflicts of a page's items, which it must be given in order.
type forecaster struct {
	*Reading
	tenant string
	// now has made nothing.
	now *apply.Rehearsal
	// operations is how many the item has that is being forecast.
	operations int
	queues
	// large says that the page has the node's turn for large queues, and crowded that another page had it.
	large, crowded bool
}

// queues make a tenant's items, by force and as a bulk replay would. They may outlast a page (ledger_pause.go).
type queues struct{ forced, unforced queue }

// queue is a rehearsal that makes a tenant's items in order.
type queue struct {
	*apply.Rehearsal
	force bool
	next  []byte // the name from which on it has yet to try them
	stuck bool
	// tried counts its items' operations. Until it goes on in another page, inherited is how many of them earlier pages tried.
	tried, inherited int
	// last is the outcome of the latest item that was asked about.
	last     outcome
	lastName []byte
}

// outcome is that of one replay.
type outcome struct {
	refused  bool
	obstacle apply.Obstacle
}

// forecast takes an open write, described with the conflict of its verdict.
func (f *forecaster) forecast(described *pb.StrandedWrite, name []byte) {
	if tenant := apply.TenantOfItem(name); tenant != f.tenant {
		f.tenant, f.now = tenant, nil
		f.queues = queues{forced: queue{force: true}}
		f.resume(name)
	}
	item, refusal := f.tryNow(name)
	if item == nil {
		return
	}
	f.operations = apply.OperationsOf(described.Ops)
	if f.Allows(release.Rolling) {
		described.ForceRefusal = refusal.GetDetail()
	}
	now := f.now.ObstacleIn(refusal, item)
	blocked := now != apply.Obstacle{}
	if !blocked && (described.Conflict == rules.NoConflict || !f.now.MayBecomeRefused(item)) {
		return
	}
	inTurn := f.obstacleInTurn(name, described.Conflict)
	// A commit is to be made in place of the items that it resolves, and the rehearsal has made those.
	standsIn := len(item.Write.Resolves) > 0 && inTurn != now
	if inTurn != (apply.Obstacle{}) && !standsIn {
		described.Conflict, described.ConflictKey = inTurn.Conflict, inTurn.Record
	} else if blocked && described.Conflict != rules.ConflictEarlier {
		described.Conflict, described.ConflictKey = rules.ConflictEarlier, cmp.Or(now.Record, described.ConflictKey)
	}
}

// begin returns another rehearsal for the tenant, or nil.
func (f *forecaster) begin() *apply.Rehearsal {
	h := f.rehearseAsOwner(f.tenant)
	if h != nil {
		h.BeginMemo()
	}
	return h
}

// tryNow returns what force would be told now. It returns no item if that cannot be read.
func (f *forecaster) tryNow(name []byte) (*shardpb.Item, *pb.Error) {
	if f.now == nil {
		f.now = f.begin()
	}
	if f.now == nil {
		return nil, nil
	}
	item, refusal := f.now.DryReplay(name, true)
	if f.failed(f.now) {
		f.now = nil
		return nil, nil
	}
	return item, refusal
}

// obstacleInTurn returns what would refuse force once the earlier items are made, unless a bulk replay makes the item.
// No replay of an earlier item ends the verdict `written`.
func (f *forecaster) obstacleInTurn(name []byte, verdict pb.StrandedConflict) apply.Obstacle {
	inTurn, tried := f.tryInTurn(&f.forced, name)
	written := verdict == rules.ConflictWritten
	if !tried || inTurn.obstacle == (apply.Obstacle{}) || written && !selfcheck.On() {
		return inTurn.obstacle
	}
	inBulk, tried := f.tryInTurn(&f.unforced, name)
	if written && tried && !inBulk.refused {
		panic("a bulk replay would make an item whose verdict is `written`")
	}
	if !written && !inBulk.refused {
		return apply.Obstacle{}
	}
	return inTurn.obstacle
}

// tryInTurn has a queue try the items up to one, and reports whether it got that far.
func (f *forecaster) tryInTurn(q *queue, name []byte) (_ outcome, tried bool) {
	if q.Rehearsal == nil {
		q.Rehearsal, q.next = f.begin(), ledger.Prefix(f.tenant, 0, 0)
	}
	if q.stuck || q.Rehearsal == nil {
		return outcome{}, false
	}
	if bytes.Equal(name, q.lastName) { // It did not fit in the page before.
		return q.last, true
	}
	earlier, operations := q.OpenBetween(q.next, name)
	q.stuck = q.inherited+operations > apply.MostOperationsAhead
	q.inherited = 0
	q.tried += operations + f.operations
	for _, other := range earlier {
		if q.stuck = q.stuck || !q.CanGoOn() || !f.mayGrow(q); q.stuck {
			break
		}
		q.try(other)
	}
	q.stuck = q.stuck || !f.mayGrow(q)
	if !q.stuck {
		q.last = q.try(name)
		q.lastName, q.next = bytes.Clone(name), slices.Concat(name, []byte{0})
	}
	if q.stuck = f.failed(q.Rehearsal) || q.stuck; q.stuck {
		return outcome{}, false
	}
	return q.last, true
}

// mayGrow reports whether a queue may make another item. Only one page of a node at a time has queues that are not
// small, so the node's memory does not grow with its callers. Another that needs them is crowded, and is read again.
func (f *forecaster) mayGrow(q *queue) bool {
	if f.large || q.IsSmall() {
		return true
	}
	moments := f.shard.Moments
	f.large = moments.hasLargePage.CompareAndSwap(false, true)
	if f.large {
		moments.paused.Store(nil)
	}
	f.crowded = f.crowded || !f.large
	return f.large
}

// end gives up the page's turn.
func (f *forecaster) end() {
	if f.large {
		f.shard.Moments.hasLargePage.Store(false)
	}
}

// try makes an item, unless it is refused, and then it stays open.
func (q *queue) try(name []byte) outcome {
	item := q.OpenItem(name)
	if item == nil {
		return outcome{}
	}
	// To force a creation would declare two tenants to be one.
	refusal := q.Replay(item, q.force && !ledger.IsCreation(item))
	return outcome{refusal != nil, q.ObstacleIn(refusal, item)}
}

// failed reports whether a rehearsal could not read something. Damage ends only the rehearsal, and not the read.
func (r *Reading) failed(h *apply.Rehearsal) bool {
	if !apply.IsDamage(h.Err) {
		r.Check(h.Err)
	}
	return h.Err != nil
}
