package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// mostFailures is how many tenants may fail before a restore stops. So many have a common cause, such
// as a cluster that is down, and each may take half a minute to fail.
const mostFailures = 100

// Restore makes the planned tenants what they are in the backup: their records, indexes and quotas. It leaves alone
// those in whose way Foresee finds an obstacle.
// One tenant's failure does not stop the others; the error names each that failed.
// Only what differs is written, so a restore that stopped is finished by repeating it.
// A tenant that the plan saw is never created again.
func (c Cluster) Restore(ctx context.Context, b *Backup, plan *Plan) (Totals, error) {
	outlook, err := c.Foresee(ctx, b, plan)
	if err != nil {
		return Totals{}, err
	}
	goals := maps.Clone(outlook.tenants)
	maps.DeleteFunc(goals, func(_ string, g *goal) bool { return g.obstacle != nil })
	r := &restorer{writer: c.newWriter(), backup: b, plan: plan, compared: newWindow(heldBytes)}
	err = r.makeRoom(ctx, goals)
	if err == nil {
		err = r.pass(ctx, goals)
	}
	if err == nil {
		err = r.deleteOnFullDisks(ctx)
	}
	undone := c.confirm(ctx, &r.made)
	maps.DeleteFunc(goals, func(_ string, g *goal) bool { return !r.made.keeps(g.own.Tenant) })
	replayed := c.nameReplaysMeanwhile(ctx, b, goals)
	totals := r.done.totals
	totals.Notes = outlook.Notes
	for _, why := range undone {
		if !errors.Is(why, ErrNotSafe) {
			totals.Tenants--
		}
	}
	totals.Skipped = slices.Sorted(slices.Values(append(r.skipped, plan.Skipped...)))
	if len(plan.Targets) == 1 {
		totals.Token = r.lastToken
	}
	failures := slices.Concat(outlook.failures(true), outlook.failures(false), r.failures, undone, replayed)
	return totals, errors.Join(append(failures, err)...)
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
	// onlyDeleting says that the tenants of a pass have every saved record already (full_disks.go).
	onlyDeleting bool

	mu       sync.Mutex
	failures []error
	// spared counts the failures that only kept a tenant from harm. They come at once, and say nothing of the rest.
	spared    int
	cramped   []cramped
	skipped   []string
	lastToken string
}

// makeRoom is for the tenants that have several slices, and a quota or indexes. Their first slices may need the bytes
// or the unique values that their last free.
func (r *restorer) makeRoom(ctx context.Context, goals map[string]*goal) error {
	tight := map[string]*goal{}
	for _, tenant := range r.backup.sliced {
		if g := goals[tenant]; g != nil && g.present.GetRecords() > 0 {
			if g.present.MaxBytes != nil || len(g.present.Indexes) > 0 {
				tight[tenant] = g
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
func (r *restorer) pass(ctx context.Context, goals map[string]*goal) error {
	var working errgroup.Group
	working.SetLimit(tenantsAtOnce)
	var tenant *restoration
	var lastDone chan struct{}
	err := r.backup.slices(func(s *slice) bool {
		g, wanted := goals[s.name]
		if !wanted {
			return ctx.Err() == nil
		}
		if r.held.enter(ctx, s.weight) != nil {
			return false
		}
		if s.start == "" {
			tenant = &restoration{restorer: r, goal: g}
		}
		g.amended.giveTo(s)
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
			answers[i], err = w.put(ctx, tenant, b.ops) // One that has begun is awaited, even if another fails.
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
