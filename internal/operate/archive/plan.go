package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Plan says what a restore is to do. It may be made in a cut, and long before it runs. So it only ever narrows what may
// be written: whatever it did not see is judged in its turn.
type Plan struct {
	// Targets maps the backup's tenants that are to be restored to the names that they get.
	Targets map[string]string
	// Named says that the operator has named them, and so wants them whatever has become of them.
	Named bool
	// Skipped names the tenants that were deleted after the backup, in order.
	Skipped []string
	// Refused says why other tenants are left alone.
	Refused []error

	// present has the tenants that were seen, by their names.
	present map[string]*pb.Tenant
	// unused has those that are not known to be the backup's, and are to be filled since nobody has written them.
	unused map[string]bool
}

var errDeleted = errors.New("it was deleted after the backup")

// ErrMayBeDeleted means that a restore has left a tenant out, since it cannot tell whether somebody wanted it gone.
var ErrMayBeDeleted = errors.New(
	"this cluster has deleted a tenant of this name, which may or may not be the backup's; --tenant restores it")

// errUnused is the verdict on a tenant that was made ready for the backup's.
var errUnused = errors.New("it has never been written")

// PlanNamed plans to restore some tenants, each into the tenant that has its target's name now, or else into a new one.
func (c Cluster) PlanNamed(ctx context.Context, targets map[string]string) (*Plan, error) {
	p := &Plan{Targets: targets, Named: true, present: map[string]*pb.Tenant{}}
	for _, name := range targets {
		switch t, err := c.glance(ctx, name); {
		case err == nil:
			p.present[name] = t
		case !errors.Is(err, client.ErrTenantNotFound):
			return nil, fmt.Errorf("tenant %s: %w", name, err)
		}
	}
	c.findUncrossed(ctx, p)
	return p, nil
}

// findUncrossed adds the targets that only one region has yet. It does without a region that does not answer.
func (c Cluster) findUncrossed(ctx context.Context, p *Plan) {
	for _, region := range []pb.Region{pb.East, pb.West} {
		for _, name := range p.Targets {
			if p.present[name] != nil {
				continue
			}
			response, err := c.askRegion(ctx, region, name, "")
			if err != nil && !errors.Is(err, client.ErrTenantNotFound) {
				break
			}
			p.present[name] = response.GetTenant()
		}
	}
}

// PlanAll plans to restore a whole backup, but for the tenants that were deleted or whose names others may have.
func (c Cluster) PlanAll(ctx context.Context, b *Backup) (*Plan, error) {
	p := &Plan{Targets: map[string]string{}, present: map[string]*pb.Tenant{}, unused: map[string]bool{}}
	for t, err := range c.Client.Tenants(ctx, pb.Region_REGION_UNSPECIFIED) {
		if err != nil {
			return nil, fmt.Errorf("the tenants cannot be listed: %w", err)
		}
		p.present[t.Name] = t
	}
	deleted := map[string]*pb.Tenant{}
	for t, err := range c.Client.DeletedTenants(ctx) { // They come second, so that no successor is seen without them.
		if err != nil {
			return nil, fmt.Errorf("cannot tell which tenants were deleted since the backup: %w", err)
		}
		deleted[t.Name] = t
	}
	names := slices.Sorted(maps.Keys(b.own))
	verdicts := make([]error, len(names))
	intact := sync.OnceValue(func() bool { return c.hasUndoneNothing(ctx) })
	var judging errgroup.Group
	judging.SetLimit(confirmationsAtOnce)
	for i, name := range names {
		judging.Go(func() error {
			if deleted[name] != nil {
				verdicts[i] = c.judgeReused(ctx, b, deleted[name], p.present[name])
			} else if t := p.present[name]; t != nil {
				verdicts[i] = c.judgePresent(ctx, b, t, intact)
			}
			return nil
		})
	}
	_ = judging.Wait()
	for i, name := range names {
		p.add(name, verdicts[i])
	}
	for _, name := range slices.Sorted(maps.Keys(b.LaterReplays)) {
		if b.own[name] == nil && p.present[name] == nil && deleted[name] == nil {
			p.add(name, errLacksReplays(b.LaterReplays[name]))
		}
	}
	return p, nil
}

func (p *Plan) add(name string, verdict error) {
	switch {
	case verdict == nil:
		p.Targets[name] = name
	case errors.Is(verdict, errUnused):
		p.Targets[name] = name
		p.unused[name] = true
	case errors.Is(verdict, errDeleted):
		p.Skipped = append(p.Skipped, name)
	default:
		p.Refused = append(p.Refused, fmt.Errorf("tenant %s: %w", name, verdict))
	}
}

// judgePresent is for a tenant whose name has had no deletion.
func (c Cluster) judgePresent(ctx context.Context, b *Backup, listed *pb.Tenant, intact func() bool) error {
	saved := b.own[listed.Name]
	if saved.isRestoredAs(listed) {
		return nil
	}
	t, err := c.glance(ctx, listed.Name) // A listing has no history. This waits for no owner, which may be cut off.
	if err != nil || !sameTenant(t, listed) || !saved.sharesLandmark(t) {
		t, err = c.again(ctx, listed)
	}
	if err != nil {
		return err
	}
	// An application may create its tenants in a new cluster before the restore.
	if t.Seq == 0 && !saved.sharesLandmark(t) && intact() {
		return errUnused
	}
	return c.prove(ctx, saved, t)
}

// hasUndoneNothing reports whether the cluster is known to have had no takeover and no loss.
func (c Cluster) hasUndoneNothing(ctx context.Context) bool {
	takeovers, err := c.Client.Takeovers(ctx)
	if err != nil || len(takeovers) > 0 {
		return false
	}
	losses, err := c.Client.Losses(ctx)
	return err == nil && len(losses) == 0
}

// judgeReused returns nil if the last deletion under a name came before the backup, which is of the tenant that has
// the name now. Epochs alone cannot tell, since the backup may be another cluster's.
func (c Cluster) judgeReused(ctx context.Context, b *Backup, deleted, present *pb.Tenant) error {
	saved := b.own[deleted.Name]
	if saved.Epoch <= deleted.Epoch && (present == nil || !saved.sharesCreation(present)) {
		return c.whyLeftOut(ctx, saved)
	}
	t, err := c.atOwner(ctx, deleted.Name, "")
	if err == nil {
		err = c.prove(ctx, saved, t)
	}
	if errors.Is(err, client.ErrTenantNotFound) || errors.Is(err, errLacksSaved) {
		return c.whyLeftOut(ctx, saved)
	}
	return err
}

// whyLeftOut is for a saved tenant that the cluster does not have, under a name that has had a deletion. It returns
// errDeleted only on proof that this very tenant was deleted: a region knows its last saved write, and no longer has
// its tenant. Any other deletion of the name says nothing of the saved tenant, so the restore must then fail.
func (c Cluster) whyLeftOut(ctx context.Context, saved *line) error {
	if saved.Token == "" {
		return ErrMayBeDeleted
	}
	for _, region := range c.Regions {
		_, err := c.askRegion(ctx, region, saved.Tenant, saved.Token)
		if errors.Is(err, client.ErrTenantNotFound) {
			return errDeleted
		}
	}
	return ErrMayBeDeleted
}
