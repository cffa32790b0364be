package status

import (
	"strconv"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// This file has the requests that go first to a tenant's shard, and then to the directory.

// SetQuota goes to the tenant's owner as a write does. This region's directory then records it in the audit trail.
func (r *Region) SetQuota(actor string, request *pb.Request, reply func(*pb.Response)) {
	if request.GetSetQuota().GetIdempotencyKey() == "" { // This node may send it more than once.
		request = request.CloneVT()
		request.GetSetQuota().IdempotencyKey = pb.NilIfEmpty(strconv.FormatUint(r.m.Random(), 36))
	}
	r.Router.AskGroup(r.shardOf(request.Tenant()), actor, request, func(response *pb.Response) {
		if e := response.GetError(); e != nil && !e.OutcomeUnknown {
			reply(response)
			return
		}
		response = response.CloneVT() // The original lasts only until this function returns.
		r.Router.AskGroup(directoryGroup, actor, withoutExpiry(request), func(audited *pb.Response) {
			if audited.GetError() != nil && response.GetError() == nil {
				response = pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "the quota was set, but this region's directory could not record that in the audit trail; "+
					"send it again with the same idempotency key").Response()
			}
			reply(response)
		})
	})
}

// PutCredential ties a tenant's secret to the tenant that has the name now (shard/rules/scope.go). If none has, nothing
// tells whose tenant will get the name, so the secret is refused.
func (r *Region) PutCredential(actor string, request *pb.Request, reply func(*pb.Response)) {
	request = request.CloneVT()
	credential := request.GetPutCredential().GetCredential()
	if credential.GetTenant() == "" {
		r.Router.AskGroup(directoryGroup, actor, request, reply)
		return
	}
	lookUp := &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: credential.Tenant}}}
	r.Router.AskGroup(r.shardOf(credential.Tenant), actor, lookUp, func(response *pb.Response) {
		if response.GetError() != nil {
			reply(response)
			return
		}
		credential.TenantFirstHome, credential.TenantCreation = response.GetTenant().GetFirstHome(), response.GetTenant().GetCreation()
		credential.TenantFirstEpoch = response.GetTenant().GetFirstEpoch()
		if response.Unconfirmed || r.Fence.Unconfirmed() {
			// The tenant that it shows may have been undone, and the name may be somebody else's by now. Even what looks like a
			// rotation may then be that client's first request, since credentials are often named after their tenants.
			reply(pb.Errorf(pb.Code_CODE_FENCED, "this region may have been taken over, so it cannot tell whose tenant %q is; "+
				"ask the other region, or try again later. A secret can still be revoked here", credential.Tenant).Response())
			return
		}
		r.Router.AskGroup(directoryGroup, actor, request, reply)
	})
}

// withoutExpiry returns a request for the audit trail, which must record what was done even if its client has gone.
func withoutExpiry(request *pb.Request) *pb.Request { return &pb.Request{Body: request.Body} }
