package reads

import (
	"cmp"
	"math"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A replica that has diverged, and may have led, sets aside all its writes (salvage/diverged.go). Its group has nearly
// all of them, and to force one of those would undo whatever was written since. So the leader files a write only if it
// sees that the group lacks it: the outbox or the idempotency keys reach back to the write and do not have it, or one
// of its records is older here. Where a later write or damage hides the answer, the listed loss and the replica's kept
// files stand for it.
//
// Once both are trimmed, nothing says which of two replicas has missed a write. So each item says that it may be
// in force.

// WithoutShared leaves out the items of a diverged replica, except for those whose writes the group is seen to lack.
func (r *Reading) WithoutShared(items []*shardpb.Item) []*shardpb.Item {
	if !slices.ContainsFunc(items, func(item *shardpb.Item) bool { return item.Diverged != nil }) {
		return items
	}
	logged := r.searchLogsFor(items)
	items = slices.DeleteFunc(items, func(item *shardpb.Item) bool {
		return item.Diverged != nil && !r.seenToLack(item, logged)
	})
	for _, item := range items {
		item.Diverged = nil
	}
	return items
}

type tenantAndKey struct{ tenant, key string }

// loggedWrites is what the group's logs say of some items.
type loggedWrites struct {
	// made says of each item's request whether the outbox has it.
	made map[uint64]bool
	// lastWritten has the latest write of either log to each of the items' records.
	lastWritten map[tenantAndKey]*keyspace.WritePlace
	// oldestMs is the time of the outbox's oldest write.
	oldestMs int64
	// whole says that no entry was damaged.
	whole bool
}

func (r *Reading) searchLogsFor(items []*shardpb.Item) *loggedWrites {
	l := &loggedWrites{
		made: map[uint64]bool{}, lastWritten: map[tenantAndKey]*keyspace.WritePlace{}, oldestMs: math.MaxInt64,
	}
	for _, item := range items {
		l.made[ledger.RequestOf(item.Write)] = false
		for _, op := range item.Write.Ops {
			l.lastWritten[tenantAndKey{item.Write.Tenant, op.Key}] = &keyspace.WritePlace{}
		}
	}
	s := rules.SourceOf(r.Apart()) // Damage must hold up no item.
	s.WritesIn(r.shard.Region, r.View.Outbox.Trimmed+1, func(_ uint64, e *shardpb.Entry) {
		l.oldestMs = min(l.oldestMs, e.UnixMs)
		if _, wanted := l.made[ledger.RequestOf(e)]; wanted {
			l.made[ledger.RequestOf(e)] = true
		}
		l.noteRecords(e)
	})
	s.WritesIn(r.shard.Region.Other(), r.View.Inbox.Trimmed+1, func(_ uint64, e *shardpb.Entry) { l.noteRecords(e) })
	l.whole = s.Err == nil
	return l
}

func (l *loggedWrites) noteRecords(e *shardpb.Entry) {
	for _, op := range e.Ops {
		if last := l.lastWritten[tenantAndKey{e.Tenant, op.Key}]; last != nil && !comesAfter(*last, e) {
			last.Epoch, last.Seq = e.Epoch, e.Seq
		}
	}
}

// comesAfter reports whether a place is later than a write's in their tenant's order.
func comesAfter(p keyspace.WritePlace, w *shardpb.Entry) bool {
	return cmp.Or(cmp.Compare(p.Epoch, w.Epoch), cmp.Compare(p.Seq, w.Seq)) > 0
}

func (r *Reading) seenToLack(item *shardpb.Item, logged *loggedWrites) bool {
	w, shownOps := item.Write, item.Diverged.ShownOps
	if logged.made[ledger.RequestOf(w)] {
		return false
	}
	hasKey, lacksKey := r.searchKeysFor(item)
	shownHere := 0
	for i, op := range w.Ops {
		if !slices.Contains(shownOps, uint32(i)) {
			continue
		}
		s := rules.SourceOf(r.Apart())
		now := keyspace.ParseRecord(s.Get(s.Record(w.Tenant, op.Key)))
		same := s.SameDocument(w.Tenant, now.Compressed, op.Value)
		switch {
		case s.Err != nil:
		case same:
			shownHere++
		case hasKey && !now.Origin.Valid(): // The group made the request, and has deleted the record since.
		case !r.mayBeWrittenSince(item, op, now, logged):
			return true
		}
	}
	if shownHere > 0 && shownHere == len(shownOps) {
		return false
	}
	// The two outboxes may have one write at different offsets, so it takes the time to tell that none was trimmed.
	trimmed := r.View.Outbox.Trimmed
	reachesBack := trimmed == 0 || item.LogOffset > trimmed && logged.oldestMs <= w.UnixMs
	return ledger.IsCreation(item) || lacksKey || logged.whole && reachesBack && !w.Incomplete
}

// searchKeysFor reports whether the group is seen to have made an item's request, or seen not to. It is neither if the
// write had no idempotency key, or if that may have expired.
func (r *Reading) searchKeysFor(item *shardpb.Item) (has, lacks bool) {
	w, request := item.Write, item.Write.PieceOf
	if w.IdempotencyKey != "" {
		h := keyspace.HashKey(w.Tenant, w.IdempotencyKey)
		request = &shardpb.KeyedRequest{KeyHash: h[:], Fingerprint: w.Fingerprint}
	}
	if ledger.IsCreation(item) || len(request.GetKeyHash()) != len(keyspace.KeyHash{}) {
		return false, false
	}
	earlier := r.Err
	found := r.IdempotencyRecordUnder(keyspace.KeyHash(request.KeyHash))
	if r.Err != nil {
		r.Err = earlier // Damage must hold up no item.
		return false, false
	}
	mayHaveExpired := item.LogOffset <= keyspace.EndOf(r.View.OldKeys, item.Origin)
	return found != nil && found.Fingerprint == request.Fingerprint, found == nil && !mayHaveExpired
}

// mayBeWrittenSince reports whether the group, in either region, may have replaced or deleted a record after an item's
// write.
func (r *Reading) mayBeWrittenSince(item *shardpb.Item, op *pb.Op, now keyspace.Record, logged *loggedWrites) bool {
	w, d := item.Write, item.Diverged
	if now.Origin.Valid() {
		return comesAfter(now.Place(), w) || now.Origin == item.Origin && now.Offset > d.GroupEnd
	}
	if comesAfter(*logged.lastWritten[tenantAndKey{w.Tenant, op.Key}], w) {
		return true
	}
	// A delete leaves no trace but its entry. The replica has not seen those after the ends of its own logs.
	row, end := r.StoredRow(w.Tenant), d.InboxEnd
	if row.LastOrigin == item.Origin {
		end = d.OutboxEnd
	}
	allRetained := logged.whole && r.View.Outbox.Trimmed <= d.OutboxEnd && r.View.Inbox.Trimmed <= d.InboxEnd
	return row.LastOffset > end && !allRetained
}
