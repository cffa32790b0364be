package client

import (
	"context"
	"errors"
	"iter"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// DeleteTenant begins to delete a tenant for good, with its records and its stranded writes. It needs an admin's token.
//
// It goes to the other region only if it cannot be sent to the client's own, or a fence or a cut refuses it there.
// Follow it with [Client.Operation]. Once that is done, neither region has the tenant, and the name can be used again.
// It says Purged once no node's files hold the tenant's documents.
func (c *Client) DeleteTenant(ctx context.Context, name string) (*pb.Operation, error) {
	request := &pb.DeleteTenantRequest{Tenant: name}
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: request}})
	return response.GetOperation(), err
}

// DeletedTenants yields the last tenant that was deleted under each name, with only that name, its last epoch and its
// shard. The name may be in use again.
func (c *Client) DeletedTenants(ctx context.Context) iter.Seq2[*pb.Tenant, error] {
	return pages(func(cursor string) ([]*pb.Tenant, string, error) {
		request := &pb.ListTenantsRequest{Deleted: true, Cursor: cursor, Limit: limits.PageItems}
		response, err := c.list(ctx, &pb.Request{Body: &pb.Request_ListTenants{ListTenants: request}})
		return response.GetListTenants().GetItems(), response.GetListTenants().GetNext(), err
	})
}

// ofDeletedTenant reports whether a read was refused because its token's tenant is gone. The name may have another.
func ofDeletedTenant(err error) bool {
	refusal, _ := errors.AsType[*pb.Error](err)
	return refusal.GetCode() == pb.Code_CODE_TENANT_NOT_FOUND && refusal.Epoch != 0
}
