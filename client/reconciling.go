package client

import (
	"context"
	"iter"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// summariesPerPage is the most that a node gives. Each page waits for its slowest shard.
const summariesPerPage = 1000

// StrandedSummary yields, for each tenant with open items, how many of its writes [Client.ReplayClean] would replay,
// and how many it would leave open. An empty tenant means any.
func (c *Client) StrandedSummary(ctx context.Context, tenant string) iter.Seq2[*pb.StrandedSummary, error] {
	return pages(func(cursor string) ([]*pb.StrandedSummary, string, error) {
		request := &pb.SummarizeStrandedRequest{Tenant: pb.NilIfEmpty(tenant), Cursor: cursor, Limit: summariesPerPage}
		response, err := c.list(ctx, &pb.Request{Body: &pb.Request_SummarizeStranded{SummarizeStranded: request}})
		return response.GetSummarizeStranded().GetItems(), response.GetSummarizeStranded().GetNext(), err
	})
}

// ReplayClean has the servers replay every open write that needs no force, each tenant's in order. An empty tenant
// means any. Follow it with [Client.Operation]. It needs an admin's token, and is safe to repeat.
func (c *Client) ReplayClean(ctx context.Context, tenant string) (*pb.Operation, error) {
	request := &pb.ReplayStrandedRequest{Tenant: pb.NilIfEmpty(tenant)}
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_ReplayStranded{ReplayStranded: request}})
	return response.GetOperation(), err
}

// Resolves has a write take the place of some of its tenant's stranded writes, and close them as superseded.
// Unless all are open, it fails with [ErrPreconditionFailed]. With no id it fails with [ErrInvalid].
func Resolves(ids ...string) WriteOption {
	if len(ids) == 0 {
		ids = []string{""}
	}
	return func(r *pb.CommitRequest) { r.Resolves = append(r.Resolves, ids...) }
}
