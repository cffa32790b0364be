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
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A reader is told of so many parts that follow its page, each of so many pages of the store's index.
const (
	partsAhead      = 256
	indexPagesAPart = 2
)

// readSnapshot gives a page of a tenant's records, as they were after one write.
func (r *Reading) readSnapshot(q *pb.SnapshotRequest, scope *pb.TenantScope) *pb.Response {
	token := pb.ParseMoment(q.GetMoment()).Token
	_, reached, e := r.Admit(q.Tenant, cmp.Or(token, q.GetAfter()))
	switch {
	case e != nil:
		return e.Response()
	case token == "":
		return r.beginSnapshot(q, scope != nil)
	}
	if held := r.shard.Moments.borrow(r.momentName(q.Tenant, token)); held != nil {
		defer r.shard.Moments.giveBack(held)
		if held.row.Identity() != reached.Identity() || held.row.FirstEpoch != reached.FirstEpoch {
			return momentGone().Response()
		}
		return snapshotResponse(r.pageOfSnapshot(q, held.store, held.row))
	}
	// Any replica will do for a tenant that has not been written since.
	store := r.shard.Group.Store().Snapshot()
	defer store.Close()
	shown := r.rowIn(store, q.Tenant)
	if p, _ := ownership.ParseToken(q.Tenant, token); p.Origin != shown.LastOrigin || p.Offset != shown.LastOffset {
		return momentGone().Response()
	}
	return snapshotResponse(r.pageOfSnapshot(q, store, shown))
}

func momentGone() *pb.Error {
	return pb.Errorf(pb.Code_CODE_TRIMMED,
		"the tenant has been written since that moment, which is no longer held here; begin again without it")
}

func snapshotResponse(page *pb.SnapshotResponse) *pb.Response {
	return &pb.Response{Body: &pb.Response_Snapshot{Snapshot: page}}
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
func (r *Reading) beginSnapshot(q *pb.SnapshotRequest, scoped bool) *pb.Response {
	store, kept := r.shard.Group.Store().Snapshot(), false
	defer func() {
		if !kept {
			store.Close()
		}
	}()
	shown := r.rowIn(store, q.Tenant)
	if !shown.Exists() {
		return apply.NoSuchTenant(q.Tenant).Response()
	}
	page := r.pageOfSnapshot(q, store, shown)
	page.Moment = pb.Moment{Token: page.Token, Holder: r.shard.M.Self().Name, Region: r.View.Region}.String()
	if r.Err != nil || page.Next == "" && !q.Hold {
		return snapshotResponse(page)
	}
	name := r.momentName(q.Tenant, page.Token)
	if held := r.shard.Moments.borrow(name); held != nil {
		r.shard.Moments.giveBack(held)
		return snapshotResponse(page)
	}
	name.tenant, name.token = strings.Clone(name.tenant), strings.Clone(name.token) // They are in borrowed memory.
	bytes := momentBytes + store.Narrow(r.OfTenant(schema.Records, q.Tenant))
	kept = r.shard.Moments.hold(&moment{momentName: name, row: shown, store: store, bytes: bytes, scoped: scoped})
	if !kept {
		return pb.Errorf(pb.Code_CODE_OVERLOADED, "this node holds as many snapshots as it can; try again").Response()
	}
	return snapshotResponse(page)
}

func (r *Reading) pageOfSnapshot(q *pb.SnapshotRequest, store *storage.Snapshot, shown *keyspace.Row) *pb.SnapshotResponse {
	answer := &pb.SnapshotResponse{Moment: q.GetMoment(), Token: r.token(q.Tenant, shown), Epoch: shown.Epoch, Seq: shown.Seq}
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
