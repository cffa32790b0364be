package reads

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// These are one shard's part of the region's lists. A cursor is the first item of the next page.

func (r *Reading) listTenants(q *pb.ListTenantsRequest) *pb.Response {
	r.preferLeader()
	if q.Deleted {
		return r.listDeleted(q)
	}
	list, p := &pb.ListTenantsResponse{}, apply.NewPage(q.Limit)
	_, end := r.Table(schema.Tenants)
	r.Scan(r.Named(schema.Tenants, q.Cursor), end, func(key, value []byte) bool {
		name, t := string(r.Rest(key)), keyspace.ParseRow(value)
		switch {
		case name == keyspace.Uncreated || t.Deleted || q.Owner.Valid() && t.Owner != q.Owner:
		case p.Take(0):
			item := r.shard.DescribeTenant(name, t)
			item.Indexes = r.describeIndexes(name, t)
			for _, x := range item.Indexes {
				p.Bytes -= x.SizeVT()
			}
			if q.Latest {
				item.Token, item.Numbers = r.token(name, t), r.HighestNumber(name, t, r.View.ShardState)
			}
			list.Items = append(list.Items, item)
		default:
			list.Next = name
		}
		return list.Next == ""
	})
	return &pb.Response{Body: &pb.Response_ListTenants{ListTenants: list}}
}

func (r *Reading) listStranded(q *pb.ListStrandedRequest, scope *pb.TenantScope) *pb.Response {
	r.preferLeader()
	start, end := r.LedgerOf(q.GetTenant())
	if q.Cursor != "" {
		name, _, ok := ledger.ParseID(q.Cursor)
		if !ok || bytes.Compare(r.Item(name), start) < 0 {
			return BadCursor().Response()
		}
		start = r.Item(name)
	}
	if !r.View.MayList(q.State) {
		end = start
	}
	var response *pb.Response
	r.atOneMoment(func() { // a verdict rests on several keys
		if scope != nil && r.LacksCreation(q.GetTenant()) {
			response = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "damage has destroyed what says whose stranded writes these are; "+
				"try again once the alarm has ended, or have an admin list them").Response()
		} else if page := r.pageOfLedger(q, scope, start, end); page != nil {
			response = &pb.Response{Body: &pb.Response_ListStranded{ListStranded: page}}
		} else {
			r.answer = Unfit
			response = pb.Errorf(pb.Code_CODE_OVERLOADED,
				"this node is working out another large page of the ledger; try again").Response()
		}
	})
	return response
}

// describeListed shows an item even if a record that it writes is lost, since the item may be all that can bring that
// back.
func (r *Reading) describeListed(name []byte, item *shardpb.Item, lacksItems bool, f *forecaster) *pb.StrandedWrite {
	var metLost bool
	store := r.From
	r.From = storage.Omitting{Reader: store, Omits: func(d *engine.Damage) bool {
		_, _, isRecord := r.RecordOf(d)
		omits := isRecord && r.shard.Group.IsLost(d)
		metLost = metLost || omits
		return omits
	}}
	r.JudgingListed, r.MetHidden = lacksItems, false
	described := r.DescribeItem(name, item, r)
	r.JudgingListed = false
	metHidden := r.MetHidden
	if metHidden { // so its replay would be refused
		described.Conflict, described.ConflictKey = rules.ConflictUnknown, ""
	}
	r.DescribeOps(described, item)
	r.From = store
	if metLost {
		described.CurrentOmitted = true
		for _, op := range described.Ops {
			op.Current = nil
		}
		if item.State == ledger.Open {
			described.Conflict, described.ConflictKey = rules.ConflictUnknown, ""
		}
	}
	if item.State == ledger.Open && !ledger.IsCreation(item) && !metHidden && !metLost && r.Err == nil {
		f.forecast(described, name)
	}
	return described
}

