package router

import (
	"slices"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// thenDefineIndexes returns what takes the answer to a creation. The tenant's indexes are defined after that, one request
// for each, since only its owner can define them, and the other region may have created it.
func (r *Router) thenDefineIndexes(actor string, request *pb.Request, reply func(*pb.Response)) func(*pb.Response) {
	if len(request.GetCreateTenant().GetIndexes()) == 0 {
		return reply
	}
	request = request.CloneVT()
	indexes := request.GetCreateTenant().Indexes
	slices.SortFunc(indexes, func(a, b *pb.NamedIndex) int { return strings.Compare(a.Name, b.Name) })
	return func(response *pb.Response) {
		if response.GetCreateTenant() == nil {
			reply(response)
			return
		}
		r.defineIndexes(actor, request, indexes, response.CloneVT(), reply) // The original lasts only until this returns.
	}
}

func (r *Router) defineIndexes(actor string, creation *pb.Request, left []*pb.NamedIndex, created *pb.Response, reply func(*pb.Response)) {
	if len(left) == 0 {
		reply(created)
		return
	}
	put := &pb.PutIndexRequest{Tenant: creation.Tenant(), Name: left[0].Name, Definition: left[0].Definition}
	request := &pb.Request{Body: &pb.Request_PutIndex{PutIndex: put}, Expiry: creation.Expiry}
	r.jobs.askGroup(r.local.shardOf(put.Tenant), actor, request, func(response *pb.Response) {
		if e := response.GetError().CloneVT(); e != nil {
			e.Detail = "the tenant exists, but its index " + put.Name + " was refused: " + e.Detail
			// The refusal must not say that nothing was applied.
			e.OutcomeUnknown = e.OutcomeUnknown || e.Code != pb.Code_CODE_CONFLICT
			reply(e.Response())
			return
		}
		tenant := created.GetCreateTenant().Tenant
		tenant.Indexes = append(tenant.Indexes, response.GetPutIndex().GetIndex().CloneVT())
		r.defineIndexes(actor, creation, left[1:], created, reply)
	})
}
