package shard

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/ownership"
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

const (
	// listedKeys is the length of one list.
	listedKeys = 4096
	// mostLostDeletes are filed at a time. The replica then sends the same lists again.
	mostLostDeletes = 1000
)

func hashRecordName(name string) uint64 {
	h := hashKey("", name)
	return binary.BigEndian.Uint64(h[:])
}

func (a *audit) noteDeletes(e *shardpb.Entry) {
	for _, op := range e.Ops {
		if len(op.Value) == 0 {
			a.deleted = append(a.deleted, e.Tenant+"\x00"+op.Key)
		}
	}
}

// auditKeys lists the records, and with them those whose deletes reach the ledger by their entries or commands.
// Its lists leave out a page that it cannot read. Keys that may not be just what their logs made them are listed only by whole tenants.
func (a *audit) auditKeys() {
	for _, origin := range []pb.Region{pb.East, pb.West} { // A takeover may have filed some.
		log := a.own.Log(origin)
		a.writesIn(origin, max(log.Common(a.group.Log(origin)), log.Trimmed)+1, func(_ uint64, e *shardpb.Entry) { a.noteDeletes(e) })
		a.checked()
	}
	if slices.Sort(a.deleted); !a.stateless && !a.own.Damaged {
		a.listKeys(&shardpb.KeyList{})
		return
	}
	if a.unnamed {
		a.own = a.summary
		nameEntriesBefore(a.own.Outbox, a.group.Outbox)
		nameEntriesBefore(a.own.Inbox, a.group.Inbox)
	}
	var tenants []namedRow
	a.scanPastDamage(tableTenants, func(key, value []byte) { tenants = append(tenants, namedRow{string(a.rest(key)), parseRow(value)}) })
	for _, t := range tenants {
		if all := a.wholeTenant(t); a.checked() && all != nil {
			a.listKeys(all)
		}
	}
}

// wholeTenant returns the range of a tenant's records, if they are as many as its row says. Without the state, nothing else
// tells that the keys were not put together from damaged ones, how far they had come, and which of their writes were undone.
func (a *audit) wholeTenant(t namedRow) *shardpb.KeyList {
	all, records := &shardpb.KeyList{Start: []byte(t.name + "\x00"), End: []byte(t.name + "\x01"), ThroughSeq: new(t.seq)}, int64(0)
	start, end := a.ofTenant(tableRecords, t.name)
	a.check(storage.ScanPastDamage(a.from, start, end, func(_, _ []byte, _ *engine.Damage) bool { records++; return true }))
	start, end = a.ofTenant(tableLedger, t.name)
	a.check(storage.ScanPastDamage(a.from, start, end, func(key, _ []byte, _ *engine.Damage) bool {
		first := &shardpb.FirstStranded{Epoch: binary.BigEndian.Uint64(key[len(start):]), Seq: binary.BigEndian.Uint64(key[len(start)+8:])}
		if n := len(all.Stranded); first.Seq != 0 && (n == 0 || all.Stranded[n-1].Epoch != first.Epoch) {
			all.Stranded = append(all.Stranded, first)
		}
		return true
	}))
	if t.name == uncreated || records != t.size.records {
		return nil
	}
	return all
}

// listKeys is given an empty list of a range, and divides that into lists. Its calls must come in the order of their ranges.
func (a *audit) listKeys(all *shardpb.KeyList) {
	from := func(start []byte) *shardpb.KeyList {
		return &shardpb.KeyList{Start: start, ThroughSeq: all.ThroughSeq, Stranded: all.Stranded}
	}
	list := from(all.Start)
	endList := func(end []byte) {
		for ; len(a.deleted) > 0 && (end == nil || a.deleted[0] < string(end)); a.deleted = a.deleted[1:] {
			list.Hashes = append(list.Hashes, hashRecordName(a.deleted[0]))
		}
		item := a.withLogs(&shardpb.Entry{})
		item.Keys, list.End = list, end
		a.setAside(item)
		list = from(end)
	}
	var last []byte
	start, end := a.rangeOf(all)
	a.scanPastPages(start, end, func(key, _ []byte, _ *engine.Damage) bool {
		if last = append(last[:0], a.rest(key)...); len(list.Hashes) == listedKeys {
			endList(bytes.Clone(last))
		}
		list.Hashes = append(list.Hashes, hashRecordName(string(last)))
		return true
	}, func(next []byte) {
		if len(list.Hashes) > 0 {
			endList(append(last, 0))
		}
		if list = nil; next != nil {
			list = from(a.rest(next))
		}
	})
	if list != nil {
		endList(all.End)
	}
}

func (k keys) rangeOf(list *shardpb.KeyList) (start, end []byte) {
	if _, end = k.table(tableRecords); len(list.End) > 0 {
		end = k.named(tableRecords, string(list.End))
	}
	return k.named(tableRecords, string(list.Start)), end
}

// speaksOf reports whether the write that put a record would be in force on a list's replica, if its logs had it.
func speaksOf(list *shardpb.KeyList, rec record) bool {
	return (list.ThroughSeq == nil || rec.seq <= *list.ThroughSeq) &&
		!slices.ContainsFunc(list.Stranded, func(first *shardpb.FirstStranded) bool { return first.Epoch == rec.epoch && first.Seq <= rec.seq })
}

