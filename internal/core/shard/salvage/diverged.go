package salvage

import (
	"cmp"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A replica that led after it had diverged (replica/divergence.go) may have acknowledged writes that the others
// refused. Its outbox then has other entries than its group's at the same places, so a place proves nothing. It sets
// aside every write of its region that it can still tell, with no incarnation. The leader judges those by what they
// wrote (shard/reads/rescue_diverged.go). It also lists a possible loss, since a delete may have left no trace.

func (a *Audit) auditDiverged() {
	logs := a.withLogs(&shardpb.Entry{})
	logs.Diverged = a.diverged()
	a.SetAside(logs)
	log, entries := a.own.Outbox, &keyspace.Cursor{Series: a.Log(a.own.Region)}
	for offset := log.Trimmed + 1; offset <= log.End && a.failure == nil; offset++ {
		e, raw := &shardpb.Entry{}, a.ItemAt(entries, offset)
		a.Check(e.UnmarshalVT(raw))
		if p, doubted := a.doubtedPlace(offset); a.checked() && raw != nil && doubted {
			a.setAsideDiverged(p, e)
		}
	}
	requests := a.lastTrimmedRequests()
	a.scanPastDamage(schema.Records, func(key, value []byte) {
		r := keyspace.ParseRecord(value)
		if p, doubted := a.doubtedPlace(r.Offset); doubted && r.Origin == p.Origin && r.Offset <= log.Trimmed {
			item := a.itemOfRecord(p, key, r)
			item.Write.PieceOf = cmp.Or(item.Write.PieceOf, requests.Of(r))
			item.Diverged = a.diverged()
			item.Diverged.ShownOps = []uint32{0}
			a.setAsideWrite(item, nil)
		}
	})
}

// mostTrimmedRequests bounds the memory of lastTrimmedRequests.
const mostTrimmedRequests = 1 << 18

// lastTrimmedRequests returns the idempotency keys of the newest writes that the outbox has trimmed. The group's keys
// outlast its outbox, and tell whether it made those writes too.
func (a *Audit) lastTrimmedRequests() RequestsByPlace {
	requests, trimmed := RequestsByPlace{}, a.own.Outbox.Trimmed
	wanted := func(origin pb.Region, offset uint64) bool {
		return origin == a.own.Region && offset <= trimmed && trimmed-offset < mostTrimmedRequests
	}
	if a.old.Level >= release.DivergedKeys {
		a.scanPastDamage(schema.IdempotencyRecords, func(key, value []byte) { requests.Add(key, value, wanted) })
	}
	return requests
}

func (a *Audit) diverged() *shardpb.Diverged {
	return &shardpb.Diverged{GroupEnd: a.group.Outbox.End, OutboxEnd: a.own.Outbox.End, InboxEnd: a.own.Inbox.End}
}

// doubtedPlace reports whether both outboxes have an offset in force. The rest of the audit sees to the others.
func (a *Audit) doubtedPlace(offset uint64) (ownership.Position, bool) {
	p := a.own.Position(a.own.Region, offset)
	at := ledger.EntryPlace{Incarnation: p.Incarnation, Offset: offset}
	p.Incarnation = 0
	return p, HasInForce(a.own.Outbox, at) && HasInForce(a.group.Outbox, at)
}

// setAsideDiverged leaves out a replay. If the group has not made that, its item is still open there.
func (a *Audit) setAsideDiverged(p ownership.Position, e *shardpb.Entry) {
	isItem, err := a.kinds.NameItem(e)
	if !a.Survives(err) || !isItem || ledger.IsReplay(e) {
		return
	}
	item := ledger.PlacedItem(p, e)
	item.Diverged = a.diverged()
	for i, op := range e.Ops {
		now := keyspace.ParseRecord(a.Get(a.Record(e.Tenant, op.Key)))
		shown := a.SameDocument(e.Tenant, now.Compressed, op.Value)
		if !a.checked() || shown {
			item.Diverged.ShownOps = append(item.Diverged.ShownOps, uint32(i))
		}
	}
	a.setAsideWrite(item, nil)
}
