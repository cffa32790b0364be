package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/ownership"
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

// loggedRecord is a record's name, and the region whose log has a write of it.
type loggedRecord struct {
	name   string
	origin pb.Region
}

// noteDeletes forgets a delete if its record is put again later, since it then says nothing of why that is missing.
func (a *audit) noteDeletes(origin pb.Region, offset uint64, e *shardpb.Entry) {
	for _, op := range e.Ops {
		r := loggedRecord{e.Tenant + "\x00" + op.Key, origin}
		if len(op.Value) == 0 {
			a.deletedAt[r] = max(a.deletedAt[r], offset)
		} else if a.deletedAt[r] < offset {
			delete(a.deletedAt, r)
		}
	}
}

// auditKeys lists the records, and with them those whose deletes reach the ledger by their entries or commands.
// Its lists leave out a page that it cannot read. Keys that may not be just what their logs made them are listed only by whole tenants and by extents.
func (a *audit) auditKeys() {
	for _, origin := range []pb.Region{pb.East, pb.West} { // A takeover may have filed some.
		log := a.own.Log(origin)
		a.writesIn(origin, max(log.Common(a.group.Log(origin)), log.Trimmed)+1, func(offset uint64, e *shardpb.Entry) { a.noteDeletes(origin, offset, e) })
		a.checked()
	}
	for r := range a.deletedAt {
		a.deleted = append(a.deleted, r.name)
	}
	if slices.Sort(a.deleted); !a.stateless && !a.own.Damaged {
		a.listKeys(&shardpb.KeyList{})
		return
	}
	if a.unnamed {
		a.own = a.summary
	}
	a.strandByLedger()
	a.listExtents()
	if a.old.Undated && !a.old.Reassembled && !a.findsReassembled() {
		a.listUndated()
	}
	var tenants []namedRow
	a.scanPastDamage(schema.Tenants, func(key, value []byte) { tenants = append(tenants, namedRow{string(a.rest(key)), parseRow(value)}) })
	for _, t := range tenants {
		if all := a.wholeTenant(t); a.checked() && all != nil {
			a.listKeys(all)
		}
	}
}

// listExtents lists the records between the holes of reassembled keys. Each extent may be of another age, so it speaks only of the
// puts that its own checkpoint had. The replay cannot have taken such a record away, but by a later delete.
func (a *audit) listExtents() {
	start, end := a.table(schema.Records)
	for _, e := range a.old.Extents {
		then, all := ownership.NewShardState(a.own.Region), &shardpb.KeyList{}
		if then.UnmarshalVT(e.Summary) != nil || then.SecondBank != (a.bank != 0) ||
			!(engine.Range{Start: start, End: end}).Overlaps(engine.Range{Start: e.Start, End: e.End}) {
			continue
		}
		if bytes.Compare(start, e.Start) < 0 {
			all.Start = a.rest(e.Start)
		}
		if bytes.Compare(e.End, end) < 0 {
			all.End = a.rest(e.End)
		}
		all.Through = byLog(func(origin pb.Region) uint64 { return then.Log(origin).Common(a.own.Log(origin)) })
		a.listKeys(all)
	}
}

// listUndated is for keys of one checkpoint, which may be older than their summary. They had all up to the last write that any record shows.
func (a *audit) listUndated() {
	last := map[pb.Region]uint64{}
	a.scanPastDamage(schema.Records, func(_, value []byte) {
		r := parseRecord(value)
		last[r.origin] = max(last[r.origin], r.offset)
	})
	a.listKeys(&shardpb.KeyList{Through: byLog(func(origin pb.Region) uint64 { return last[origin] })})
}

func byLog(offset func(origin pb.Region) uint64) *shardpb.LogEnds {
	return &shardpb.LogEnds{East: offset(pb.East), West: offset(pb.West)}
}

