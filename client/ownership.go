package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Move starts moving tenants to a region, which becomes their home. It asks the other region, their owner.
func (c *Client) Move(ctx context.Context, to pb.Region, tenants ...string) (*pb.Operation, error) {
	response, err := c.order(ctx, to.Other(), &pb.Request{
		Body: &pb.Request_Move{Move: &pb.MoveRequest{To: to, Tenants: tenants}},
	})
	return response.GetOperation(), err
}

// Failback starts moving a region's tenants home. It asks the other region, their owner.
func (c *Client) Failback(ctx context.Context, to pb.Region) (*pb.Operation, error) {
	response, err := c.order(ctx, to.Other(), &pb.Request{Body: &pb.Request_Failback{Failback: &pb.FailbackRequest{To: to}}})
	return response.GetOperation(), err
}

// Failover has the other region take over from one that is down. Without the witness's vote it needs
// confirmDown, the operator's word that the region is down.
func (c *Client) Failover(ctx context.Context, from pb.Region, confirmDown bool) (*pb.Operation, error) {
	return c.failover(ctx, &pb.FailoverRequest{From: from, ConfirmDown: confirmDown})
}

// FailoverWithoutWitness is [Client.Failover] for when the witness cannot record the order. It gives the operator's
// word that the region is down, and also that the witness is dead or was restarted after the region went down.
func (c *Client) FailoverWithoutWitness(ctx context.Context, from pb.Region) (*pb.Operation, error) {
	return c.failover(ctx, &pb.FailoverRequest{From: from, ConfirmDown: true, WitnessStopped: true})
}

func (c *Client) failover(ctx context.Context, request *pb.FailoverRequest) (*pb.Operation, error) {
	request.UnixMs = time.Now().UnixMilli()
	response, err := c.order(ctx, request.From.Other(), &pb.Request{Body: &pb.Request_Failover{Failover: request}})
	return response.GetOperation(), err
}

// PlanFailover says what a failover would move and put at risk, and changes nothing.
func (c *Client) PlanFailover(ctx context.Context, from pb.Region) (*pb.FailoverPlan, error) {
	request := &pb.FailoverRequest{From: from, DryRun: true}
	response, err := c.order(ctx, from.Other(), &pb.Request{Body: &pb.Request_Failover{Failover: request}})
	return response.GetFailoverPlan(), err
}

// order sends a request to the region that can carry it out, unless the client is pinned.
func (c *Client) order(ctx context.Context, to pb.Region, request *pb.Request) (*pb.Response, error) {
	result, err := c.do(ctx, Call{Request: request, Prefer: to})
	return result.Response, err
}

// Operation returns the progress of a move, failover, failback, replay or deletion. Unless the client is pinned, it
// asks the region that accepted it, which alone knows it.
func (c *Client) Operation(ctx context.Context, id string) (*pb.Operation, error) {
	request := &pb.GetOperationRequest{Id: id}
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_GetOperation{GetOperation: request}})
	return response.GetOperation(), err
}

// Operations returns the region's recent operations.
func (c *Client) Operations(ctx context.Context) ([]*pb.Operation, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_ListOperations{ListOperations: &pb.ListOperationsRequest{}}})
	return response.GetListOperations().GetItems(), err
}

// Init founds both regions of a new cluster, once all their founders are up. It needs the bootstrap token. If the
// cluster exists already, even by an earlier attempt of this call, it changes nothing and returns false.
func (c *Client) Init(ctx context.Context) (founded bool, _ error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Init{Init: &pb.InitRequest{}}})
	return response.GetInit().GetFounded(), err
}

// Vouch lets a waiting "region" or waiting "disks" go on, says that "replaced" machines are stopped, or gives up shards
// whose "damage" will last. The caller accepts the risk: if the word is false, writes may be stranded or lost, or a
// revoked secret honoured.
func (c *Client) Vouch(ctx context.Context, what string) error {
	word := &pb.VouchRequest{For: what, AcceptRisk: true, UnixMs: time.Now().UnixMilli()}
	_, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Vouch{Vouch: word}})
	return err
}

// Takeovers returns every takeover and what it left behind.
func (c *Client) Takeovers(ctx context.Context) ([]*pb.Takeover, error) {
	response, err := c.list(ctx, &pb.Request{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}})
	return response.GetListTakeovers().GetItems(), err
}

// Losses returns the times at which acknowledged writes may have been lost, cleared ones included.
func (c *Client) Losses(ctx context.Context) ([]*pb.Loss, error) {
	var losses []*pb.Loss
	for loss, err := range pages(func(cursor string) ([]*pb.Loss, string, error) {
		response, err := c.list(ctx, &pb.Request{
			Body: &pb.Request_ListLosses{ListLosses: &pb.ListLossesRequest{Cursor: cursor}},
		})
		return response.GetListLosses().GetItems(), response.GetListLosses().GetNext(), err
	}) {
		if err != nil {
			return losses, err
		}
		losses = append(losses, loss)
	}
	return losses, nil
}

// ClearLosses ends the alarm for these losses, in both regions. They stay in the list. It is safe to repeat.
func (c *Client) ClearLosses(ctx context.Context, ids ...string) error {
	for page := range slices.Chunk(ids, limits.PageItems) {
		if _, err := c.Do(ctx, &pb.Request{Body: &pb.Request_ClearLosses{ClearLosses: &pb.ClearLossesRequest{Ids: page}}}); err != nil {
			return err
		}
	}
	return nil
}

// Stranded yields the ledger's writes. An empty tenant or a zero state means any.
func (c *Client) Stranded(ctx context.Context, tenant string, state pb.StrandedState) iter.Seq2[*pb.StrandedWrite, error] {
	return c.ledger(ctx, tenant, state, pb.KindWrite)
}

// Ledger is like [Client.Stranded], and also yields stranded creations of tenants, each before its tenant's writes.
func (c *Client) Ledger(ctx context.Context, tenant string, state pb.StrandedState) iter.Seq2[*pb.StrandedWrite, error] {
	return c.ledger(ctx, tenant, state, pb.KindAny)
}

func (c *Client) ledger(
	ctx context.Context, tenant string, state pb.StrandedState, kind string,
) iter.Seq2[*pb.StrandedWrite, error] {
	return pages(func(cursor string) ([]*pb.StrandedWrite, string, error) {
		request := &pb.ListStrandedRequest{
			Tenant: pb.NilIfEmpty(tenant), State: state, Kind: kind, Cursor: cursor, Limit: limits.PageItems,
		}
		response, err := c.list(ctx, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: request}})
		return response.GetListStranded().GetItems(), response.GetListStranded().GetNext(), err
	})
}

// Replay makes a stranded write or creation again, once. If it has a conflict, such as any later
// write to one of its records, it fails with [ErrPreconditionFailed] unless forced.
func (c *Client) Replay(ctx context.Context, id string, force bool) (*pb.StrandedWrite, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: id, Force: force}}})
	item := response.GetResolved()
	if item.GetMade() != nil {
		c.tokens.remember(item.Tenant, item.Made)
	}
	return item, err
}

// Discard closes a stranded write without making it. The ledger keeps it.
func (c *Client) Discard(ctx context.Context, id string) (*pb.StrandedWrite, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: id, Discard: true}}})
	return response.GetResolved(), err
}
