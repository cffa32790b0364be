package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// commitBytes keeps bulk commits small enough not to hold up the other tenants of their shard.
const commitBytes = 256 << 10

// batch is a run of one tenant's lines: its own, if that is among them, and one commit's records.
type batch struct {
	tenant string
	create *line
	ops    []*pb.Op
	size   int
}

func (b *batch) full() bool { return len(b.ops) == limits.CommitOps || b.size >= commitBytes }

func (b *batch) add(op *pb.Op) { b.ops, b.size = append(b.ops, op), b.size+len(op.Value) }

// Import creates the tenants and puts the records that the lines give, and deletes nothing. A tenant's
// lines take effect in their order. It streams, so after an error part of the input has been imported.
func (c Cluster) Import(ctx context.Context, r io.Reader) (Totals, error) {
	done := counter{progress: c.Progress}
	working, ctx := errgroup.WithContext(ctx)
	lanes := make([]chan *batch, tenantsAtOnce)
	for i := range lanes {
		lanes[i] = make(chan *batch, 4)
		working.Go(func() error {
			for b := range lanes[i] {
				if err := c.importBatch(ctx, b, &done); err != nil {
					return fmt.Errorf("tenant %s: %w", b.tenant, err)
				}
			}
			return nil
		})
	}
	err := split(r, func(b *batch) bool { return send(ctx, lanes[pb.ShardOf(b.tenant, len(lanes))], b) })
	for _, lane := range lanes {
		close(lane)
	}
	err = cmp.Or(working.Wait(), err)
	return done.totals, err
}

var errStopped = errors.New("stopped before the end of the input")

func split(r io.Reader, take func(*batch) bool) error {
	var b *batch
	flush := func() error {
		if b != nil && !take(b) {
			return errStopped
		}
		return nil
	}
	for l, err := range lines(r) {
		if err != nil {
			return cmp.Or(flush(), err)
		}
		if b == nil || b.tenant != l.Tenant || l.Key == "" || b.full() {
			if err := flush(); err != nil {
				return err
			}
			b = &batch{tenant: l.Tenant}
		}
		if l.Key == "" {
			b.create = l
		} else {
			b.add(&pb.Op{Key: l.Key, Value: l.Value})
		}
	}
	return flush()
}

func (c Cluster) importBatch(ctx context.Context, b *batch, done *counter) error {
	if b.create != nil {
		if _, err := c.ensure(ctx, b.create); err != nil {
			return err
		}
		done.add(Totals{Tenants: 1})
	}
	if len(b.ops) == 0 {
		return nil
	}
	return c.put(ctx, b.tenant, b.ops, done)
}

// put commits the operations, in halves if need be: only the cluster knows how much they replace.
func (c Cluster) put(ctx context.Context, tenant string, ops []*pb.Op, done *counter) error {
	_, err := c.Client.Commit(ctx, tenant, ops)
	switch half := len(ops) / 2; {
	case err == nil:
		done.add(Totals{Records: len(ops)})
	case errors.Is(err, client.ErrTooLarge) && half > 0:
		if err = c.put(ctx, tenant, ops[:half], done); err == nil {
			err = c.put(ctx, tenant, ops[half:], done)
		}
	}
	return err
}

// ensure creates a tenant above the epoch that its line gives. One that exists keeps its home and epoch.
func (c Cluster) ensure(ctx context.Context, l *line) (*pb.Tenant, error) {
	t, err := c.Client.Tenant(ctx, l.Tenant)
	if !errors.Is(err, client.ErrTenantNotFound) {
		return t, err
	}
	response, err := c.Client.Do(ctx, l.request())
	return response.GetCreateTenant().GetTenant(), err
}
