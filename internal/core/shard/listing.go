package shard

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// These are one shard's part of the region's lists. A cursor is the first item of the next page.

// itemsScannedPerPage bounds the work of a filtered page of the ledger.
const itemsScannedPerPage = 100_000

func (r *reading) listTenants(q *pb.ListTenantsRequest) *pb.Response {
	r.doubt()
	list, p := &pb.ListTenantsResponse{}, newPage(q.Limit)
	_, end := r.table(tableTenants)
	r.scan(r.named(tableTenants, q.Cursor), end, func(key, value []byte) bool {
		name, t := string(r.rest(key)), parseRow(value)
		switch {
		case name == unborn || q.Owner.Valid() && t.owner != q.Owner:
		case p.take(0):
			list.Items = append(list.Items, t.describe(name))
		default:
			list.Next = name
		}
		return list.Next == ""
	})
	return &pb.Response{Body: &pb.Response_ListTenants{ListTenants: list}}
}

func (r *reading) listStranded(q *pb.ListStrandedRequest) *pb.Response {
	r.doubt()
	start, end := r.table(tableLedger)
	if q.Tenant != "" {
		start, end = r.named(tableLedger, q.Tenant+"\x00"), r.named(tableLedger, q.Tenant+"\x01")
	}
	if q.Cursor != "" {
		name, _, ok := parseItemID(q.Cursor)
		if !ok || bytes.Compare(r.item(name), start) < 0 {
			return BadCursor().Response()
		}
		start = r.item(name)
	}
	if !r.view.mayList(q.State) {
		end = start
	}
	list, p, scanned := &pb.ListStrandedResponse{}, newPage(q.Limit), 0
	r.scan(start, end, func(key, value []byte) bool {
		item := &shardpb.Item{}
		r.check(item.UnmarshalVT(value))
		if scanned++; scanned < itemsScannedPerPage && q.State != 0 && item.State != q.State {
			return true
		}
		if described := r.describeItem(r.rest(key), item); scanned < itemsScannedPerPage && p.take(described.SizeVT()) {
			list.Items = append(list.Items, described)
		} else {
			list.Next = described.Id
		}
		return list.Next == ""
	})
	return &pb.Response{Body: &pb.Response_ListStranded{ListStranded: list}}
}

// BadCursor refuses a cursor that no page gave.
func BadCursor() *pb.Error {
	return pb.Errorf(pb.Code_CODE_INVALID, "the cursor is damaged or of another list; send the last page's next exactly as it was given")
}

func (r *reading) listTakeovers() *pb.Response {
	r.doubt()
	list := &pb.ListTakeoversResponse{}
	for _, t := range r.view.takeovers {
		term := ownership.Term(t.Term)
		described := &pb.Takeover{Term: term.Number(), From: term.Ruler().Other(), Reason: t.Reason, Tenants: t.Tenants, UnixMs: t.UnixMs}
		if t.Loss != nil {
			described.LossWindows = []*pb.LossWindow{t.Loss.CloneVT()}
		}
		list.Items = append(list.Items, described)
	}
	for _, s := range slices.Concat(r.view.Outbox.Strandings, r.view.Inbox.Strandings) {
		// If the takeover that stranded them was itself undone, they count toward the one that undid it.
		if i := slices.IndexFunc(r.view.takeovers, func(t *takeoverRecord) bool { return t.Term >= s.Term }); i >= 0 {
			list.Items[i].StrandedWrites += s.Writes
			list.Items[i].UndoneMoves += s.Moves
			list.Items[i].UndoneCreations += s.Creations
		}
	}
	return &pb.Response{Body: &pb.Response_ListTakeovers{ListTakeovers: list}}
}
