package reads

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Once a delete has left every log, only the absence of its record tells of it. So a replica whose logs have trimmed or lost entries
// that its group lacks sets aside a list of all its records. Its leader goes through its own. If the replica had the write that put
// one of them, and did not have the record, then an entry that the group lacks deleted it, and the ledger gets that delete.
//
// A record that has been written again since is not among those. The delete would have no effect on it.
//
// The leader goes through the puts in its ledger in the same way. Or a replay of them all would bring back a record that had been deleted.
// For puts that are filed later, see apply/rescue.go.

// speaksOf reports whether the write that put a record would be in force on a list's replica, if its logs had it.
func speaksOf(list *shardpb.KeyList, rec keyspace.Record) bool {
	if list.ThroughSeq == nil {
		return rules.Reaches(list, rec.Origin, rec.Offset)
	}
	return rec.Seq <= *list.ThroughSeq &&
		!slices.ContainsFunc(list.Stranded, func(first *shardpb.FirstStranded) bool { return first.Epoch == rec.Epoch && first.Seq <= rec.Seq })
}

// LostDeletes returns items for the deletes that the lists among some items show, and that the ledger lacks. It reports whether
// there may be more: it has found its most, or a record is damaged, and says who put it only once it has been repaired.
func (r *Reading) LostDeletes(items []*shardpb.Item) (deletes []*shardpb.Item, more bool) {
	var lists []*shardpb.Item
	for _, item := range items {
		list := item.Keys
		if list == nil || len(deletes) == apply.MostLostDeletes {
			continue
		}
		slices.Sort(list.Hashes)
		if lists = append(lists, item); list.Kept {
			continue
		}
		start, end := r.RangeOf(list)
		r.Check(storage.ScanPastDamage(r.From, start, end, func(key, value []byte, damage *engine.Damage) bool {
			name := string(r.Rest(key))
			if rules.IsListed(list, name) {
				return true
			}
			more = more || damage != nil
			rec := keyspace.ParseRecord(value)
			if d := r.View.DeleteOf(name, rec, item.Known); d != nil && speaksOf(list, rec) && !r.hasDelete(d, rec, item.Known) {
				t := r.StoredRow(d.Write.Tenant) // The replica had its write, and so that tenant.
				d.FirstHome, d.Creation = t.FirstHome, t.Creation
				deletes = append(deletes, d)
			}
			return r.Err == nil && len(deletes) < apply.MostLostDeletes
		}))
	}
	if len(lists) > 0 {
		deletes = r.addDeletesOfFiledPuts(deletes, lists)
	}
	return deletes, more || len(deletes) == apply.MostLostDeletes
}

// addDeletesOfFiledPuts reads each item through a source of its own, and passes over one that is damaged.
func (r *Reading) addDeletesOfFiledPuts(deletes, lists []*shardpb.Item) []*shardpb.Item {
	added := map[string]bool{}
	for _, d := range deletes {
		added[d.Write.Tenant+"\x00"+d.Write.Ops[0].Key] = true
	}
	start, end := r.Table(schema.Ledger)
	r.Check(storage.ScanPastDamage(r.From, start, end, func(_, value []byte, damage *engine.Damage) bool {
		if put := (&shardpb.Item{}); damage == nil && put.UnmarshalVT(value) == nil && put.Write != nil {
			s := rules.SourceOf(keyspace.Source{Keys: r.Keys, From: r.From, Level: r.Level})
			deletes = append(deletes, s.DeletesOfPut(put, lists, r, added)...)
		}
		return len(deletes) < apply.MostLostDeletes
	}))
	return deletes[:min(len(deletes), apply.MostLostDeletes)]
}

// hasDelete reports whether the ledger has a delete, or another that came after the write which put its record.
// It reads items through a source of its own, so that a damaged one holds up no delete.
func (r *Reading) hasDelete(d *shardpb.Item, rec keyspace.Record, known *ownership.ShardState) (has bool) {
	s, w := rules.SourceOf(keyspace.Source{Keys: r.Keys, From: r.From, Level: r.Level}), d.Write
	s.DeletesOf(w.Tenant, w.Ops[0].Key, func(item *shardpb.Item) {
		switch p, log := ledger.PlaceOf(item), known.Log(item.Origin); {
		case p.Seq != 0:
			has = has || p.Epoch > rec.Epoch || p.Epoch == rec.Epoch && p.Seq > rec.Seq
		case item.State == ledger.Open && p.Epoch >= rec.Epoch:
			has = true
		case ledger.IsPlaced(item): // Its record may have been put again since, but not by a write that both the replica and this shard have.
			has = has || log.Has(item.LogIncarnation, item.LogOffset) && log.StrandingOf(item.LogIncarnation, item.LogOffset) == nil
		}
	})
	return has || r.Get(r.SameKeyItems(keyspace.HashKey(w.Tenant, rules.ReplayKey(d)))) != nil
}
