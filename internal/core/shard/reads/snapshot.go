package reads

import (
	"cmp"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A reader is told of so many parts that follow its page, each of so many pages of the store's index.
const (
	partsAhead      = 256
	indexPagesAPart = 2
)

// snapshotAsked is what a request says of the snapshot that it reads.
type snapshotAsked struct {
	tenant string
	// index is the one that is listed, or "".
	index string
	// definition returns the index.Tag in the cursors. A first page has been read by the time that it is asked.
	definition func() string
	// after is the token for a first page, and moment is what every later page is read at.
	after, moment string
	scope         *pb.TenantScope
	// inOrder says that no page is asked for after the last. A backup reads several parts side by side.
	inOrder bool
}

// pageAt reads one page from a store that stands still, and reports whether more will be asked for.
type pageAt func(store *storage.Snapshot, shown *keyspace.Row, moment string) (more bool)

// readSnapshot gives a page of a tenant's records, as they were after one write.
func (r *Reading) readSnapshot(q *pb.SnapshotRequest, scope *pb.TenantScope) *pb.Response {
	var page *pb.SnapshotResponse
	asked := snapshotAsked{tenant: q.Tenant, after: q.GetAfter(), moment: q.GetMoment(), scope: scope}
	e := r.atMoment(asked, func(store *storage.Snapshot, shown *keyspace.Row, moment string) bool {
		page = r.pageOfSnapshot(q, store, shown)
		page.Moment = moment
		return page.Next != "" || q.Hold
	})
	if e != nil {
		return e.Response()
	}
	return &pb.Response{Body: &pb.Response_Snapshot{Snapshot: page}}
}

// listSnapshot gives a page of a list whose cursors carry its moment.
func (r *Reading) listSnapshot(q *pb.ListRequest, scope *pb.TenantScope) *pb.Response {
	var list *pb.ListResponse
	cursor, _ := pb.ParseListCursor(q.Cursor)
	asked := snapshotAsked{tenant: q.Tenant, after: q.GetAfter(), moment: cursor.Moment, scope: scope, index: q.GetIndex()}
	asked.inOrder = true
	asked.definition = func() string {
		named, _ := pb.ParseListCursor(cmp.Or(q.Cursor, list.GetNext()))
		return index.TagOf(named.Key)
	}
	var refusal *pb.Error
	e := r.atMoment(asked, func(store *storage.Snapshot, shown *keyspace.Row, moment string) bool {
		list, refusal = r.pageOfList(q, store, moment)
		if refusal != nil {
			return false
		}
		r.placePage(list, q.Tenant, shown)
		return list.Next != ""
	})
	if e = cmp.Or(e, refusal); e != nil {
		return e.Response()
	}
	return &pb.Response{Body: &pb.Response_List{List: list}}
}

// atMoment has a page read at a snapshot's moment, or begins the snapshot.
func (r *Reading) atMoment(q snapshotAsked, read pageAt) *pb.Error {
	token := pb.ParseMoment(q.moment).Token
	_, reached, e := r.Admit(q.tenant, cmp.Or(token, q.after))
	switch code := e.GetCode(); {
	case token != "" && (code == pb.Code_CODE_STRANDED || code == pb.Code_CODE_LOST):
		return MomentGone() // The caller did not give that token, and may not have made its write.
	case e != nil:
		return e
	case token == "":
		return r.beginSnapshot(q, read)
	}
	if held := r.shard.Moments.borrow(r.momentOf(q, token)); held != nil {
		defer r.shard.Moments.giveBack(held)
		if held.row.Identity() != reached.Identity() || held.row.FirstEpoch != reached.FirstEpoch {
			return MomentGone()
		}
		more := read(held.store, held.row, q.moment)
		if !more && q.inOrder && r.Err == nil {
			r.shard.Moments.count(&held.finished)
		}
		return nil
	}
	// Any replica will do for a tenant that has not been written since.
	store := r.shard.Group.Store().Snapshot()
	defer store.Close()
	shown := r.rowIn(store, q.tenant)
	if p, _ := ownership.ParseToken(q.tenant, token); p.Origin != shown.LastOrigin || p.Offset != shown.LastOffset {
		return MomentGone()
	}
	read(store, shown, q.moment)
	return nil
}

// MomentGone refuses a later page of a snapshot that cannot be read on.
func MomentGone() *pb.Error {
	return pb.Errorf(pb.Code_CODE_TRIMMED,
		"the tenant has been written or taken over since that moment, which is no longer held here; begin again without it")
}

// momentOf gives each definition of each index moments of its own, since one may be defined or become ready with no
// write.
func (r *Reading) momentOf(q snapshotAsked, token string) momentName {
	name := r.momentName(q.tenant, token)
	if q.index != "" {
		name.index = strings.Clone(q.index + q.definition())
	}
	return name
}

func (r *Reading) momentName(tenant, token string) momentName {
	return momentName{shard: r.shard, interruptions: r.View.Interruptions, tenant: tenant, token: token}
}

func (r *Reading) rowIn(store *storage.Snapshot, tenant string) *keyspace.Row {
	stored, err := store.Get(r.Named(schema.Tenants, tenant))
	r.Check(err)
	return keyspace.ParseRow(stored)
}

// beginSnapshot gives the first page, and holds its moment if there are more.
func (r *Reading) beginSnapshot(q snapshotAsked, read pageAt) *pb.Error {
	store, kept := r.shard.Group.Store().Snapshot(), false
	defer func() {
		if !kept {
			store.Close()
		}
	}()
	shown := r.rowIn(store, q.tenant)
	if !shown.Exists() {
		return apply.NoSuchTenant(q.tenant)
	}
	token := r.token(q.tenant, shown)
	more := read(store, shown, pb.Moment{Token: token, Holder: r.shard.M.Self().Name, Region: r.View.Region}.String())
	if r.Err != nil || !more {
		return nil
	}
	name := r.momentOf(q, token)
	if held := r.shard.Moments.borrow(name); held != nil {
		r.shard.Moments.count(&held.joined)
		r.shard.Moments.giveBack(held)
		return nil
	}
	name.tenant, name.token = strings.Clone(name.tenant), strings.Clone(name.token) // They are in borrowed memory.
	bytes := momentBytes + store.Narrow(r.keysOfMoment(q)...)
	kept = r.shard.Moments.hold(&moment{momentName: name, row: shown, store: store, bytes: bytes, scoped: q.scope != nil})
	if !kept {
		return pb.Errorf(pb.Code_CODE_OVERLOADED, "this node holds as many snapshots as it can; try again")
	}
	return nil
}

// keysOfMoment returns those that its later pages will read.
func (r *Reading) keysOfMoment(q snapshotAsked) (spans []engine.Range) {
	tables := []schema.Table{schema.Records}
	if q.index != "" {
		tables = append(tables, schema.Indexes, schema.IndexRows)
	}
	for _, t := range tables {
		_, end := r.OfTenant(t, q.tenant)
		spans = append(spans, engine.Range{Start: r.Named(t, q.tenant), End: end})
	}
	return spans
}

func (r *Reading) pageOfSnapshot(q *pb.SnapshotRequest, store *storage.Snapshot, shown *keyspace.Row) *pb.SnapshotResponse {
	answer := &pb.SnapshotResponse{Token: r.token(q.Tenant, shown), Epoch: shown.Epoch, Seq: shown.Seq}
	if r.Allows(release.Rolling) {
		answer.Records = uint64(shown.Size.Records)
	}
	room := apply.Page{Items: int(cmp.Or(q.Limit, limits.SnapshotPageItems)), Bytes: limits.PageBytes}
	skip := len(r.Record(q.Tenant, ""))
	start, end := r.Record(q.Tenant, q.GetStart()), r.Record(q.Tenant, cmp.Or(q.GetEnd(), "\xff"))
	var spare []pb.Op
	r.Check(storage.ScanPastDamage(store, start, end, func(key, stored []byte, damage *engine.Damage) bool {
		if damage != nil {
			stored = r.repairedSince(damage)
		}
		if !room.TakeWhole(shownSize(key, stored)) {
			answer.Next = string(key[skip:])
			return false
		}
		if len(spare) == 0 {
			spare = make([]pb.Op, min(len(answer.Ops)+1, sharedRecords))
		}
		op := &spare[0]
		spare = spare[1:]
		op.Key = r.text(key[skip:])
		op.Value = r.snapshotValue(q, r.shown(key, stored))
		answer.Ops = append(answer.Ops, op)
		return r.Err == nil
	}))
	if answer.Next != "" && q.GetEnd() == "" {
		rest := engine.Range{Start: r.Record(q.Tenant, answer.Next), End: end}
		last := answer.Next
		for _, bound := range store.Bounds(rest, indexPagesAPart, partsAhead) {
			// The index may have cut a key inside a character, and a request must be UTF-8.
			if key := strings.ToValidUTF8(string(bound[skip:]), ""); key > last {
				answer.Ahead, last = append(answer.Ahead, key), key
			}
		}
	}
	return answer
}

func (r *Reading) snapshotValue(q *pb.SnapshotRequest, rec keyspace.Record) []byte {
	if !q.Digests {
		return r.document(q.Tenant, rec.Compressed)
	}
	r.found.document = r.AppendDecompressed(r.found.document[:0], q.Tenant, rec.Compressed)
	return pb.RecordDigest(r.found.document, rec.Seq)
}

// repairedSince returns a value that is damaged in a moment's files, if the store has a sound copy by now.
func (r *Reading) repairedSince(d *engine.Damage) []byte {
	value := r.Get(d.Key)
	if engine.ChecksumOf(value) != d.Checksum {
		r.Check(d)
		return nil
	}
	return value
}