// strandByLedger is for logs that may have forgotten which of their writes were undone, or such a put would seem to have been deleted.
// The names of the ledger's items tell. It marks all from a tenant's first in an epoch to its last, since one takeover stranded those.
func (a *audit) strandByLedger() {
	var found []*ownership.Stranding
	var tenantAndEpoch []byte
	start, end := a.table(schema.Ledger)
	a.scanPastPages(start, end, func(key, _ []byte, _ *engine.Damage) bool {
		tenant, numbers, _ := bytes.Cut(a.rest(key), []byte{0})
		of, seq, incarnation := a.rest(key)[:len(tenant)+9], binary.BigEndian.Uint64(numbers[8:]), binary.BigEndian.Uint64(numbers[16:])
		offset, _ := binary.Uvarint(numbers[24:])
		switch n := len(found) - 1; {
		case seq == 0:
		case bytes.Equal(of, tenantAndEpoch) && found[n].Incarnation == incarnation:
			found[n].Last = max(found[n].Last, offset)
		default:
			found, tenantAndEpoch = append(found, &ownership.Stranding{Incarnation: incarnation, First: offset, Last: offset}), bytes.Clone(of)
		}
		return true
	}, func([]byte) {})
	slices.SortStableFunc(found, func(x, y *ownership.Stranding) int { return cmp.Compare(x.First, y.First) })
	for _, log := range []*ownership.Log{a.own.Outbox, a.own.Inbox} {
		for _, s := range found {
			if joined := log.StrandingOf(s.Incarnation, s.First-1); joined != nil {
				joined.Last = max(joined.Last, s.Last)
			} else if log.Has(s.Incarnation, s.First) {
				log.Strandings = append(log.Strandings, s)
			}
		}
	}
}

