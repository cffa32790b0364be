package reads

import (
	"bytes"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// pageOfIndex is pageOfRecords for a list that names an index. It returns no page unless the index can give one.
//
// Unless the store stands still, a row may name a record that has just gone. The caller then finds that the tenant has been
// written, and reads again. So such a row is an error only at one moment.
func (r *Reading) pageOfIndex(q *pb.ListRequest, from storage.Reader, moment string) (*pb.ListResponse, *pb.Error) {
	if !r.Allows(release.Rolling) { // The loop then says why, as it does for any request of a later feature level.
		r.answer = Unfit
		return nil, r.shard.NotCaughtUp()
	}
	if r.live.IsPrompt() && r.live.Store().Engine().ReadsDisk() {
		r.Check(storage.ErrWouldWait)
		return nil, r.shard.NotCaughtUp()
	}
	source := r.Apart()
	source.From = from
	defer func() { r.Check(source.Err) }()
	x := keyspace.IndexNamed(source.IndexesOf(q.Tenant), q.GetIndex())
	span, refusal := spanOfIndex(q, x)
	if refusal != nil {
		r.preferLeader() // A follower may not know yet that the index is defined, or ready.
		return nil, refusal
	}
	room := apply.NewPage(q.Limit)
	list := &pb.ListResponse{Items: make([]*pb.Record, 0, min(room.Items, sharedRecords))}
	if x.DefinedAt != 0 {
		list.Seq, list.Token = x.DefinedAfterSeq, r.tokenOf(r.position(x.DefinedIn, x.DefinedAt), q.Tenant)
	}
	if bytes.Compare(span.Start, span.End) >= 0 {
		return list, nil
	}
	scan := from.Scan
	if q.Reverse {
		scan = from.ScanBackward
	}
	// The rows come first, with the one that begins the next page. No record is read while the scan is open.
	var rows []struct{ row, record string }
	first, _ := r.RowsOfIndex(q.Tenant, x)
	r.Check(scan(slices.Concat(first, span.Start), slices.Concat(first, span.End), func(key, value []byte) bool {
		rows = append(rows, struct{ row, record string }{r.text(key[len(first):]), r.text(index.RecordOf(key, value))})
		return len(rows) <= room.Items
	}))
	if store := r.shard.Group.Store(); from == r.From {
		if p := store.Store().NewPrefetch(); p != nil { // Reads are waiting for the disk, and these records lie apart.
			for _, found := range rows {
				store.PrefetchKey(p, r.Record(q.Tenant, found.record))
			}
			p.Run()
		}
	}
	for _, found := range rows {
		var stored []byte
		r.key = r.AppendRecord(r.key[:0], q.Tenant, found.record)
		switch {
		case room.Full():
		case from == r.From:
			stored = r.borrow(q.Tenant, r.key)
		default:
			stored = source.Get(r.key)
		}
		if !room.TakeWhole(shownSize(r.key, stored)) {
			list.Next = pb.ListCursor{Key: index.Tag(x.Definition) + found.row, Moment: moment}.String()
			break
		}
		if stored == nil {
			return nil, errStaleRow(q, found.record)
		}
		list.Items = append(list.Items, r.describeRecord(q.Tenant, found.record, r.shown(r.key, stored)))
	}
	return list, nil
}

// placePage says which write a page follows. A page of an index comes with the token of its definition, and keeps that
// if the tenant has not been written since. So no read with the page's token meets an earlier definition.
func (r *Reading) placePage(list *pb.ListResponse, tenant string, shown *keyspace.Row) {
	if list.Token == "" || list.Seq != shown.Seq {
		list.Token = r.token(tenant, shown)
	}
	list.Epoch, list.Seq = shown.Epoch, shown.Seq
}

func errStaleRow(q *pb.ListRequest, record string) *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the index %q names the record %q, which is missing; "+
		"delete the index and define it again", q.GetIndex(), record)
}

// spanOfIndex returns the rows that are left of a list. The index may be nil.
func spanOfIndex(q *pb.ListRequest, x *shardpb.Index) (index.Span, *pb.Error) {
	span, err := index.SpanOf(q)
	switch {
	case x == nil:
		return span, pb.NoSuchIndex(q.GetIndex())
	case x.Failure != "":
		return span, pb.Errorf(pb.Code_CODE_CONFLICT, "the index %q has failed: %s", x.Name, x.Failure)
	case x.BuildFrom != nil:
		return span, pb.Errorf(pb.Code_CODE_CONFLICT, "the index %q is still being built; try again once its state is ready", x.Name)
	case err != nil:
		return span, pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
	case span.Fields > len(x.Definition.Fields):
		return span, pb.Errorf(pb.Code_CODE_INVALID, "the index has only the fields %q; eq gives the first of them, "+
			"and start and end bound the one after those", x.Definition.Fields)
	case q.Cursor == "":
		return span, nil
	}
	cursor, _ := pb.ParseListCursor(q.Cursor)
	row, isOwn := strings.CutPrefix(cursor.Key, index.Tag(x.Definition))
	if !isOwn {
		return span, pb.Errorf(pb.Code_CODE_INVALID, "the cursor is of another list, or the index has been defined anew; begin again without it")
	}
	return span.From([]byte(row), q.Reverse), nil
}

// describeIndexes calls none ready while an automatic failover could undo its definition. A short build ends with that
// entry, and only the answer to its own request has waited.
func (r *Reading) describeIndexes(tenant string, t *keyspace.Row) []*pb.Index {
	described, logs := r.DescribeIndexes(tenant, t), r.View.ShardState
	if len(described) == 0 {
		return nil
	}
	all := r.IndexesOf(tenant)
	for _, shown := range described {
		x := keyspace.IndexNamed(all, shown.Name)
		if shown.State == pb.IndexReady && x.GetDefinedIn() == logs.Region &&
			x.DefinedAt > logs.SafeThrough(logs.Region, r.View.Delivered, logs.Region.Other()) {
			shown.State = pb.IndexBuilding
		}
	}
	return described
}
