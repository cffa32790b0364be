package reads

import (
	"bytes"
	"cmp"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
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
	// now has made nothing. The queues make the tenant's items, by force and as a bulk replay would.
	now              *apply.Rehearsal
	forced, unforced queue
}

// queue is a rehearsal that makes a tenant's items in order.
type queue struct {
	*apply.Rehearsal
	force bool
	next  []byte // the name from which on it has yet to try them
	stuck bool
}

// forecast takes an open write, described with the conflict of its verdict.
func (f *forecaster) forecast(described *pb.StrandedWrite, name []byte) {
	if tenant := apply.TenantOfItem(name); tenant != f.tenant {
		*f = forecaster{Reading: f.Reading, tenant: tenant, forced: queue{force: true}}
	}
	item, refusal := f.tryNow(name)
	if item == nil {
		return
	}
	if f.Allows(release.Rolling) {
		described.ForceRefusal = refusal.GetDetail()
	}
	now := f.now.ObstacleIn(refusal, item)
	blocked := now != apply.Obstacle{}
	if !blocked && (described.Conflict == rules.NoConflict || !f.now.MayBecomeRefused(item)) {
		return
	}
	inTurn := f.obstacleInTurn(name)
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
func (f *forecaster) obstacleInTurn(name []byte) apply.Obstacle {
	if !f.advance(&f.forced, name) {
		return apply.Obstacle{}
	}
	item, refusal := f.forced.DryReplay(name, true)
	inTurn := f.forced.ObstacleIn(refusal, item)
	if f.failed(f.forced.Rehearsal) || inTurn == (apply.Obstacle{}) || !f.advance(&f.unforced, name) {
		return apply.Obstacle{}
	}
	if _, refusal := f.unforced.DryReplay(name, false); f.failed(f.unforced.Rehearsal) || refusal == nil {
		return apply.Obstacle{}
	}
	return inTurn
}

// advance has a queue try the items before one, and reports whether it got that far.
func (f *forecaster) advance(q *queue, to []byte) bool {
	if q.Rehearsal == nil {
		q.Rehearsal, q.next = f.begin(), ledger.Prefix(f.tenant, 0, 0)
	}
	if q.stuck || q.Rehearsal == nil {
		return false
	}
	names := q.OpenBetween(q.next, to)
	q.next, q.stuck = bytes.Clone(to), len(names) > apply.MostItemsAhead
	for _, name := range names {
		if q.stuck = q.stuck || !q.CanGoOn(); q.stuck {
			break
		}
		// To force a creation would declare two tenants to be one.
		if item := q.OpenItem(name); item != nil {
			_ = q.Replay(item, q.force && !ledger.IsCreation(item)) // One that is refused stays open.
		}
	}
	q.stuck = f.failed(q.Rehearsal) || q.stuck
	return !q.stuck
}

// failed reports whether a rehearsal could not read something. Damage ends only the rehearsal, and not the read.
func (r *Reading) failed(h *apply.Rehearsal) bool {
	if !apply.IsDamage(h.Err) {
		r.Check(h.Err)
	}
	return h.Err != nil
}
