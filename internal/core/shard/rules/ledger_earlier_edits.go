package rules

import (
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
)

// A stranded edit has the conflict `earlier` only behind the stranded writes that it would conflict with (ledger_marks.go).
// Adds do not wait for each other, so an order that is out of stock, or is discarded, holds up no later order.
//
// To find those writes by going back through a counter's items would take time in the square of their number. So filing
// a write lists it under each mark that it left. A put is listed only if an edit found it, as that edit's base, so that
// filing plain writes costs no more than before. The lists do not depend on the order of filing, and end with
// the watch.

var RecordsBase = FieldMark{edit.Root, markBase}

// followsUnmade reports whether the item's edits of a record came after a stranded write that has not been made again,
// and that put the record or left one of these marks.
func (j Judging) followsUnmade(key string, minded []FieldMark) bool {
	return slices.ContainsFunc(append(minded, RecordsBase), func(m FieldMark) bool {
		last := j.lastListed(key, m)
		return last.Seq > j.fork && j.isUnmadeInBranch(last)
	})
}

// lastListed returns the last stranded write before the item that is listed under a mark of a record, or zero.
func (j Judging) lastListed(key string, m FieldMark) (last keyspace.WritePlace) {
	w := j.item.Write
	name := m.Name(w.Tenant, key)
	start := j.StrandedMark(w.Tenant, name, keyspace.WritePlace{Epoch: w.Epoch, Seq: w.Seq - 1})
	j.Scan(start, j.StrandedMark(w.Tenant, name, keyspace.WritePlace{}), func(key, _ []byte) bool {
		last.Epoch = ^binary.BigEndian.Uint64(key[len(key)-16:])
		last.Seq = ^binary.BigEndian.Uint64(key[len(key)-8:])
		return false
	})
	return last
}

func (j Judging) isUnmadeInBranch(p keyspace.WritePlace) (unmade bool) {
	j.scanItemsAt(p, func(other *shardpb.Item) bool {
		unmade = j.earlierInBranch(other) && (other.State == ledger.Open || other.State == ledger.Discarded)
		return !unmade
	})
	return unmade
}

// scanItemsAt lends a function the tenant's items with an epoch and a seq, for as long as it returns true.
func (j Judging) scanItemsAt(p keyspace.WritePlace, visit func(*shardpb.Item) bool) {
	tenant := j.item.Write.Tenant
	start := j.Item(ledger.Prefix(tenant, p.Epoch, p.Seq))
	end := j.Item(ledger.Prefix(tenant, p.Epoch, p.Seq+1))
	j.Scan(start, end, func(_, value []byte) bool {
		other := &shardpb.Item{}
		j.Check(other.UnmarshalVTUnsafe(value))
		return j.Err == nil && visit(other)
	})
}
