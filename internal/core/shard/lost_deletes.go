package shard

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Once a delete has left every log, only the absence of its record tells of it. So a replica whose logs have trimmed or lost entries
// that its group lacks sets aside a list of all its records. Its leader goes through its own. If the replica had the write that put
// one of them, and did not have the record, then an entry that the group lacks deleted it, and the ledger gets that delete.
//
// A record that has been written again since is not among those. The delete would have no effect on it.
//
// The leader goes through the puts in its ledger in the same way. Or a replay of them all would bring back a record that had been deleted.
// For puts that are filed later, see kept_lists.go.

// mostLostDeletes are filed at a time. The replica then sends the same lists again.
const mostLostDeletes = 1000

// speaksOf reports whether the write that put a record would be in force on a list's replica, if its logs had it.
func speaksOf(list *shardpb.KeyList, rec keyspace.Record) bool {
	if list.ThroughSeq == nil {
		return reaches(list, rec.Origin, rec.Offset)
	}
	return rec.Seq <= *list.ThroughSeq &&
		!slices.ContainsFunc(list.Stranded, func(first *shardpb.FirstStranded) bool { return first.Epoch == rec.Epoch && first.Seq <= rec.Seq })
}

func reaches(list *shardpb.KeyList, origin pb.Region, offset uint64) bool {
	return (list.Through == nil || offset <= keyspace.EndOf(list.Through, origin)) && (!list.Kept || offset > keyspace.EndOf(list.Shared, origin))
}

// lostDeletes returns items for the deletes that the lists among some items show, and that the ledger lacks. It reports whether
// there may be more: it has found its most, or a record is damaged, and says who put it only once it has been repaired.
func (r *reading) lostDeletes(items []*shardpb.Item) (deletes []*shardpb.Item, more bool) {
	var lists []*shardpb.Item
	for _, item := range items {
		list := item.Keys
		if list == nil || len(deletes) == mostLostDeletes {
			continue
		}
		slices.Sort(list.Hashes)
		if lists = append(lists, item); list.Kept {
			continue
		}
		start, end := r.RangeOf(list)
		r.Check(storage.ScanPastDamage(r.From, start, end, func(key, value []byte, damage *engine.Damage) bool {
			name := string(r.Rest(key))
			if isListed(list, name) {
				return true
			}
			more = more || damage != nil
			rec := keyspace.ParseRecord(value)
			if d := r.view.deleteOf(name, rec, item.Known); d != nil && speaksOf(list, rec) && !r.hasDelete(d, rec, item.Known) {
				t := r.storedRow(d.Write.Tenant) // The replica had its write, and so that tenant.
				d.FirstHome, d.Creation = t.FirstHome, t.Creation
				deletes = append(deletes, d)
			}
			return r.Err == nil && len(deletes) < mostLostDeletes
		}))
	}
	if len(lists) > 0 {
		deletes = r.addDeletesOfFiledPuts(deletes, lists)
	}
	return deletes, more || len(deletes) == mostLostDeletes
}

// isListed needs the hashes in order.
func isListed(list *shardpb.KeyList, name string) bool {
	_, listed := slices.BinarySearch(list.Hashes, salvage.HashRecordName(name))
	return listed
}

// addDeletesOfFiledPuts reads each item through a source of its own, and passes over one that is damaged.
func (r *reading) addDeletesOfFiledPuts(deletes, lists []*shardpb.Item) []*shardpb.Item {
	added := map[string]bool{}
	for _, d := range deletes {
		added[d.Write.Tenant+"\x00"+d.Write.Ops[0].Key] = true
	}
	start, end := r.Table(schema.Ledger)
	r.Check(storage.ScanPastDamage(r.From, start, end, func(_, value []byte, damage *engine.Damage) bool {
		if put := (&shardpb.Item{}); damage == nil && put.UnmarshalVT(value) == nil && put.Write != nil {
			s := sourceOf(keyspace.Source{Keys: r.Keys, From: r.From, Level: r.Level})
			deletes = append(deletes, s.deletesOfPut(put, lists, r, added)...)
		}
		return len(deletes) < mostLostDeletes
	}))
	return deletes[:min(len(deletes), mostLostDeletes)]
}

// deletesOfPut returns one for each record that an item puts, if a list's replica had that write and not the record, and the
// ledger has no later delete. It leaves out the records that are among the added, and adds the others.
func (s *source) deletesOfPut(put *shardpb.Item, lists []*shardpb.Item, now present, added map[string]bool) (deletes []*shardpb.Item) {
	w, at := put.Write, ledger.EntryOf(put)
	if isLostDelete(put) || put.MayBeInForce || salvage.HasInForce(now.logs().Log(put.Origin), at) {
		return nil
	}
	for _, item := range lists {
		if !salvage.HasInForce(item.Known.Log(put.Origin), at) || !reaches(item.Keys, put.Origin, at.Offset) {
			continue
		}
		s.LoadOps(put)
		for _, op := range w.Ops {
			name, list := w.Tenant+"\x00"+op.Key, item.Keys
			inRange := string(list.Start) <= name && (len(list.End) == 0 || name < string(list.End))
			if len(op.Value) == 0 || !inRange || isListed(list, name) || added[name] {
				continue
			}
			d := lostDelete(now.logs(), name, item.Known.Position(put.Origin, at.Offset), item.Known)
			if !s.deletesAfter(put, d) && s.Err == nil {
				d.FirstHome, d.Creation = s.tenantOf(put, now)
				deletes, added[name] = append(deletes, d), true
			}
		}
	}
	return deletes
}

