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
	return err == nil && !b.isOf(present), err
}

// isOf reports whether the backup saved this very tenant. One from before 0.3.0 names no creation, so the tenant's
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
