package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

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
	// first and last are the numbers of its lines.
	first, last int
}

func (b *batch) failed(err error) error {
	if b.first == b.last {
		return fmt.Errorf("line %d: tenant %s: %w", b.first, b.tenant, err)
	}
	return fmt.Errorf("lines %d to %d: tenant %s: %w", b.first, b.last, b.tenant, err)
}

func (b *batch) full() bool { return len(b.ops) == limits.CommitOps || b.size >= commitBytes }

func (b *batch) add(op *pb.Op) { b.ops, b.size = append(b.ops, op), b.size+len(op.Value) }

// Import creates the tenants and puts the records that the lines give, and deletes nothing. A tenant's
// lines take effect in their order. It streams, so after an error the lines before the one that it names have been imported.
func (c Cluster) Import(ctx context.Context, r io.Reader) (Totals, error) {
	done := counter{progress: c.Progress}
	var made receipts
	var stop firstFailure
	var working sync.WaitGroup
	lanes := make([]chan *batch, tenantsAtOnce)
	for i := range lanes {
		lanes[i] = make(chan *batch, 4)
		working.Go(func() {
			for b := range lanes[i] {
				if !stop.precedes(b) {
					stop.note(b, c.importBatch(ctx, b, &done, &made))
				}
			}
		})
	}
	admitted := map[string]bool{}
	err := split(r, func(b *batch) bool {
		if !admitted[b.tenant] {
			stop.note(b, c.admit(ctx, b))
			admitted[b.tenant] = true
		}
		return !stop.precedes(b) && send(ctx, lanes[pb.ShardOf(b.tenant, len(lanes))], b)
	})
	for _, lane := range lanes {
		close(lane)
	}
	working.Wait()
	if err = cmp.Or(stop.err, err); err == nil {
		err = errors.Join(c.confirm(ctx, &made)...)
	}
	return done.totals, err
}

// firstFailure keeps the failure that comes first in the input. Batches before it go on, and no later one begins.
type firstFailure struct {
	mu   sync.Mutex
	line int
	err  error
}

func (f *firstFailure) note(b *batch, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil && (f.err == nil || b.first < f.line) {
		f.line, f.err = b.first, b.failed(err)
	}
}

func (f *firstFailure) precedes(b *batch) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.err != nil && f.line <= b.first
}

// admit refuses a tenant's first batch if that tenant neither exists nor can be created. Batches run side by side, so
// this must be known before any later line is sent.
func (c Cluster) admit(ctx context.Context, b *batch) error {
	if b.create != nil && b.create.creatable() == nil {
		return nil
	}
	_, err := c.glance(ctx, b.tenant)
	if errors.Is(err, client.ErrTenantNotFound) {
		_, err = c.atOwner(ctx, b.tenant, "") // the other region may have just created it
	}
	if errors.Is(err, client.ErrTenantNotFound) && b.create != nil {
		return b.create.creatable()
	}
	return err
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
			b = &batch{tenant: l.Tenant, first: l.number}
		}
		b.last = l.number
		if l.Key == "" {
			b.create = l
		} else {
			b.add(&pb.Op{Key: l.Key, Value: l.Value})
		}
	}
	return flush()
}

func (c Cluster) importBatch(ctx context.Context, b *batch, done *counter, made *receipts) error {
	if b.create != nil {
		if err := c.ensure(ctx, b.create); err != nil {
			return err
		}
		made.keep(b.tenant, nil)
		done.add(Totals{Tenants: 1})
	}
	if len(b.ops) == 0 {
		return nil
	}
	return c.put(ctx, b.tenant, b.ops, done, made)
}

// put commits the operations, in halves if need be: only the cluster knows how much they replace.
func (c Cluster) put(ctx context.Context, tenant string, ops []*pb.Op, done *counter, made *receipts) error {
	saved, err := c.Client.Commit(ctx, tenant, ops)
	switch half := len(ops) / 2; {
	case err == nil:
		made.keep(tenant, saved)
		done.add(Totals{Records: len(ops)})
	case errors.Is(err, client.ErrTooLarge) && half > 0:
		if err = c.put(ctx, tenant, ops[:half], done, made); err == nil {
			err = c.put(ctx, tenant, ops[half:], done, made)
		}
	}
	return err
}

// ensure creates a tenant above the epoch that its line gives. One that exists keeps its home and epoch.
func (c Cluster) ensure(ctx context.Context, l *line) error {
	_, err := c.glance(ctx, l.Tenant)
	if !errors.Is(err, client.ErrTenantNotFound) {
		return err
	}
	if err = l.creatable(); err == nil {
		_, err = c.Client.Do(ctx, l.request())
	}
	return err
}
