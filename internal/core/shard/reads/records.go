package reads

import (
	"strings"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// These are the reads of several records. Each shows all of them after one write of their tenant.

// AfterOneWrite makes a read, and returns the row of the write that it is after. It takes what admit returned.
func (r *Reading) AfterOneWrite(name string, t *cache.TenantEntry, shown *keyspace.Row, read func()) *keyspace.Row {
	read()
	if t.Ahead.Load() != shown {
		// The tenant was written meanwhile, and each record may be of either row.
		r.atOneMoment(func() {
			read()
			shown = r.StoredRow(name)
		})
	}
	return shown
}

func (r *Reading) listRecords(q *pb.ListRequest, scope *pb.TenantScope) *pb.Response {
	if q.Snapshot {
		return r.listSnapshot(q, scope)
	}
	t, shown, e := r.Admit(q.Tenant, q.GetAfter())
	if e != nil {
		return e.Response()
	}
	var list *pb.ListResponse
	shown = r.AfterOneWrite(q.Tenant, t, shown, func() { list, e = r.pageOfList(q, r.From, "") })
	if e != nil {
		return e.Response()
	}
	r.placePage(list, q.Tenant, shown)
	return &pb.Response{Body: &pb.Response_List{List: list}}
}

// spanOf returns the keys that are left of a list, from the first up to the end. Its cursor is the next that it shows.
func spanOf(q *pb.ListRequest) (first, end string) {
	first, end = max(q.Prefix, q.GetStart()), q.Prefix+"\xff"
	if q.GetEnd() != "" {
		end = min(end, q.GetEnd())
	}
	switch cursor, _ := pb.ParseListCursor(q.Cursor); {
	case q.Cursor == "":
	case q.Reverse:
		end = min(end, cursor.Key+"\x00")
	default:
		first = max(first, cursor.Key)
	}
	return first, max(first, end)
}

// pageOfList takes the moment of a snapshot, or "".
func (r *Reading) pageOfList(q *pb.ListRequest, from storage.Reader, moment string) (*pb.ListResponse, *pb.Error) {
	if q.Index != nil {
		return r.pageOfIndex(q, from, moment)
	}
	if cursor, _ := pb.ParseListCursor(q.Cursor); strings.HasPrefix(cursor.Key, index.TagStart) {
		return nil, BadCursor()
	}
	return r.pageOfRecords(q, from, moment), nil
}

func (r *Reading) pageOfRecords(q *pb.ListRequest, from storage.Reader, moment string) *pb.ListResponse {
	room := apply.NewPage(q.Limit)
	list := r.newPage(room.Items)
	first, end := spanOf(q)
	r.key = r.AppendRecord(r.key[:0], q.Tenant, first)
	skip, startBytes := len(r.key)-len(first), len(r.key)
	r.key = r.AppendRecord(r.key, q.Tenant, end)
	span := storage.Span{Start: r.key[:startBytes], End: r.key[startBytes:], Backward: q.Reverse}
	span.Expected = room.Items + 1 // The last only shows where the next page begins.
	r.scanRecords(from, q.Tenant, span, func(key, stored []byte) bool {
		rec := keyspace.ParseRecord(stored)
		if !room.TakeWhole(sizeInPage(key, rec)) {
			list.Next = pb.ListCursor{Key: r.text(key[skip:]), Moment: moment}.String()
			return false
		}
		r.refuseStandIn(key, stored)
		list.Items = append(list.Items, r.describeRecord(q.Tenant, r.text(key[skip:]), rec))
		return true
	})
	return list
}

func (r *Reading) getMany(q *pb.GetManyRequest) *pb.Response {
	t, shown, e := r.Admit(q.Tenant, q.GetAfter())
	if e != nil {
		return e.Response()
	}
	var items []*pb.Record
	shown = r.AfterOneWrite(q.Tenant, t, shown, func() { items = r.RecordsNamed(q.Tenant, q.Keys) })
	if len(items) < len(q.Keys) {
		return pb.Errorf(pb.Code_CODE_TOO_LARGE, "an answer may take %d bytes, and only the first %d of these records fit; "+
			"ask for fewer", limits.PageBytes, len(items)).Response()
	}
	read := &pb.GetManyResponse{Items: items, Token: r.token(q.Tenant, shown), Epoch: shown.Epoch, Seq: shown.Seq}
	return &pb.Response{Body: &pb.Response_GetMany{GetMany: read}}
}

// RecordsNamed returns as many as fit in a page.
func (r *Reading) RecordsNamed(tenant string, names []string) []*pb.Record {
	items, room := make([]*pb.Record, 0, len(names)), apply.NewPage(limits.PageItems)
	for _, name := range names {
		r.key = r.AppendRecord(r.key[:0], tenant, name)
		switch stored := r.borrow(tenant, r.key); {
		case !room.TakeWhole(shownSize(r.key, stored)):
			return items
		case stored == nil:
			items = append(items, &pb.Record{Key: name, Absent: true})
		default:
			items = append(items, r.describeRecord(tenant, name, r.shown(r.key, stored)))
		}
	}
	return items
}

// shownSize returns what a stored record takes of a page.
func shownSize(key, stored []byte) int { return sizeInPage(key, keyspace.ParseRecord(stored)) }

func sizeInPage(key []byte, rec keyspace.Record) int {
	return compression.Size(rec.Compressed) + len(key) + limits.DecodedItemBytes
}

func (r *Reading) describeRecord(tenant, name string, rec keyspace.Record) *pb.Record {
	described := r.newRecord()
	described.Key = name
	described.Value = r.document(tenant, rec.Compressed)
	described.Etag = r.etagOf(r.position(rec.Origin, rec.Offset))
	return described
}
