package reads

import (
	"bytes"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/index"
)

// These reads find what a leader may propose to expire. They decide nothing (apply/indexes_expiry.go).

// Expiring names an index with "expire".
type Expiring struct {
	Tenant string
	Index  uint32
	Prefix string
}

// DueIndexes returns the indexes that have a row whose time has come, among those of some tenants from a name on. It also
// returns the name to go on from, which is empty after the last.
func (r *Reading) DueIndexes(from string, tenants int, unixSeconds int64) (due []Expiring, next string) {
	var expiring []Expiring
	_, end := r.Table(schema.Indexes)
	r.Scan(r.Named(schema.Indexes, from), end, func(key, value []byte) bool {
		if tenants == 0 {
			next = string(r.Rest(key))
			return false
		}
		tenants--
		var stored shardpb.Indexes
		r.Check(stored.UnmarshalVTUnsafe(value))
		for _, x := range stored.All {
			if keyspace.Expires(x) {
				prefix := strings.Clone(x.Definition.Prefix)
				expiring = append(expiring, Expiring{Tenant: string(r.Rest(key)), Index: x.Id, Prefix: prefix})
			}
		}
		return true
	})
	span := index.DueAt(unixSeconds)
	for _, x := range expiring {
		if !r.owns(x.Tenant) {
			continue
		}
		if rows, _ := r.rowsIn(x, span, 1, &Spared{}); rows != nil {
			due = append(due, x)
		}
	}
	return due, next
}

func (r *Reading) owns(tenant string) bool {
	t := keyspace.ParseRow(r.Get(r.Named(schema.Tenants, tenant)))
	return t.Live() && t.Owner == r.shard.Region
}

// rowsIn returns the first rows of a span that are not spared, and the row to go on from, or nil. No more spared rows
// lie between them than they are themselves, since applying a step scans from its first row to its last.
func (r *Reading) rowsIn(
	x Expiring, span index.Span, most int, spared *Spared,
) (rows []*shardpb.IndexRow, next []byte) {
	first, _ := r.RowsOfIndex(x.Tenant, &shardpb.Index{Id: x.Index})
	between := 0
	r.Scan(slices.Concat(first, span.Start), slices.Concat(first, span.End), func(key, value []byte) bool {
		switch {
		case len(rows) == most || between > len(rows):
			next = bytes.Clone(key[len(first):])
		case !spared.has(x, index.RecordOf(key, value)):
			rows = append(rows, &shardpb.IndexRow{Key: bytes.Clone(key[len(first)-1:]), Value: bytes.Clone(value)})
		case rows != nil:
			between++
		}
		return next == nil
	})
	return rows, next
}

// DueRows returns as many as one step may take, from a row on, and the row that the next step begins with, or nil. To begin
// each step at the start would pass over all the rows that were removed since the last checkpoint.
//
// It reads their records too. That bounds the step's bytes, and leaves the leader's worker nothing to fetch from the disk.
// And if one is damaged, its repair begins before any replica must apply its deletion.
func (r *Reading) DueRows(
	x Expiring, spared *Spared, from []byte, most int, unixSeconds int64,
) (rows []*shardpb.IndexRow, next []byte) {
	if !r.owns(x.Tenant) || spared.all {
		return nil, nil
	}
	rows, next = r.rowsIn(x, index.DueAt(unixSeconds).From(from, false), most, spared)
	keys := make([][]byte, len(rows))
	for i, row := range rows {
		keys[i] = r.Record(x.Tenant, string(index.RecordOf(row.Key, row.Value)))
	}
	r.prefetchKeys(keys)
	r.From = storage.Omitting{Reader: r.From, Omits: r.shard.Group.IsLost}
	room := apply.Page{Items: most, Bytes: apply.IndexStepBytes}
	for i, key := range keys {
		if !room.Take(len(key) + r.CountRecord(r.Get(key))) {
			return rows[:i], rows[i].Key[1:]
		}
	}
	return rows, next
}

// prefetchKeys fetches values that lie apart together, if reads are waiting for the disk.
func (r *Reading) prefetchKeys(keys [][]byte) {
	store := r.shard.Group.Store()
	if p := store.Store().NewPrefetch(); p != nil {
		for _, key := range keys {
			store.PrefetchKey(p, key)
		}
		p.Run()
	}
}