// pageOfLedger ends a page when it is full or has been enough work, even if it is still empty. It takes an item larger
// than a page only as its first. It returns nil if the node has no memory for the page just now.
func (r *Reading) pageOfLedger(q *pb.ListStrandedRequest, scope *pb.TenantScope, start, end []byte) *pb.ListStrandedResponse {
	lacksItems := r.LacksItems(q.GetTenant())
	complete := r.View.Leading && r.View.LedgerComplete() && !lacksItems
	list, room, work := &pb.ListStrandedResponse{Complete: complete}, apply.NewPage(q.Limit), apply.Page{Items: apply.ItemsScannedPerPage, Bytes: apply.BytesReadPerPage}
	foreign := r.ForeignItems(scope, q.GetTenant(), r)
	doomed := r.doomedItems()
	forecasts := &forecaster{Reading: r}
	defer forecasts.end()
	operations := 0
	r.Scan(start, end, func(key, value []byte) bool {
		if room.Full() || operations >= apply.OperationsPerPage || !work.Take(len(value)) {
			list.Next = ledger.IDSpelling.EncodeToString(r.Rest(key))
		} else if item := r.itemAskedFor(q, value); item != nil && !foreign(item) && !doomed(item) {
			fetched := r.Fetched
			described := r.describeListed(r.Rest(key), item, lacksItems, forecasts)
			unreadable := r.passOverLostDictionary()
			if unreadable {
				r.describeReadableOps(described, item)
			}
			work.Bytes -= r.Fetched - fetched
			operations += apply.OperationsOf(described.Ops)
			if size := described.SizeVT() + limits.DecodedItemBytes*(len(described.Ops)+len(described.Asked)); len(list.Items) > 0 && size > room.Bytes {
				list.Next = described.Id
			} else {
				room.Take(size)
				list.Items = append(list.Items, described)
			}
		}
		return list.Next == "" && !forecasts.crowded
	})
	if forecasts.crowded {
		return nil
	}
	if list.Next != "" && r.Err == nil {
		forecasts.pause()
	}
	return list
}

// itemAskedFor decodes a stored item if it has the state and the kind that a listing asks for. Creations
// must be asked for, since programs that know nothing of them take every item for a write.
func (r *Reading) itemAskedFor(q *pb.ListStrandedRequest, stored []byte) *shardpb.Item {
	item := &shardpb.Item{}
	r.Check(item.UnmarshalVTUnsafe(stored))
	if r.Err != nil || q.State != 0 && item.State != q.State {
		return nil
	}
	if q.Kind != pb.KindAny && ledger.IsCreation(item) != (q.Kind == pb.KindCreation) {
		return nil
	}
	// The answer keeps the item's strings, and a scan reuses the bytes that they are in.
	item.Reset()
	r.Check(item.UnmarshalVT(stored))
	return item
}

// BadCursor refuses a cursor that no page gave.
func BadCursor() *pb.Error {
	return pb.Errorf(pb.Code_CODE_INVALID, "the cursor is damaged or of another list; send the last page's next exactly as it was given")
}

func (r *Reading) listTakeovers() *pb.Response {
	r.preferLeader()
	list := &pb.ListTakeoversResponse{}
	for _, t := range r.View.Takeovers {
		term := ownership.Term(t.Term)
		described := &pb.Takeover{
			Term: term.Number(), From: term.Survivor().Other(), Reason: t.Reason, Tenants: t.Tenants, UnixMs: t.UnixMs,
		}
		// The deposed region's log reaches the term only with its rejoin, which follows all that was stranded.
		described.Complete = r.View.Inbox.Head().Term >= t.Term
		if t.Loss != nil {
			described.LossWindows = []*pb.LossWindow{t.Loss.CloneVT()}
		}
		list.Items = append(list.Items, described)
	}
	for _, s := range slices.Concat(r.View.Outbox.Strandings, r.View.Inbox.Strandings) {
		// If the takeover that stranded them was itself undone, they count toward the one that undid it.
		if i := slices.IndexFunc(r.View.Takeovers, func(t *cache.TakeoverRecord) bool { return t.Term >= s.Term }); i >= 0 {
			list.Items[i].StrandedWrites += s.Writes
			list.Items[i].UndoneMoves += s.Moves
			list.Items[i].UndoneQuotas += s.Quotas
			list.Items[i].UndoneCreations += s.Creations
			list.Items[i].UndoneSettingsOf = apply.FirstNames(list.Items[i].UndoneSettingsOf, s.SettingsOf)
		}
	}
	return &pb.Response{Body: &pb.Response_ListTakeovers{ListTakeovers: list}}
}
