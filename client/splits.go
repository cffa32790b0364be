package client

import (
	"context"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// SplitShard starts giving half of a shard's tenants to a new shard, in both regions. Follow it with [Client.Operation].
// It needs an admin's token.
func (c *Client) SplitShard(ctx context.Context, shard uint32) (*pb.Operation, error) {
	return c.split(ctx, &pb.SplitRequest{Shard: &shard})
}

// Isolate starts giving a tenant a shard of its own. The tenant stays where it is, and its neighbours go to a new shard.
// Follow it with [Client.Operation]. It needs an admin's token, and is safe to repeat.
func (c *Client) Isolate(ctx context.Context, tenant string) (*pb.Operation, error) {
	return c.split(ctx, &pb.SplitRequest{Tenant: tenant})
}

func (c *Client) split(ctx context.Context, request *pb.SplitRequest) (*pb.Operation, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Split{Split: request}})
	return response.GetOperation(), err
}