// lostDeletes returns items for the deletes that the lists among some items show, and that the ledger lacks. It reports whether
// there may be more: it has found its most, or a record is damaged, and says who put it only once it has been repaired.
func (r *reading) lostDeletes(items []*shardpb.Item) (deletes []*shardpb.Item, more bool) {
	for _, item := range items {
		list := item.Keys
		if list == nil || len(deletes) == mostLostDeletes {
			continue
		}
		listed := slices.Sorted(slices.Values(list.Hashes))
		start, end := r.rangeOf(list)
		r.check(storage.ScanPastDamage(r.from, start, end, func(key, value []byte, damage *engine.Damage) bool {
			name := string(r.rest(key))
			if _, kept := slices.BinarySearch(listed, hashRecordName(name)); kept {
				return true
			}
			more = more || damage != nil
			rec := parseRecord(value)
			if d := r.view.deleteOf(name, rec, item.Known); d != nil && speaksOf(list, rec) && !r.hasDelete(d, rec, item.Known) {
				t := r.storedRow(d.Write.Tenant) // The replica had its write, and so that tenant.
				d.FirstHome, d.Creation = t.firstHome, t.creation
				deletes = append(deletes, d)
			}
			return r.err == nil && len(deletes) < mostLostDeletes
		}))
	}
	return deletes, more || len(deletes) == mostLostDeletes
}

func (k keys) filedDeletes(tenant, key string) []byte {
	h := hashKey(tenant, key)
	return append(k.start(tableFiledDeletes, len(h)), h[:]...)
}

// noteFiledDeletes is for a new item. The notes outlast its operations (emptying.go), and name no record.
func (c *change) noteFiledDeletes(name []byte, e *shardpb.Entry) {
	for _, op := range e.Ops {
		if len(op.Value) == 0 {
			c.set(append(c.filedDeletes(e.Tenant, op.Key), name...), nil)
		}
	}
}

// deletesOf visits the ledger's items that delete a record.
func (s *source) deletesOf(tenant, key string, visit func(*shardpb.Item)) {
	start := s.filedDeletes(tenant, key)
	s.scan(start, past(start), func(key, _ []byte) bool {
		if item := (&shardpb.Item{}); s.load(s.item(key[len(start):]), item) && s.err == nil {
			visit(item)
		}
		return s.err == nil
	})
}

// hasDelete reports whether the ledger has a delete, or another that came after the write which put its record.
// It reads items through a source of its own, so that a damaged one holds up no delete.
func (r *reading) hasDelete(d *shardpb.Item, rec record, known *ownership.ShardState) (has bool) {
	s, w := source{keys: r.keys, from: r.from}, d.Write
	s.deletesOf(w.Tenant, w.Ops[0].Key, func(item *shardpb.Item) {
		switch p, log := placeOf(item), known.Log(item.Origin); {
		case p.seq != 0:
			has = has || p.epoch > rec.epoch || p.epoch == rec.epoch && p.seq > rec.seq
		case item.State == open && p.epoch >= rec.epoch:
			has = true
		case isPlaced(item): // Its record may have been put again since, but not by a write that both the replica and this shard have.
			has = has || log.Has(item.LogIncarnation, item.LogOffset) && log.StrandingOf(item.LogIncarnation, item.LogOffset) == nil
		}
	})
	return has || r.get(r.namesakes(hashKey(w.Tenant, replayKey(d)))) != nil
}

// isLostDelete reports whether an item is one that deleteOf made. Its place is that of its write, or a later one.
func isLostDelete(item *shardpb.Item) bool {
	return isRescued(item) && item.Write.Incomplete && len(item.Write.Ops) == 1 && len(item.Write.Ops[0].Value) == 0
}

// deleteOf returns the delete of a record that a replica lacked, or nil if its logs never had that record in force. The item sorts
// after that replica's writes, and is the same request whichever replica it comes from.
func (v *view) deleteOf(name string, rec record, known *ownership.ShardState) *shardpb.Item {
	if !rec.origin.Valid() {
		return nil // It is a stand-in, or damaged.
	}
	put, log := v.Position(rec.origin, rec.offset), known.Log(rec.origin)
	if !log.Has(put.Incarnation, put.Offset) || log.StrandingOf(put.Incarnation, put.Offset) != nil {
		return nil
	}
	tenant, key, _ := strings.Cut(name, "\x00")
	item := placedItem(v.lastLacked(known), &shardpb.Entry{
		Tenant: tenant, Ops: []*pb.Op{{Key: key}}, Fingerprint: xxh3.HashString("delete " + put.ETag() + key), Incomplete: true,
	})
	item.Write.Incarnation, item.Offset = item.LogOffset+1, item.Write.Fingerprint
	return item
}

// lastLacked returns a place for what a replica had, and no entry tells of: the end of one of its logs, which the shard lacks.
func (v *view) lastLacked(known *ownership.ShardState) ownership.Position {
	origin := known.Region
	if v.Outbox.Extends(known.Outbox) && !v.Inbox.Extends(known.Inbox) {
		origin = origin.Other()
	}
	return known.Position(origin, known.Log(origin).End)
}
