package archive

import (
	"context"
	"fmt"
	"slices"
)

// DeletedSince names the backup's tenants that were deleted after it was taken, in order. Epochs tell that, and no
// clock: a tenant begins above the last epoch of every one that had its name.
func (c Cluster) DeletedSince(ctx context.Context, b *Backup) ([]string, error) {
	var names []string
	for deleted, err := range c.Client.DeletedTenants(ctx) {
		if err != nil {
			return nil, fmt.Errorf("cannot tell which tenants were deleted since the backup: %w", err)
		}
		if epoch, saved := b.Epochs[deleted.Name]; saved && epoch <= deleted.Epoch {
			names = append(names, deleted.Name)
		}
	}
	slices.Sort(names)
	return names, nil
}
