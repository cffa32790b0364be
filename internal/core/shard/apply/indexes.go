package apply

import (
	"bytes"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// After every entry, an index has exactly the rows (package index) of the records that it covers: those with its prefix,
// and while it is being built only those before BuildFrom.
//
// The owner works out which rows a write removes and which it adds, and the write's entry lists both. So the other region
// parses no document, and to retract the entry is to swap the two lists. The ledger drops the lists, and a replay works
// them out again. Definitions, and the steps of building and dropping, are entries too (indexes_steps.go). So a takeover
// undoes rows, records and definitions together, and a re-seed, the digest and a purge take them as any other table.

// indexed is an index whose rows follow the writes.
type indexed struct {
	*shardpb.Index
	fields index.Fields
}

func (x indexed) covers(record string) bool {
	built := x.BuildFrom == nil || x.BuiltAt != 0
	return strings.HasPrefix(record, x.Definition.Prefix) && (built || record < *x.BuildFrom)
}

// rowOf returns nil if the record is not in the index.
func (x indexed) rowOf(record string, picked [][]byte) (*shardpb.IndexRow, error) {
	const usualBytes = 40
	values, err := x.fields.AppendValues(append(make([]byte, 0, usualBytes+len(record)), byte(x.Id)), picked)
	if values == nil {
		return nil, err
	}
	row := &shardpb.IndexRow{}
	row.Key, row.Value = index.RowOf(x.Definition, values, record)
	return row, nil
}

// indexSet is some of a tenant's indexes, with a picker of all their fields.
type indexSet struct {
	all    []indexed
	picker edit.Picker
}

func (c *Change) indexSetOf(all []*shardpb.Index) *indexSet {
	set := &indexSet{}
	for _, x := range all {
		if x.Name != "" && x.Failure == "" {
			fields, err := index.FieldsOf(x.Definition, &set.picker)
			c.Check(err)
			set.all = append(set.all, indexed{x, fields})
		}
	}
	return set
}

// indexRoom is the worker's memory for indexes.
type indexRoom struct {
	// sets are kept by the bytes that define them, so none is ever out of date, and tenants share them.
	sets     map[string]*indexSet
	setBytes int // of the keys of sets
	document []byte
	picked   [][]byte
}

// These bound the sets that a shard keeps, and the bytes that define them all. A set takes a few times those bytes.
const mostIndexSets, mostIndexSetBytes = 64, 16 << 10

func (c *Change) indexesToKeep(tenant string) *indexSet {
	stored := c.Get(append(c.scratchKey(schema.Indexes), tenant...))
	if set := c.indexRoom.sets[string(stored)]; set != nil {
		return set
	}
	var indexes shardpb.Indexes
	c.Check(indexes.UnmarshalVT(stored))
	set := c.indexSetOf(indexes.All)
	c.indexRoom.keep(stored, set)
	return set
}

func (r *indexRoom) keep(stored []byte, set *indexSet) {
	if len(stored) > mostIndexSetBytes {
		return
	}
	if r.sets == nil || len(r.sets) == mostIndexSets || r.setBytes+len(stored) > mostIndexSetBytes {
		r.sets = map[string]*indexSet{}
		r.setBytes = 0
	}
	r.sets[string(stored)] = set
	r.setBytes += len(stored)
}

// pick returns a document's values, which last until the next call. It returns nil if the document's dictionary is lost.
// The dictionary is one that the command has brought, or nil.
func (c *Change) pick(set *indexSet, tenant string, compressed []byte, offered *compression.Dictionary) [][]byte {
	const mostKeptBytes = 16 << 10
	room := &c.indexRoom
	var document []byte
	if offered != nil && offered.ID() == compression.Needs(compressed) {
		var err error
		document, err = compression.Decompress(room.document[:0], offered, compressed)
		c.Check(err)
	} else {
		metHidden := c.MetHidden // The caller deals with a lost dictionary, so nothing else rests on that.
		document = c.AppendDecompressed(room.document[:0], tenant, compressed)
		c.MetHidden = metHidden
	}
	if cap(document) <= mostKeptBytes {
		room.document = document
	}
	c.Charge(len(document))
	if len(document) != compression.Size(compressed) {
		return nil
	}
	room.picked = set.picker.Pick(room.picked, document)
	return room.picked
}

// rowsOfWrite returns the rows that some puts and deletes would change, or nil if there are none. It takes the stored
// records that they replace, and the operations as they were sent, which a refusal names.
func (c *Change) rowsOfWrite(tenant string, ops []*pb.Op, before [][]byte, sent []*pb.Op) (*shardpb.IndexRows, *pb.Error) {
	if c.current(tenant).Indexes == 0 {
		return nil, nil
	}
	w := rowWriter{Change: c, tenant: tenant, set: c.indexesToKeep(tenant), rows: &shardpb.IndexRows{}}
	if c.offered != nil {
		var err error
		w.offered, err = compression.Parse(c.offered)
		c.Check(err)
	}
	for _, i := range lastOnEachRecord(ops) {
		c.giveWay()
		if refusal := w.replace(ops[i].Key, before[i], ops[i].Value); refusal != nil {
			return nil, refusal
		}
	}
	w.removeRowsOfUnreadable()
	if w.rows.SizeVT() > limits.CommitIndexBytes {
		return nil, pb.Errorf(pb.Code_CODE_TOO_LARGE, "one commit may change at most %d MiB of its tenant's indexes; split it", limits.CommitIndexBytes>>20)
	}
	if clashes := c.clashesIn(tenant, w.rows); clashes != nil {
		return nil, w.errNotUnique(clashes, ops, before, sent)
	}
	if w.rows.Added == nil && w.rows.Removed == nil {
		return nil, nil
	}
	return w.rows, nil
}

// lastOnEachRecord returns the places of the operations that have any effect.
func lastOnEachRecord(ops []*pb.Op) (places []int) {
	seen := map[string]bool{}
	for i, op := range slices.Backward(ops) {
		if !seen[op.Key] {
			seen[op.Key] = true
			places = append(places, i)
		}
	}
	slices.Reverse(places)
	return places
}

// rowWriter gathers the rows of one write.
type rowWriter struct {
	*Change
	tenant  string
	set     *indexSet
	offered *compression.Dictionary
	rows    *shardpb.IndexRows
	// unreadable are the records that it replaces, and whose documents are lost.
	unreadable map[string]bool
}

// replace takes a record as it is stored, and its new document, compressed. Either may be empty.
func (w *rowWriter) replace(record string, stored, compressed []byte) *pb.Error {
	if !slices.ContainsFunc(w.set.all, func(x indexed) bool { return x.covers(record) }) {
		return nil
	}
	var was, now [limits.Indexes]*shardpb.IndexRow
	if len(stored) > 0 {
		var picked [][]byte
		if !keyspace.IsStandIn(stored) {
			picked = w.pick(w.set, w.tenant, keyspace.ParseRecord(stored).Compressed, nil)
		}
		if picked == nil || w.rowsOf(record, picked, &was) != nil {
			w.noteUnreadable(record)
		}
	}
	if len(compressed) > 0 {
		picked := w.pick(w.set, w.tenant, compressed, w.offered)
		if picked == nil {
			return rules.DamagedRecord(record)
		}
		if refusal := w.rowsOf(record, picked, &now); refusal != nil {
			return refusal
		}
	}
	for i := range w.set.all {
		if bytes.Equal(was[i].GetKey(), now[i].GetKey()) {
			continue
		}
		if was[i] != nil {
			w.rows.Removed = append(w.rows.Removed, was[i])
		}
		if now[i] != nil {
			w.rows.Added = append(w.rows.Added, now[i])
		}
	}
	return nil
}

func (w *rowWriter) rowsOf(record string, picked [][]byte, rows *[limits.Indexes]*shardpb.IndexRow) *pb.Error {
	for i, x := range w.set.all {
		if !x.covers(record) {
			continue
		}
		var err error
		if rows[i], err = x.rowOf(record, picked); err != nil {
			clear(rows[:])
			return pb.Errorf(pb.Code_CODE_TOO_LARGE, "record %q cannot enter the index %q: %v", record, x.Name, err)
		}
	}
	return nil
}

func (w *rowWriter) noteUnreadable(record string) {
	if w.unreadable == nil {
		w.unreadable = map[string]bool{}
	}
	w.unreadable[record] = true
}

// removeRowsOfUnreadable looks through whole indexes, since nothing else tells which rows a lost record has. That is slow
// and rare. Otherwise every read, and every check of uniqueness, would have to allow for stale rows.
func (w *rowWriter) removeRowsOfUnreadable() {
	if w.unreadable == nil {
		return
	}
	for _, x := range w.set.all {
		start, end := w.RowsOfIndex(w.tenant, x.Index)
		w.Scan(start, end, func(key, value []byte) bool {
			if w.unreadable[string(index.RecordOf(key, value))] {
				w.rows.Removed = append(w.rows.Removed, &shardpb.IndexRow{Key: bytes.Clone(key[len(start)-1:]), Value: bytes.Clone(value)})
			}
			return true
		})
	}
}

// clash is a record that would have the same values in a unique index as another.
type clash struct {
	index         uint32
	record, other string
}

// clashesIn judges the rows as they would be afterwards, so one commit may swap the values of two records.
func (c *Change) clashesIn(tenant string, rows *shardpb.IndexRows) (clashes []clash) {
	isUnique := func(row *shardpb.IndexRow) bool { return len(row.Value) > 0 }
	if !slices.ContainsFunc(rows.Added, isUnique) {
		return nil
	}
	holders := map[string][]byte{}
	for _, row := range rows.Removed {
		if isUnique(row) {
			holders[string(row.Key)] = nil
		}
	}
	for _, row := range rows.Added {
		if !isUnique(row) {
			continue
		}
		holder, known := holders[string(row.Key)]
		if !known {
			holder = c.Get(c.AppendIndexRow(c.keyRoom[:0], tenant, row.Key))
		}
		if len(holder) > 0 {
			clashes = append(clashes, clash{uint32(row.Key[0]), string(row.Value), string(holder)})
		} else {
			holders[string(row.Key)] = row.Value
		}
	}
	return clashes
}

// errNotUnique blames the last operation that was sent to change each record.
func (w *rowWriter) errNotUnique(clashes []clash, ops []*pb.Op, before [][]byte, sent []*pb.Op) *pb.Error {
	why, stored, last := map[string]error{}, map[string][]byte{}, map[string]int{}
	for _, c := range slices.Backward(clashes) {
		x := w.set.all[slices.IndexFunc(w.set.all, func(x indexed) bool { return x.Id == c.index })]
		why[c.record] = edit.Failf(pb.ReasonUnique, "would have the same values as record %q in the unique index %q", c.other, x.Name)
	}
	for i, op := range ops {
		stored[op.Key] = before[i]
	}
	for i, op := range sent {
		if !op.Check {
			last[op.Key] = i
		}
	}
	var failed rules.Failures
	for i, op := range sent {
		if why[op.Key] != nil && last[op.Key] == i {
			failed.Add(w.ShardState, i, op.Key, stored[op.Key], why[op.Key])
		}
	}
	return failed.Refusal
}

// moveRows gives an entry's rows their effect. With the two lists swapped, it takes that back.
func (c *Change) moveRows(tenant string, removed, added []*shardpb.IndexRow) {
	if removed == nil && added == nil {
		return
	}
	for _, row := range removed {
		c.giveWay()
		c.delete(c.AppendIndexRow(c.keyRoom[:0], tenant, row.Key))
	}
	for _, row := range added {
		c.giveWay()
		c.Set(c.AppendIndexRow(c.keyRoom[:0], tenant, row.Key), row.Value)
	}
	gone, made := keyspace.IndexRowBytes(removed), keyspace.IndexRowBytes(added)
	c.Edit(tenant).IndexBytes += made - gone
	c.written += int(made + gone)
}

// growthOfIndexes returns what some rows add to their tenant's size.
func growthOfIndexes(rows *shardpb.IndexRows) int64 {
	return keyspace.IndexRowBytes(rows.GetAdded()) - keyspace.IndexRowBytes(rows.GetRemoved())
}