// wholeTenant returns the range of a tenant's records, if they are as many as its row says. Without the state, nothing else
// tells that the keys were not put together from damaged ones, how far they had come, and which of their writes were undone.
func (a *audit) wholeTenant(t namedRow) *shardpb.KeyList {
	all, records := &shardpb.KeyList{Start: []byte(t.name + "\x00"), End: []byte(t.name + "\x01"), ThroughSeq: new(t.seq)}, int64(0)
	start, end := a.ofTenant(schema.Records, t.name)
	last := map[pb.Region]uint64{t.lastOrigin: t.lastOffset}
	a.check(storage.ScanPastDamage(a.from, start, end, func(_, value []byte, _ *engine.Damage) bool {
		r := parseRecord(value)
		records, last[r.origin] = records+1, max(last[r.origin], r.offset)
		return true
	}))
	all.Through = byLog(func(origin pb.Region) uint64 { return last[origin] })
	start, end = a.ofTenant(schema.Ledger, t.name)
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

// listKeys is given an empty list of a range, and divides that into lists.
func (a *audit) listKeys(all *shardpb.KeyList) {
	shared := byLog(func(origin pb.Region) uint64 { return a.firstOwed(origin) - 1 })
	from := func(start []byte) *shardpb.KeyList {
		return &shardpb.KeyList{Start: start, ThroughSeq: all.ThroughSeq, Stranded: all.Stranded, Through: all.Through, Shared: shared}
	}
	list := from(all.Start)
	endList := func(end []byte) {
		for i, _ := slices.BinarySearch(a.deleted, string(list.Start)); i < len(a.deleted) && (end == nil || a.deleted[i] < string(end)); i++ {
			h := hashRecordName(a.deleted[i])
			list.Hashes, list.Recent = append(list.Hashes, h), append(list.Recent, h)
		}
		item := a.withLogs(&shardpb.Entry{})
		item.Keys, list.End = list, end
		a.setAside(item)
		list = from(end)
	}
	var last []byte
	start, end := a.rangeOf(all)
	a.scanPastPages(start, end, func(key, value []byte, _ *engine.Damage) bool {
		if last = append(last[:0], a.rest(key)...); len(list.Hashes) == listedKeys {
			endList(bytes.Clone(last))
		}
		h := hashRecordName(string(last))
		if list.Hashes = append(list.Hashes, h); a.isRecent(parseRecord(value), shared) {
			list.Recent = append(list.Recent, h)
		}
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
	if _, end = k.table(schema.Records); len(list.End) > 0 {
		end = k.named(schema.Records, string(list.End))
	}
	return k.named(schema.Records, string(list.Start)), end
}

// speaksOf reports whether the write that put a record would be in force on a list's replica, if its logs had it.
func speaksOf(list *shardpb.KeyList, rec record) bool {
	if list.ThroughSeq == nil {
		return reaches(list, rec.origin, rec.offset)
	}
	return rec.seq <= *list.ThroughSeq &&
		!slices.ContainsFunc(list.Stranded, func(first *shardpb.FirstStranded) bool { return first.Epoch == rec.epoch && first.Seq <= rec.seq })
}

func reaches(list *shardpb.KeyList, origin pb.Region, offset uint64) bool {
	return (list.Through == nil || offset <= endOf(list.Through, origin)) && (!list.Kept || offset > endOf(list.Shared, origin))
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
		start, end := r.rangeOf(list)
		r.check(storage.ScanPastDamage(r.from, start, end, func(key, value []byte, damage *engine.Damage) bool {
			name := string(r.rest(key))
			if isListed(list, name) || r.isForeignName(r.rest(key)) {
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
	if len(lists) > 0 {
		deletes = r.addDeletesOfFiledPuts(deletes, lists)
	}
	return deletes, more || len(deletes) == mostLostDeletes
}

// isListed needs the hashes in order.
func isListed(list *shardpb.KeyList, name string) bool {
	_, listed := slices.BinarySearch(list.Hashes, hashRecordName(name))
	return listed
}

func hasInForce(l *ownership.Log, at place) bool {
	return l.Has(at.incarnation, at.offset) && l.StrandingOf(at.incarnation, at.offset) == nil
}

// addDeletesOfFiledPuts reads each item through a source of its own, and passes over one that is damaged.
func (r *reading) addDeletesOfFiledPuts(deletes, lists []*shardpb.Item) []*shardpb.Item {
	added := map[string]bool{}
	for _, d := range deletes {
		added[d.Write.Tenant+"\x00"+d.Write.Ops[0].Key] = true
	}
	start, end := r.table(schema.Ledger)
	r.check(storage.ScanPastDamage(r.from, start, end, func(_, value []byte, damage *engine.Damage) bool {
		if put := (&shardpb.Item{}); damage == nil && put.UnmarshalVT(value) == nil && put.Write != nil {
			s := source{keys: r.keys, from: r.from}
			deletes = append(deletes, s.deletesOfPut(put, lists, r, added)...)
		}
		return len(deletes) < mostLostDeletes
	}))
	return deletes[:min(len(deletes), mostLostDeletes)]
}

// deletesOfPut returns one for each record that an item puts, if a list's replica had that write and not the record, and the
// ledger has no later delete. It leaves out the records that are among the added, and adds the others.
func (s *source) deletesOfPut(put *shardpb.Item, lists []*shardpb.Item, now present, added map[string]bool) (deletes []*shardpb.Item) {
	w, at := put.Write, logPlace(put)
	if isLostDelete(put) || put.MayBeInForce || hasInForce(now.logs().Log(put.Origin), at) {
		return nil
	}
	for _, item := range lists {
		if !hasInForce(item.Known.Log(put.Origin), at) || !reaches(item.Keys, put.Origin, at.offset) {
			continue
		}
		s.loadOps(put)
		for _, op := range w.Ops {
			name, list := w.Tenant+"\x00"+op.Key, item.Keys
			inRange := string(list.Start) <= name && (len(list.End) == 0 || name < string(list.End))
			if len(op.Value) == 0 || !inRange || isListed(list, name) || added[name] {
				continue
			}
			d := lostDelete(now.logs(), name, item.Known.Position(put.Origin, at.offset), item.Known)
			if !s.deletesAfter(put, d) && s.err == nil {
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
		has = has || other.Origin == put.Origin && logPlace(other).offset >= logPlace(put).offset || other.Origin == d.Origin && logPlace(other) == logPlace(d)
	})
	return has || s.get(s.namesakes(hashKey(d.Write.Tenant, replayKey(d)))) != nil
}

// tenantOf returns the tenant that an item was written to.
func (s *source) tenantOf(item *shardpb.Item, now present) (firstHome pb.Region, creation uint64) {
	to := writtenTo(item)
	if !isRescued(item) {
		to = now.storedRow(item.Write.Tenant).identity()
		if undone := s.unmadeCreation(item, s.watchOf(item.Write.Tenant)); undone != nil {
			to = identityOf(undone.Write)
		}
	}
	return to.firstHome, to.creation
}

func (k keys) filedDeletes(tenant, key string) []byte {
	h := hashKey(tenant, key)
	return append(k.start(schema.FiledDeletes, len(h)), h[:]...)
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
// with that replica's last write and before any later one, and is the same request whichever replica it comes from.
func (v *view) deleteOf(name string, rec record, known *ownership.ShardState) *shardpb.Item {
	if !rec.origin.Valid() {
		return nil // It is a stand-in, or damaged.
	}
	put, log := v.Position(rec.origin, rec.offset), known.Log(rec.origin)
	if !log.Has(put.Incarnation, put.Offset) || log.StrandingOf(put.Incarnation, put.Offset) != nil {
		return nil
	}
	return lostDelete(v.ShardState, name, put, known)
}

func lostDelete(now *ownership.ShardState, name string, put ownership.Position, known *ownership.ShardState) *shardpb.Item {
	tenant, key, _ := strings.Cut(name, "\x00")
	item := placedItem(lastLacked(now, known), &shardpb.Entry{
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
