package salvage

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (a *Audit) auditLog(origin pb.Region) {
	log, entries := a.own.Log(origin), &keyspace.Cursor{Series: a.Log(origin)}
	for offset := max(a.firstOwed(origin), log.Trimmed+1); offset <= log.End && a.failure == nil; offset++ {
		p := a.own.Position(origin, offset)
		if !a.owes(p) {
			continue
		}
		e, raw := &shardpb.Entry{}, a.ItemAt(entries, offset)
		a.Check(e.UnmarshalVT(raw))
		if !a.checked() || raw == nil {
			a.partial, a.unreadable[p] = true, true
			continue
		}
		a.recover(p, e, false)
	}
}

// recover is for an entry that the group lacks.
func (a *Audit) recover(p ownership.Position, e *shardpb.Entry, found bool) {
	for _, stored := range e.Dictionaries {
		a.owedDictionaries[keyspace.DictionaryName{Tenant: e.Tenant, Id: compression.IDOf(stored)}] = stored
	}
	a.Check(a.kinds.Recover(a, p, e, found))
	a.checked()
}

// SetAsideEntry is for an entry that becomes an item.
func (a *Audit) SetAsideEntry(p ownership.Position, e *shardpb.Entry, found bool) {
	if found {
		a.setAsideFound(p, e)
		return
	}
	stranded := a.own.Log(p.Origin).StrandingOf(p.Incarnation, p.Offset) != nil
	inLedger := stranded && a.Get(a.Item(ledger.Name(p, e))) != nil
	a.checked()
	switch {
	case inLedger || ledger.IsReplay(e) && !a.isEmptied(e.Resolutions[0].Item): // auditItem has those, and what was replayed
	case stranded && p.Origin != a.own.Region: // It was never in force here, so no row says whose it is.
		a.SetAside(ledger.PlacedItem(p, e))
	default:
		a.setAsideWrite(ledger.PlacedItem(p, e), nil)
	}
}

func (a *Audit) isEmptied(name []byte) bool {
	item := &shardpb.Item{}
	return a.Load(a.Item(name), item) && item.Emptied
}
