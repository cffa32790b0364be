package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// DeletedSince names the backup's tenants that may have been deleted after it was taken, in order. Those are all whose
// name this cluster has ever deleted, unless the backup is of the tenant that has the name now. Epochs alone cannot
// tell, since the backup may be another cluster's.
func (c Cluster) DeletedSince(ctx context.Context, b *Backup) ([]string, error) {
	var names []string
	for deleted, err := range c.Client.DeletedTenants(ctx) {
		since := false
		if err == nil {
			since, err = c.mayFollow(ctx, deleted, b)
		}
		if err != nil {
			return nil, fmt.Errorf("cannot tell which tenants were deleted since the backup: %w", err)
		}
		if since {
			names = append(names, deleted.Name)
		}
	}
	slices.Sort(names)
	return names, nil
}

// mayFollow reports whether a deletion is of a name in the backup, and may have come after it.
func (c Cluster) mayFollow(ctx context.Context, deleted *pb.Tenant, b *Backup) (bool, error) {
	saved := b.own[deleted.Name]
	if saved == nil {
		return false, nil
	}
	if saved.Epoch <= deleted.Epoch {
		return true, nil
	}
	present, err := c.glance(ctx, deleted.Name)
	if errors.Is(err, client.ErrTenantNotFound) {
		return true, nil
	}
	if err != nil || !b.isOf(present) {
		return err == nil, err
	}
	return c.lacksWrite(ctx, saved)
}

// lacksWrite reports whether the tenant that has a name now does not have the write that was saved. Creations come from
// names and idempotency keys, so two clusters may give different tenants the same one.
func (c Cluster) lacksWrite(ctx context.Context, saved *line) (bool, error) {
	if saved.Token == "" {
		return false, nil
	}
	_, err := c.atOwner(ctx, saved.Tenant, saved.Token)
	// A survivor calls another cluster's token stranded too.
	if errors.Is(err, client.ErrLost) || errors.Is(err, client.ErrTenantNotFound) || errors.Is(err, client.ErrStranded) {
		return true, nil
	}
	return false, err
}

// Present has tenants as they were when a restore was planned, by their names.
type Present map[string]*pb.Tenant

// Survey returns those of the named tenants that exist, or all. It must come before DeletedSince.
func (c Cluster) Survey(ctx context.Context, names []string) (Present, error) {
	present := Present{}
	for _, name := range names {
		switch t, err := c.glance(ctx, name); {
		case err == nil:
			present[name] = t
		case !errors.Is(err, client.ErrTenantNotFound):
			return nil, err
		}
	}
	if len(names) > 0 {
		return present, nil
	}
	for t, err := range c.Client.Tenants(ctx, pb.Region_REGION_UNSPECIFIED) {
		if err != nil {
			return nil, err
		}
		present[t.Name] = t
	}
	return present, nil
}

// ErrGone means that a tenant was deleted during its restore, or that its creation was undone.
var ErrGone = errors.New("it has been deleted or undone since the restore was planned")

// again returns a tenant as its owner has it now, and never another of its name.
func (c Cluster) again(ctx context.Context, was *pb.Tenant) (*pb.Tenant, error) {
	t, err := c.atOwner(ctx, was.Name, "")
	replaced := err == nil && (t.Creation != was.Creation || t.FirstHome != was.FirstHome)
	if replaced || errors.Is(err, client.ErrTenantNotFound) {
		return nil, ErrGone
	}
	return t, err
}

// isOf reports whether the backup may be of this tenant. One from before 0.3.0 names no creation, so the tenant's
// history must show that it existed when that backup was taken.
func (b *Backup) isOf(t *pb.Tenant) bool {
	saved := b.own[t.Name]
	if t.Epoch < saved.Epoch {
		return false
	}
	if saved.Creation != nil {
		return *saved.Creation == t.Creation
	}
	return slices.ContainsFunc(t.History, func(change *pb.EpochChange) bool {
		return change.Epoch <= saved.Epoch && change.UnixMs <= b.Taken.UnixMilli()
	})
}