// deletesAfter reports whether the ledger has a lost delete already, or another that follows a put.
func (s *source) deletesAfter(put, d *shardpb.Item) (has bool) {
	s.deletesOf(d.Write.Tenant, d.Write.Ops[0].Key, func(other *shardpb.Item) {
		has = has || other.Origin == put.Origin && ledger.EntryOf(other).Offset >= ledger.EntryOf(put).Offset || other.Origin == d.Origin && ledger.EntryOf(other) == ledger.EntryOf(d)
	})
	return has || s.Get(s.Namesakes(keyspace.HashKey(d.Write.Tenant, replayKey(d)))) != nil
}

// tenantOf returns the tenant that an item was written to.
func (s *source) tenantOf(item *shardpb.Item, now present) (firstHome pb.Region, creation uint64) {
	to := ledger.WrittenTo(item)
	if !to.Known() && !ledger.IsRescued(item) {
		to = now.storedRow(item.Write.Tenant).Identity()
		if undone := s.UnmadeCreation(item, s.WatchOf(item.Write.Tenant)); undone != nil {
			to = keyspace.IdentityOf(undone.Write)
		}
	}
	return to.FirstHome, to.Creation
}

// noteFiledDeletes is for a new item. The notes outlast its operations (emptying.go), and name no record.
func (c *change) noteFiledDeletes(name []byte, e *shardpb.Entry) {
	for _, op := range e.Ops {
		if len(op.Value) == 0 {
			c.set(append(c.FiledDeletes(e.Tenant, op.Key), name...), nil)
		}
	}
}

// deletesOf visits the ledger's items that delete a record.
func (s *source) deletesOf(tenant, key string, visit func(*shardpb.Item)) {
	start := s.FiledDeletes(tenant, key)
	s.Scan(start, keyspace.Past(start), func(key, _ []byte) bool {
		if item := (&shardpb.Item{}); s.Load(s.Item(key[len(start):]), item) && s.Err == nil {
			visit(item)
		}
		return s.Err == nil
	})
}

// hasDelete reports whether the ledger has a delete, or another that came after the write which put its record.
// It reads items through a source of its own, so that a damaged one holds up no delete.
func (r *reading) hasDelete(d *shardpb.Item, rec keyspace.Record, known *ownership.ShardState) (has bool) {
	s, w := sourceOf(keyspace.Source{Keys: r.Keys, From: r.From, Level: r.Level}), d.Write
	s.deletesOf(w.Tenant, w.Ops[0].Key, func(item *shardpb.Item) {
		switch p, log := ledger.PlaceOf(item), known.Log(item.Origin); {
		case p.Seq != 0:
			has = has || p.Epoch > rec.Epoch || p.Epoch == rec.Epoch && p.Seq > rec.Seq
		case item.State == ledger.Open && p.Epoch >= rec.Epoch:
			has = true
		case ledger.IsPlaced(item): // Its record may have been put again since, but not by a write that both the replica and this shard have.
			has = has || log.Has(item.LogIncarnation, item.LogOffset) && log.StrandingOf(item.LogIncarnation, item.LogOffset) == nil
		}
	})
	return has || r.Get(r.Namesakes(keyspace.HashKey(w.Tenant, replayKey(d)))) != nil
}

// isLostDelete reports whether an item is one that deleteOf made. Its place is that of its write, or a later one.
func isLostDelete(item *shardpb.Item) bool {
	return ledger.IsRescued(item) && item.Write.Incomplete && len(item.Write.Ops) == 1 && len(item.Write.Ops[0].Value) == 0
}

// deleteOf returns the delete of a record that a replica lacked, or nil if its logs never had that record in force. The item sorts
// with that replica's last write and before any later one, and is the same request whichever replica it comes from.
func (v *view) deleteOf(name string, rec keyspace.Record, known *ownership.ShardState) *shardpb.Item {
	if !rec.Origin.Valid() {
		return nil // It is a stand-in, or damaged.
	}
	put, log := v.Position(rec.Origin, rec.Offset), known.Log(rec.Origin)
	if !log.Has(put.Incarnation, put.Offset) || log.StrandingOf(put.Incarnation, put.Offset) != nil {
		return nil
	}
	return lostDelete(v.ShardState, name, put, known)
}

func lostDelete(now *ownership.ShardState, name string, put ownership.Position, known *ownership.ShardState) *shardpb.Item {
	tenant, key, _ := strings.Cut(name, "\x00")
	item := ledger.PlacedItem(lastLacked(now, known), &shardpb.Entry{
		Tenant: tenant, Ops: []*pb.Op{{Key: key}}, Fingerprint: xxh3.HashString("delete " + put.ETag() + key), Incomplete: true,
	})
	item.Write.Incarnation, item.Offset = item.LogOffset, item.Write.Fingerprint
	return item
}

// lastLacked returns a place for what a replica had, and no entry tells of: the end of one of its logs, which the shard lacks.
func lastLacked(now, known *ownership.ShardState) ownership.Position {
	origin := known.Region
	if now.Log(origin).Extends(known.Outbox) && !now.Log(origin.Other()).Extends(known.Inbox) {
		origin = origin.Other()
	}
	return known.Position(origin, known.Log(origin).End)
}
