package recorder

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// Finish waits for the cluster to recover, proves that it has by writing to every tenant, and takes
// the final observations. Stop the load and undo the faults first. It fails if the context ends
// before the cluster recovers; the history is then returned without them.
func (r *Recorder) Finish(ctx context.Context) (*history.History, error) {
	defer r.client.CloseIdleConnections()
	atRest := func() error { return history.AtRest(r.ask) }
	if err := poll(ctx, atRest); err != nil {
		return r.History(), fmt.Errorf("the cluster did not recover: %w", err)
	}
	if err := r.writeToEveryTenant(ctx); err != nil {
		return r.History(), fmt.Errorf("the cluster did not recover: %w", err)
	}
	h := r.History()
	err := poll(ctx, func() error {
		if err := atRest(); err != nil {
			return err
		}
		return h.Observe(r.ask)
	})
	return h, err
}

// writeToEveryTenant writes to each recorded tenant that exists, through both regions and with
// durability both. That shows that it has an owner, that the link works, and that no earlier write
// is still on its way.
func (r *Recorder) writeToEveryTenant(ctx context.Context) error {
	tenants := map[string]bool{}
	for _, call := range r.History().Calls {
		if call.Request.GetCreateTenant() != nil {
			tenants[call.Tenant()] = true
		}
	}
	var group errgroup.Group
	group.SetLimit(inFlightPerNode)
	for tenant := range tenants {
		for _, region := range regions {
			commit := &pb.CommitRequest{
				Tenant: tenant, IdempotencyKey: pb.NilIfEmpty("last-" + region.Name()), Both: true,
				Ops: []*pb.Op{{Key: "last", Value: fmt.Appendf(nil, `{"through":%q}`, region.Name())}},
			}
			group.Go(func() error {
				return poll(ctx, func() error {
					call := r.Ask(region, &pb.Request{Body: &pb.Request_Commit{Commit: commit}})
					if call.OK() || call.Code() == pb.Code_CODE_TENANT_NOT_FOUND {
						return nil
					}
					return fmt.Errorf("a tenant cannot be written: %v", call)
				})
			})
		}
	}
	return group.Wait()
}
