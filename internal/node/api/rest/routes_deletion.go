package rest

import (
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	deletionKeyParameter = inHeader("Idempotency-Key",
		"A repeat, in either region, deletes no later tenant of the name.",
		idempotencyParameter.Schema)
	deletedParameter = inQuery("deleted",
		"List the last deleted tenant of each name instead, with its last epoch.", &huma.Schema{Type: "boolean"})
)

func deleteTenantRoute(path string) *route {
	return &route{
		method: "DELETE", path: path, id: "deleteTenant",
		summary:    "Delete a tenant for good, with its records and its stranded writes. Send it to either region.",
		parameters: []*parameter{tenantParameter, deletionKeyParameter},
		gives:      map[int]shape{http.StatusAccepted: message(&pb.Operation{})},
		request:    deleteTenant,
	}
}

func deleteTenant(in *input) *pb.Request {
	return &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: &pb.DeleteTenantRequest{
		Tenant: in.text(tenantParameter), IdempotencyKey: pb.NilIfEmpty(in.text(deletionKeyParameter)),
	}}}
}
