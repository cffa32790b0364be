package reads

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Spared is the records of one index that open items of the ledger rest on. Such an item may put a record's time off, or
// need the record to be there, so the record does not expire. The zero value is ready for GatherSpared.
//
// A branch whose first open item to name a record has the guard if_absent rests on no record that is there. It may have
// seen that one expire, and then needs it to go again.
//
// Whoever keeps the set must drop it once an item has been opened.
type Spared struct {
	// hashes are of the records' keys. They are sorted once all are there.
	hashes []uint64
	// absent has the records that an item needs absent. Once that item is replayed, the later ones rest on its record.
	absent map[branchsRecord]bool
	// all is set if the items name too many records to keep, or if damage hides which they name.
	all bool
	// open is how many items the tenant had open when the search began.
	open uint64
	// from is the name of the item that the search goes on with. It is nil unless a search is under way.
	from []byte
}

type branchsRecord struct{ branch, record uint64 }

const (
	mostSpared = 1 << 16
	// One page of the search is a few milliseconds' work.
	sparedPageItems, sparedPageBytes = 2048, 2 << 20
)

// has also spares a record without the prefix, which shows that another index has taken the ID.
func (s *Spared) has(x Expiring, record []byte) bool {
	_, named := slices.BinarySearch(s.hashes, xxh3.Hash(record))
	return named || !bytes.HasPrefix(record, []byte(x.Prefix))
}

// GatherSpared searches one page of a tenant's items, and reports whether the set is whole. A set that is whole already
// is searched for afresh once items have been closed, if the caller asks or it may have become too small.
func (r *Reading) GatherSpared(x Expiring, s *Spared, afresh bool) (whole bool) {
	open := r.WatchOf(x.Tenant).Open
	start, end := r.OfTenant(schema.Ledger, x.Tenant)
	switch {
	case open == 0:
		*s = Spared{}
		return true
	case r.LacksItems(x.Tenant):
		*s = Spared{all: true}
		return true
	case s.open == 0 || s.open != open && (s.absent != nil || afresh && s.from == nil):
		*s = Spared{open: open}
	case s.from != nil:
		start = r.Item(s.from)
	default:
		return true
	}
	s.from = nil
	room := apply.Page{Items: sparedPageItems, Bytes: sparedPageBytes}
	r.Scan(start, end, func(key, value []byte) bool {
		if !room.Take(len(value)) {
			s.from = bytes.Clone(r.Rest(key))
			return false
		}
		fetched := r.Fetched
		r.spareNamed(x, s, value)
		room.Bytes -= r.Fetched - fetched
		return !s.all
	})
	if s.from == nil {
		s.dropRepeats()
	}
	return s.from == nil
}

// spareNamed takes an item as it is stored.
func (r *Reading) spareNamed(x Expiring, s *Spared, stored []byte) {
	var outline shardpb.ItemOutline
	r.Check(outline.UnmarshalVTUnsafe(stored))
	open := outline.State == ledger.Open
	if !open && len(s.absent) == 0 {
		return
	}
	item := &shardpb.Item{}
	r.Check(item.UnmarshalVTUnsafe(stored))
	if r.Err != nil || ledger.IsCreation(item) {
		return
	}
	r.LoadOps(item)
	var asked shardpb.Entry // It has the records that were only checked, too.
	r.Check(asked.UnmarshalVTUnsafe(item.Write.Asked.GetOps()))
	branch := xxh3.Hash(ledger.BranchOf(item))
	if !open {
		s.noteClosed(branch, item.Write)
		return
	}
	for _, op := range slices.Concat(asked.Ops, item.Write.Ops) {
		if strings.HasPrefix(op.Key, x.Prefix) {
			s.note(branch, op.Key, op.IfAbsent)
		}
	}
	if len(s.hashes) > 2*mostSpared {
		s.dropRepeats()
	}
	s.all = s.all || !ledger.HasOps(item.Write) || len(s.absent) > mostSpared
}

// noteClosed takes a write that may be in force. The branch's later items then rest on the records that are there.
func (s *Spared) noteClosed(branch uint64, write *shardpb.Entry) {
	if !ledger.HasOps(write) {
		maps.DeleteFunc(s.absent, func(named branchsRecord, _ bool) bool { return named.branch == branch })
	}
	for _, op := range write.Ops {
		delete(s.absent, branchsRecord{branch, xxh3.HashString(op.Key)})
	}
}

// note takes a branch's operations in their order.
func (s *Spared) note(branch uint64, key string, mustBeAbsent bool) {
	switch named := (branchsRecord{branch, xxh3.HashString(key)}); {
	case mustBeAbsent && s.absent == nil:
		s.absent = map[branchsRecord]bool{named: true}
	case mustBeAbsent:
		s.absent[named] = true
	case !s.absent[named]:
		s.hashes = append(s.hashes, named.record)
	}
}

func (s *Spared) dropRepeats() {
	slices.Sort(s.hashes)
	s.hashes = slices.Clone(slices.Compact(s.hashes))
	if s.all || len(s.hashes) > mostSpared {
		s.all = true
		s.hashes, s.absent = nil, nil
	}
}
