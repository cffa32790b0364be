package shard

import (
	"bytes"
	"cmp"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An item's conflict tells a reconciler what to do with it. A verdict (conflict.go) says only what has happened to its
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

// mostItemsAhead bounds the open items that a page rehearses before its own.
const mostItemsAhead = 10_000

// obstacle is a lasting refusal of a replay, as a conflict. It is zero if there is none.
type obstacle struct {
	conflict pb.StrandedConflict
	record   string
}

// obstacleIn leaves out a refusal that will pass, and one that is about the tenant, which the verdict names.
func (c *change) obstacleIn(refusal *pb.Error, item *shardpb.Item) obstacle {
	if refusal == nil || c.errOtherTenant(item) != nil || !c.current(item.Write.Tenant).Exists() {
		return obstacle{}
	}
	switch refusal.Code {
	case pb.Code_CODE_QUOTA_EXCEEDED:
		return obstacle{conflict: conflictQuota}
	case pb.Code_CODE_PRECONDITION_FAILED, pb.Code_CODE_TOO_LARGE, pb.Code_CODE_CONFLICT:
		if len(refusal.Failed) > 0 {
			return obstacle{conflict: conflictGuard, record: refusal.Failed[0].Key}
		}
		return obstacle{conflict: conflictGuard}
	default:
		return obstacle{}
	}
}

// forecaster completes the conflicts of a page's items, which it must be given in order.
type forecaster struct {
	*reading
	tenant string
	// now has made nothing. The queues make the tenant's items, by force and as a bulk replay would.
	now              *rehearsal
	forced, unforced queue
}

// queue is a rehearsal that makes a tenant's items in order.
type queue struct {
	*rehearsal
	force bool
	next  []byte // the name from which on it has yet to try them
	stuck bool
}

// forecast takes an open write, described with the conflict of its verdict.
func (f *forecaster) forecast(described *pb.StrandedWrite, name []byte) {
	if tenant := tenantOfItem(name); tenant != f.tenant {
		*f = forecaster{reading: f.reading, tenant: tenant, forced: queue{force: true}}
	}
	item, refusal := f.tryNow(name)
	if item == nil {
		return
	}
	if f.Allows(release.Rolling) {
		described.ForceRefusal = refusal.GetDetail()
	}
	now := f.now.obstacleIn(refusal, item)
	blocked := now != obstacle{}
	if !blocked && (described.Conflict == noConflict || !f.now.mayBecomeRefused(item)) {
		return
	}
	inTurn := f.obstacleInTurn(name)
	// A commit is to be made in place of the items that it resolves, and the rehearsal has made those.
	standsIn := len(item.Write.Resolves) > 0 && inTurn != now
	if inTurn != (obstacle{}) && !standsIn {
		described.Conflict, described.ConflictKey = inTurn.conflict, inTurn.record
	} else if blocked && described.Conflict != conflictEarlier {
		described.Conflict, described.ConflictKey = conflictEarlier, cmp.Or(now.record, described.ConflictKey)
	}
}

// tryNow returns what force would be told now. It returns no item if that cannot be read.
func (f *forecaster) tryNow(name []byte) (*shardpb.Item, *pb.Error) {
	if f.now == nil {
		f.now = f.rehearseAsOwner(f.tenant)
	}
	if f.now == nil {
		return nil, nil
	}
	item, refusal := f.now.dryReplay(name, true)
	if f.failed(f.now) {
		f.now = nil
		return nil, nil
	}
	return item, refusal
}

// mayBecomeRefused spares plain writes the rehearsal of those before them.
func (c *change) mayBecomeRefused(loaded *shardpb.Item) bool {
	w := loaded.Write
	return w.Asked != nil || c.current(w.Tenant).Quota.OrDefault(c.defaultMaxBytes) != 0
}

// obstacleInTurn returns what would refuse force once the earlier items are made, unless a bulk replay makes the item.
func (f *forecaster) obstacleInTurn(name []byte) obstacle {
	if !f.advance(&f.forced, name) {
		return obstacle{}
	}
	item, refusal := f.forced.dryReplay(name, true)
	inTurn := f.forced.obstacleIn(refusal, item)
	if f.failed(f.forced.rehearsal) || inTurn == (obstacle{}) || !f.advance(&f.unforced, name) {
		return obstacle{}
	}
	if _, refusal := f.unforced.dryReplay(name, false); f.failed(f.unforced.rehearsal) || refusal == nil {
		return obstacle{}
	}
	return inTurn
}

// advance has a queue try the items before one, and reports whether it got that far.
func (f *forecaster) advance(q *queue, to []byte) bool {
	if q.rehearsal == nil {
		q.rehearsal, q.next = f.rehearseAsOwner(f.tenant), ledger.Prefix(f.tenant, 0, 0)
	}
	if q.stuck || q.rehearsal == nil {
		return false
	}
	names := q.openBetween(q.next, to)
	q.next, q.stuck = bytes.Clone(to), len(names) > mostItemsAhead
	for _, name := range names {
		if q.stuck = q.stuck || !q.canGoOn(); q.stuck {
			break
		}
		// To force a creation would declare two tenants to be one.
		if item := q.openItem(name); item != nil {
			_ = q.replay(item, q.force && !ledger.IsCreation(item)) // One that is refused stays open.
		}
	}
	q.stuck = f.failed(q.rehearsal) || q.stuck
	return !q.stuck
}

// openBetween names the open items from one name up to another. It stops once they are more than mostItemsAhead.
func (h *rehearsal) openBetween(from, to []byte) (names [][]byte) {
	h.Scan(h.Item(from), h.Item(to), func(key, value []byte) bool {
		var outline shardpb.ItemOutline
		h.Check(outline.UnmarshalVTUnsafe(value))
		if outline.State == ledger.Open {
			names = append(names, bytes.Clone(h.Rest(key)))
		}
		return h.Err == nil && len(names) <= mostItemsAhead
	})
	return names
}

// dryReplay returns an item with what its replay would be told, and makes nothing. It returns neither unless the item
// is open.
func (h *rehearsal) dryReplay(name []byte, force bool) (*shardpb.Item, *pb.Error) {
	item := h.openItem(name)
	if item == nil {
		return nil, nil
	}
	h.dry = true
	defer func() { h.dry = false }()
	return item, h.replay(item, force)
}

// failed reports whether a rehearsal could not read something. Damage ends only the rehearsal, and not the read.
func (r *reading) failed(h *rehearsal) bool {
	if !isDamage(h.Err) {
		r.Check(h.Err)
	}
	return h.Err != nil
}
