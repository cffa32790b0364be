package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// mostFailures is how many tenants may fail before a restore stops. So many have a common cause, such
// as a cluster that is down, and each may take half a minute to fail.
const mostFailures = 100

// Restore makes the planned tenants' records what they are in the backup, and gives them the quotas that it has.
// One tenant's failure does not stop the others; the error names each that failed.
// Only what differs is written, so a restore that stopped is finished by repeating it.
// A tenant that the plan saw is never created again.
func (c Cluster) Restore(ctx context.Context, b *Backup, plan *Plan) (Totals, error) {
	r := &restorer{writer: c.newWriter(), backup: b, plan: plan, compared: newWindow(heldBytes)}
	err := r.makeRoom(ctx)
	if err == nil {
		err = r.pass(ctx, plan.Targets)
	}
	undone := c.confirm(ctx, &r.made)
	totals := r.done.totals
	totals.Tenants -= len(undone)
	totals.Skipped = slices.Sorted(slices.Values(append(r.skipped, plan.Skipped...)))
	if len(plan.Targets) == 1 {
		totals.Token = r.lastToken
	}
	return totals, errors.Join(append(append(r.failures, undone...), err)...)
}

// restorer is what the tenants of one restore share.
type restorer struct {
	*writer
	backup *Backup
	plan   *Plan
	// compared bounds what is held of the records that the tenants have now.
	compared window
	// onlyFreeing has a pass make no change that takes room.
	onlyFreeing bool
	// nodeAhead is how far a node's calendar is ahead of this machine's, once one has been asked.
	nodeAhead atomic.Pointer[time.Duration]

	mu       sync.Mutex
	failures []error
	// spared counts the failures that only kept a tenant from harm. They come at once, and say nothing of the rest.
	spared    int
	skipped   []string
	lastToken string
}

// makeRoom is for the tenants that have a quota and several slices. What their last slices free, their first may need.
func (r *restorer) makeRoom(ctx context.Context) error {
	tight := map[string]string{}
	for _, tenant := range r.backup.sliced {
		if name, wanted := r.plan.Targets[tenant]; wanted {
			if t, err := r.glance(ctx, name); err == nil && t.MaxBytes != nil && t.Records > 0 {
				tight[tenant] = name
			}
		}
	}
	if len(tight) == 0 {
		return nil
	}
	// A tenant that fails here is tried again in the full pass, which has the last word.
	freeing := &restorer{writer: r.writer, backup: r.backup, plan: r.plan, compared: r.compared, onlyFreeing: true}
	return freeing.pass(ctx, tight)
}

// pass reads the backup once. Tenants are restored side by side, and the slices of one in turn.
func (r *restorer) pass(ctx context.Context, as map[string]string) error {
	var working errgroup.Group
	working.SetLimit(tenantsAtOnce)
	var tenant *restoration
	var lastDone chan struct{}
	err := r.backup.slices(func(s *slice) bool {
		name, wanted := as[s.name]
		if !wanted {
			return ctx.Err() == nil
		}
		if r.held.enter(ctx, s.weight) != nil {
			return false
		}
		if s.start == "" {
			tenant = &restoration{restorer: r, own: *s.own}
			tenant.own.Tenant = name
		}
		of := tenant
		before := lastDone
		done := make(chan struct{})
		lastDone = done
		working.Go(func() error {
			defer close(done)
			defer r.held.leave(s.weight)
			if s.start != "" {
				<-before
			}
			of.take(ctx, s)
			return nil
		})
		r.mu.Lock()
		defer r.mu.Unlock()
		return ctx.Err() == nil && len(r.failures)-r.spared < mostFailures
	})
	return errors.Join(working.Wait(), err)
}

// Foresee names the tenants that Restore would have to create, and could not. It changes nothing.
func (c Cluster) Foresee(ctx context.Context, b *Backup, as map[string]string) error {
	var failures []error
	for _, tenant := range slices.Sorted(maps.Keys(b.uncreatable)) {
		if name, wanted := as[tenant]; wanted {
			_, err := c.glance(ctx, name)
			if errors.Is(err, client.ErrTenantNotFound) {
				err = b.uncreatable[tenant]
			}
			if err != nil {
				failures = append(failures, fmt.Errorf("tenant %s: %w", name, err))
			}
		}
	}
	return errors.Join(failures...)
}

// commitsAtOnce of one tenant keep its shard busy while each waits for its disks.
const commitsAtOnce = 4

// commitAll makes some commits in any order, and returns the answer to the one that came last.
func (w *writer) commitAll(ctx context.Context, tenant *pb.Tenant, commits []*batch) (*pb.CommitResponse, error) {
	answers := make([]*pb.CommitResponse, len(commits))
	working, sound := errgroup.WithContext(ctx)
	working.SetLimit(commitsAtOnce)
	for i, b := range commits {
		working.Go(func() (err error) {
			if sound.Err() != nil {
				return sound.Err()
			}
			answers[i], err = w.commitTo(ctx, tenant, b.ops) // One that has begun is awaited, even if another fails.
			return err
		})
	}
	if err := working.Wait(); err != nil {
		return nil, err
	}
	return slices.MaxFunc(answers, func(a, b *pb.CommitResponse) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Seq, b.Seq))
	}), nil
}
