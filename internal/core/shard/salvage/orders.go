package salvage

import (
	"iter"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// NotingOrders passes the old Raft entries on to be applied, and notes which of them made each entry of the outbox.
// It asks after each for the logs as they then are.
func (a *Audit) NotingOrders(logs func() *ownership.ShardState) iter.Seq[replica.Entry] {
	return func(yield func(replica.Entry) bool) {
		for order, e := range a.old.Entries {
			end := logs().Outbox.End
			if !yield(e) {
				return
			}
			// A re-seed brings entries that it did not make, and begins an incarnation.
			now := logs()
			for offset := now.Outbox.End; offset > end && now.Outbox.Has(now.Incarnation, offset); offset-- {
				a.orders[ledger.EntryPlace{Incarnation: now.Incarnation, Offset: offset}] = order
			}
		}
	}
}

// orderOf returns zero for an entry of the other region, which may have acknowledged it whatever became of the batch
// that brought it.
func (a *Audit) orderOf(item *shardpb.Item) uint64 {
	origin, p := item.Origin, ledger.EntryPlace{Incarnation: item.LogIncarnation, Offset: item.LogOffset}
	switch w := item.Write; {
	case w.Kind == shardpb.Kind_KIND_RESOLUTION:
		origin, p = a.own.Region, a.resolvedAt[string(w.Resolutions[0].Item)]
	case len(w.Settings) > 0:
		d := w.Settings[0].Decision
		origin, p = d.Origin, ledger.EntryPlace{Incarnation: d.Incarnation, Offset: d.Offset}
	}
	if origin != a.own.Region {
		return 0
	}
	return a.orders[p]
}

// NoteResolutions notes which entry of the outbox closed each item.
func (a *Audit) NoteResolutions(p ownership.Position, e *shardpb.Entry) {
	if p.Origin != a.own.Region {
		return
	}
	for _, r := range e.Resolutions {
		a.resolvedAt[string(r.Item)] = ledger.EntryPlace{Incarnation: p.Incarnation, Offset: p.Offset}
	}
}
