package client

import (
	"context"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Add changes an integer in a record, at the tenant's owner. The answer's one result has the sum.
func (c *Client) Add(
	ctx context.Context, tenant, key string, add *pb.Add, options ...WriteOption,
) (*pb.CommitResponse, error) {
	if add == nil {
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "the add is nil")
	}
	return c.Commit(ctx, tenant, []*pb.Op{{Key: key, Add: add}}, options...)
}

// Merge applies a JSON Merge Patch (RFC 7396) to a record, at the tenant's owner.
func (c *Client) Merge(
	ctx context.Context, tenant, key string, patch []byte, options ...WriteOption,
) (*pb.CommitResponse, error) {
	return c.Commit(ctx, tenant, []*pb.Op{{Key: key, Value: patch, Merge: true}}, options...)
}

// Next takes the next number of one of a tenant's sequences. No number is given twice, though a takeover or a restore
// leaves a gap. To number a record as it is written, give [Client.Commit] an operation with a [pb.Next].
func (c *Client) Next(ctx context.Context, tenant, sequence string, options ...WriteOption) (int64, error) {
	saved, err := c.Commit(ctx, tenant, []*pb.Op{{Next: &pb.Next{Sequence: sequence}}}, options...)
	if err != nil {
		return 0, err
	}
	return saved.Results[0].GetValue(), nil
}
