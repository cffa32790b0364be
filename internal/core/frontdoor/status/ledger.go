package status

import (
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ListStranded answers with a page of the ledger. The replica that is read cannot know that another has rescued writes to file,
// so a page is called complete only after the replicas have been asked. It is then read again, because what a replica
// had finished filing by the time that it was asked may have come after the first reading.
func (r *Region) ListStranded(actor string, request *pb.Request, reply func(*pb.Response)) {
	r.readLedger(actor, request, true, func(response *pb.Response) {
		if !response.GetListStranded().GetComplete() {
			reply(response)
			return
		}
		r.askIfRescuing(request.Tenant(), func(rescuing bool) { r.readLedger(actor, request, !rescuing, reply) })
	})
}

func (r *Region) readLedger(actor string, request *pb.Request, mayBeComplete bool, reply func(*pb.Response)) {
	q := request.GetListStranded()
	ask := func(cursor string, limit uint32) *pb.Request {
		page := &pb.ListStrandedRequest{Tenant: q.Tenant, State: q.State, Kind: q.Kind, Cursor: cursor, Limit: limit}
		return &pb.Request{Scope: request.Scope, Body: &pb.Request_ListStranded{ListStranded: page}}
	}
	complete := mayBeComplete && r.Fence.LedgerSettled()
	(&paging[*pb.StrandedWrite]{
		region: r, actor: actor, reply: reply, ask: ask,
		unwrap: func(response *pb.Response) ([]*pb.StrandedWrite, string) {
			complete = complete && response.GetListStranded().GetComplete() && !response.Unconfirmed
			return response.GetListStranded().GetItems(), response.GetListStranded().GetNext()
		},
		wrap: func(items []*pb.StrandedWrite, next string) *pb.Response {
			return &pb.Response{Body: &pb.Response_ListStranded{ListStranded: &pb.ListStrandedResponse{Items: items, Next: next, Complete: complete}}}
		},
	}).startFor(q.GetTenant(), q.Cursor, q.Limit)
}

// SummarizeStranded answers with a page of summaries. It first asks whether some replica has rescued writes to file,
// so that a page which is called complete has those that were filed by then.
func (r *Region) SummarizeStranded(actor string, request *pb.Request, reply func(*pb.Response)) {
	read := func(rescuing bool) { r.readSummaries(actor, request, !rescuing && r.Fence.LedgerSettled(), reply) }
	r.askIfRescuing(request.Tenant(), read)
}

// askIfRescuing asks the replicas of a tenant's shard, or all if the name is empty.
func (r *Region) askIfRescuing(tenant string, done func(rescuing bool)) {
	if tenant != "" {
		r.rescuing(r.shardOf(tenant), done)
	} else {
		r.survey(true, func(s *survey) { done(len(s.rescuing)+len(s.keeping) > 0) })
	}
}

func (r *Region) readSummaries(actor string, request *pb.Request, complete bool, reply func(*pb.Response)) {
	q := request.GetSummarizeStranded()
	p := &paging[*pb.StrandedSummary]{
		region: r, actor: actor, reply: reply,
		ask: func(cursor string, limit uint32) *pb.Request {
			page := &pb.SummarizeStrandedRequest{Tenant: q.Tenant, Cursor: cursor, Limit: limit}
			return &pb.Request{Scope: request.Scope, Body: &pb.Request_SummarizeStranded{SummarizeStranded: page}}
		},
		unwrap: func(response *pb.Response) ([]*pb.StrandedSummary, string) {
			page := response.GetSummarizeStranded()
			complete = complete && page.GetComplete() && !response.Unconfirmed
			return page.GetItems(), page.GetNext()
		},
		wrap: func(items []*pb.StrandedSummary, next string) *pb.Response {
			page := &pb.SummarizeStrandedResponse{Items: items, Next: next, Complete: complete}
			return &pb.Response{Body: &pb.Response_SummarizeStranded{SummarizeStranded: page}}
		},
	}
	if q.GetTenant() == "" {
		p.startInLanes(q.Cursor, q.Limit)
	} else {
		p.startFor(q.GetTenant(), q.Cursor, q.Limit)
	}
}
