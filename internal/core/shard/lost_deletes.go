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
// Its lists leave out a page that it cannot read, and it makes none of keys that are not just what their logs made them.
func (a *audit) auditKeys() {
	if a.stateless || a.own.Damaged {
		return
	}
	for _, origin := range []pb.Region{pb.East, pb.West} { // A takeover may have filed some.
		log := a.own.Log(origin)
		a.writesIn(origin, max(log.Common(a.group.Log(origin)), log.Trimmed)+1, func(_ uint64, e *shardpb.Entry) { a.noteDeletes(e) })
		a.checked()
	}
	deleted, list := slices.Sorted(slices.Values(a.deleted)), &shardpb.KeyList{}
	endList := func(end []byte) {
		for ; len(deleted) > 0 && (end == nil || deleted[0] < string(end)); deleted = deleted[1:] {
			list.Hashes = append(list.Hashes, hashRecordName(deleted[0]))
		}
		item := a.withLogs(&shardpb.Entry{})
		item.Keys, list.End = list, end
		a.setAside(item)
		list = &shardpb.KeyList{Start: end}
	}
	var last []byte
	start, end := a.table(tableRecords)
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
			list = &shardpb.KeyList{Start: a.rest(next)}
		}
	})
	if list != nil {
		endList(nil)
	}
}

// lostDeletes returns items for the deletes that the lists among some items show, and that the ledger lacks. It reports whether
// there may be more: it has found its most, or a record is damaged, and says who put it only once it has been repaired.
func (r *reading) lostDeletes(items []*shardpb.Item) (deletes []*shardpb.Item, more bool) {
	filed := filedDeletes{source: &r.source}
	for _, item := range items {
		list := item.Keys
		if list == nil || len(deletes) == mostLostDeletes {
			continue
		}
		listed := slices.Sorted(slices.Values(list.Hashes))
		_, end := r.table(tableRecords)
		if len(list.End) > 0 {
			end = r.named(tableRecords, string(list.End))
		}
		r.check(storage.ScanPastDamage(r.from, r.named(tableRecords, string(list.Start)), end, func(key, value []byte, damage *engine.Damage) bool {
			name := string(r.rest(key))
			if _, kept := slices.BinarySearch(listed, hashRecordName(name)); kept {
				return true
			}
			more = more || damage != nil
			rec := parseRecord(value)
			if d := r.view.deleteOf(name, rec, item.Known); d != nil && !filed.has(d, rec) {
				deletes = append(deletes, d)
			}
			return r.err == nil && len(deletes) < mostLostDeletes
		}))
	}
	return deletes, more || len(deletes) == mostLostDeletes
}

// filedDeletes has the items of one tenant that delete a record, by its key. A salvage may have filed a delete whose entry was lost.
type filedDeletes struct {
	*source
	tenant string
	byKey  map[string][]itemPlace
}

// has reports whether the ledger has a delete, or another that came after the write which put its record.
func (f *filedDeletes) has(d *shardpb.Item, rec record) bool {
	w := d.Write
	if f.get(f.namesakes(hashKey(w.Tenant, replayKey(d)))) != nil {
		return true
	}
	if f.tenant != w.Tenant {
		f.read(w.Tenant)
	}
	return slices.ContainsFunc(f.byKey[w.Ops[0].Key], func(p itemPlace) bool {
		return p.epoch > rec.epoch || p.epoch == rec.epoch && (p.seq > rec.seq || p.seq == 0)
	})
}

// read leaves out a closed item that has no place in its tenant's order, since its record may have been put again.
func (f *filedDeletes) read(tenant string) {
	f.tenant, f.byKey = tenant, map[string][]itemPlace{}
	start, end := f.ofTenant(tableLedger, tenant)
	f.scan(start, end, func(_, value []byte) bool {
		item := &shardpb.Item{}
		if f.check(item.UnmarshalVT(value)); f.err == nil && (item.Write.Seq != 0 || item.State == open) {
			f.loadOps(item)
			for _, op := range item.Write.Ops {
				if len(op.Value) == 0 {
					f.byKey[op.Key] = append(f.byKey[op.Key], placeOf(item))
				}
			}
		}
		return f.err == nil
	})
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
	origin := known.Region
	if v.Outbox.Extends(known.Outbox) && !v.Inbox.Extends(known.Inbox) {
		origin = origin.Other()
	}
	tenant, key, _ := strings.Cut(name, "\x00")
	item := placedItem(known.Position(origin, known.Log(origin).End), &shardpb.Entry{
		Tenant: tenant, Ops: []*pb.Op{{Key: key}}, Fingerprint: xxh3.HashString("delete " + put.ETag() + key), Incomplete: true,
	})
	item.Offset = item.Write.Fingerprint
	return item
}
