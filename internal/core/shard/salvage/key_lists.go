package salvage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// listedKeys is the length of one list.
const listedKeys = 4096

// HashRecordName returns what a list of keys has for a record.
func HashRecordName(name string) uint64 {
	h := keyspace.HashKey("", name)
	return binary.BigEndian.Uint64(h[:])
}

// loggedRecord is a record's name, and the region whose log has a write of it.
type loggedRecord struct {
	name   string
	origin pb.Region
}

// noteDeletes forgets a delete if its record is put again later, since it then says nothing of why that is missing.
func (a *Audit) noteDeletes(origin pb.Region, offset uint64, e *shardpb.Entry) {
	for _, op := range e.Ops {
		r := loggedRecord{e.Tenant + "\x00" + op.Key, origin}
		if len(op.Value) == 0 {
			a.deletedAt[r] = max(a.deletedAt[r], offset)
		} else if a.deletedAt[r] < offset {
			delete(a.deletedAt, r)
		}
	}
}

// auditKeys lists the records, and with them those whose deletes reach the ledger by their entries or commands. Its
// lists leave out a page that it cannot read. Keys that may not be just what their logs made them are listed only by
// whole tenants and by extents.
func (a *Audit) auditKeys() {
	for _, origin := range []pb.Region{pb.East, pb.West} { // A takeover may have filed some.
		log := a.own.Log(origin)
		a.WritesIn(origin, max(log.Common(a.group.Log(origin)), log.Trimmed)+1, func(offset uint64, e *shardpb.Entry) {
			a.noteDeletes(origin, offset, e)
		})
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
	var tenants []keyspace.NamedRow
	a.scanPastDamage(schema.Tenants, func(key, value []byte) {
		tenants = append(tenants, keyspace.NamedRow{Name: string(a.Rest(key)), Row: keyspace.ParseRow(value)})
	})
	for _, t := range tenants {
		if all := a.wholeTenant(t); a.checked() && all != nil {
			a.listKeys(all)
		}
	}
}

// listExtents lists the records between the holes of reassembled keys. Each extent may be of another age, so it speaks
// only of the puts that its own checkpoint had. The replay cannot have taken such a record away, but by a later delete.
func (a *Audit) listExtents() {
	start, end := a.Table(schema.Records)
	for _, e := range a.old.Extents {
		then, all := ownership.NewShardState(a.own.Region), &shardpb.KeyList{}
		if then.UnmarshalVT(e.Summary) != nil || then.SecondBank != (a.Bank != 0) ||
			!(engine.Range{Start: start, End: end}).Overlaps(engine.Range{Start: e.Start, End: e.End}) {
			continue
		}
		if bytes.Compare(start, e.Start) < 0 {
			all.Start = a.Rest(e.Start)
		}
		if bytes.Compare(e.End, end) < 0 {
			all.End = a.Rest(e.End)
		}
		all.Through = byLog(func(origin pb.Region) uint64 { return then.Log(origin).Common(a.own.Log(origin)) })
		a.listKeys(all)
	}
}

// listUndated is for keys of one checkpoint, which may be older than their summary. They had all up to the last write
// that any record shows.
func (a *Audit) listUndated() {
	last := map[pb.Region]uint64{}
	a.scanPastDamage(schema.Records, func(_, value []byte) {
		r := keyspace.ParseRecord(value)
		last[r.Origin] = max(last[r.Origin], r.Offset)
	})
	a.listKeys(&shardpb.KeyList{Through: byLog(func(origin pb.Region) uint64 { return last[origin] })})
}

// strandByLedger is for logs that may have forgotten which of their writes were undone, or such a put would seem to
// have been deleted. The names of the ledger's items tell. It marks all from a tenant's first in an epoch to its last,
// since one takeover stranded those.
func (a *Audit) strandByLedger() {
	var found []*ownership.Stranding
	var tenantAndEpoch []byte
	start, end := a.Table(schema.Ledger)
	a.scanPastPages(start, end, func(key, _ []byte, _ *engine.Damage) bool {
		tenant, numbers, _ := bytes.Cut(a.Rest(key), []byte{0})
		of := a.Rest(key)[:len(tenant)+9]
		seq := binary.BigEndian.Uint64(numbers[8:])
		incarnation := binary.BigEndian.Uint64(numbers[16:])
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

// wholeTenant returns the range of a tenant's records, if they are as many as its row says. Without the state, nothing
// else tells that the keys were not put together from damaged ones, how far they had come, and which of their writes
// were undone.
func (a *Audit) wholeTenant(t keyspace.NamedRow) *shardpb.KeyList {
	all := &shardpb.KeyList{Start: []byte(t.Name + "\x00"), End: []byte(t.Name + "\x01"), ThroughSeq: new(t.Seq)}
	records := int64(0)
	start, end := a.OfTenant(schema.Records, t.Name)
	last := map[pb.Region]uint64{t.LastOrigin: t.LastOffset}
	a.Check(storage.ScanPastDamage(a.From, start, end, func(_, value []byte, _ *engine.Damage) bool {
		r := keyspace.ParseRecord(value)
		records, last[r.Origin] = records+1, max(last[r.Origin], r.Offset)
		return true
	}))
	all.Through = byLog(func(origin pb.Region) uint64 { return last[origin] })
	start, end = a.OfTenant(schema.Ledger, t.Name)
	a.Check(storage.ScanPastDamage(a.From, start, end, func(key, _ []byte, _ *engine.Damage) bool {
		first := &shardpb.FirstStranded{
			Epoch: binary.BigEndian.Uint64(key[len(start):]), Seq: binary.BigEndian.Uint64(key[len(start)+8:]),
		}
		if n := len(all.Stranded); first.Seq != 0 && (n == 0 || all.Stranded[n-1].Epoch != first.Epoch) {
			all.Stranded = append(all.Stranded, first)
		}
		return true
	}))
	if t.Name == keyspace.Uncreated || records != t.Size.Records {
		return nil
	}
	return all
}

// listKeys is given an empty list of a range, and divides that into lists.
func (a *Audit) listKeys(all *shardpb.KeyList) {
	shared := byLog(func(origin pb.Region) uint64 { return a.firstOwed(origin) - 1 })
	from := func(start []byte) *shardpb.KeyList {
		return &shardpb.KeyList{
			Start: start, ThroughSeq: all.ThroughSeq, Stranded: all.Stranded, Through: all.Through, Shared: shared,
		}
	}
	list := from(all.Start)
	endList := func(end []byte) {
		for i, _ := slices.BinarySearch(a.deleted, string(list.Start)); i < len(a.deleted) && (end == nil || a.deleted[i] < string(end)); i++ {
			h := HashRecordName(a.deleted[i])
			list.Hashes, list.Recent = append(list.Hashes, h), append(list.Recent, h)
		}
		item := a.withLogs(&shardpb.Entry{})
		item.Keys, list.End = list, end
		a.SetAside(item)
		list = from(end)
	}
	var last []byte
	start, end := a.RangeOf(all)
	a.scanPastPages(start, end, func(key, value []byte, _ *engine.Damage) bool {
		last = append(last[:0], a.Rest(key)...)
		if len(list.Hashes) == listedKeys {
			endList(bytes.Clone(last))
		}
		h := HashRecordName(string(last))
		list.Hashes = append(list.Hashes, h)
		if a.isRecent(keyspace.ParseRecord(value), shared) {
			list.Recent = append(list.Recent, h)
		}
		return true
	}, func(next []byte) {
		if len(list.Hashes) > 0 {
			endList(append(last, 0))
		}
		list = nil
		if next != nil {
			list = from(a.Rest(next))
		}
	})
	if list != nil {
		endList(all.End)
	}
}

func byLog(offset func(origin pb.Region) uint64) *shardpb.LogEnds {
	return &shardpb.LogEnds{East: offset(pb.East), West: offset(pb.West)}
}

// isRecent reports whether the group may lack the write that put a record.
func (a *Audit) isRecent(r keyspace.Record, shared *shardpb.LogEnds) bool {
	return !r.Origin.Valid() || r.Offset > keyspace.EndOf(shared, r.Origin) ||
		!HasInForce(a.group.Log(r.Origin), ledger.EntryPlace{
			Incarnation: a.own.Log(r.Origin).SpanAt(r.Offset).Incarnation, Offset: r.Offset,
		})
}

// findsReassembled is for keys that have lost their state. A record that reassembled keys lack may have lain in a hole,
// and is no delete.
func (a *Audit) findsReassembled() (found bool) {
	for _, key := range a.ReassembledKeys() {
		a.scanPastPages(key, keyspace.Past(key),
			func(_, _ []byte, _ *engine.Damage) bool { found = true; return false }, func([]byte) {})
	}
	return found
}
