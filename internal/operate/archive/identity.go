package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A name is not an identity. It may have gone to somebody else after a deletion, after a takeover or a loss of disks
// undid its creation, or in another cluster.

// ErrGone means that a tenant was deleted during its restore or import, or that its creation was undone.
var ErrGone = errors.New("it has been deleted or undone since the command began")

// ErrAnother means that a restore has left alone the tenant that has a name, since it may be somebody else's.
var ErrAnother = errors.New("the tenant of this name may not be the backup's; --tenant overwrites it all the same")

func sameTenant(a, b *pb.Tenant) bool { return a.Creation == b.Creation && a.FirstHome == b.FirstHome }

// again returns a tenant as its owner has it now, and never another of its name.
func (c Cluster) again(ctx context.Context, was *pb.Tenant) (*pb.Tenant, error) {
	t, err := c.atOwner(ctx, was.Name, "")
	if err == nil && !sameTenant(t, was) || errors.Is(err, client.ErrTenantNotFound) {
		return nil, ErrGone
	}
	return t, err
}

// restoreKey is the idempotency key with which a restore creates a saved tenant. A repeat knows its own work by that.
func (saved *line) restoreKey() string {
	if saved.Creation == nil {
		return fmt.Sprintf("restore-%d-%d", saved.Epoch, saved.Seq)
	}
	return fmt.Sprintf("restore-%s-%d", saved.FirstHome, *saved.Creation)
}

// isRestoredAs reports whether a restore of the saved tenant created this one.
func (saved *line) isRestoredAs(t *pb.Tenant) bool {
	return t.Creation == shard.CreationOf(&pb.CreateTenantRequest{Tenant: t.Name, IdempotencyKey: saved.restoreKey()})
}

// sharesCreation reports whether the same request created the saved tenant and this one.
func (saved *line) sharesCreation(t *pb.Tenant) bool {
	return saved.Creation != nil && *saved.Creation == t.Creation && saved.FirstHome == t.FirstHome.Name()
}

// isOf says whether the backup is of a tenant, as a quorum read gives it. One from before 0.3.0 names no creation,
// so the tenant's history must show whether it existed when that backup was taken. A history has only the last epochs.
func (b *Backup) isOf(t *pb.Tenant) (same, sure bool) {
	saved := b.own[t.Name]
	if t.Epoch < saved.Epoch {
		return false, true
	}
	if saved.Creation != nil {
		return saved.sharesCreation(t), true
	}
	existed := slices.ContainsFunc(t.History, func(change *pb.EpochChange) bool {
		return change.Epoch <= saved.Epoch && change.UnixMs <= b.Taken.UnixMilli()
	})
	complete := len(t.History) > 0 && t.History[0].Cause == pb.KindCreation
	if existed || complete || t.FirstEpoch > saved.Epoch {
		return existed, true
	}
	return true, false
}

// hasWrite reports whether the tenant that has a name now has the write that was saved. Creations come from names and
// idempotency keys, so two clusters may give different tenants the same one.
func (c Cluster) hasWrite(ctx context.Context, saved *line) (bool, error) {
	if saved.Token == "" {
		return true, nil
	}
	_, err := c.atOwner(ctx, saved.Tenant, saved.Token)
	// A survivor calls another cluster's token stranded too.
	if isUndone(err) || errors.Is(err, client.ErrTenantNotFound) {
		return false, nil
	}
	return err == nil, err
}

// isUndone reports whether a read was refused because its token's write is no longer in force.
func isUndone(err error) bool {
	return errors.Is(err, client.ErrStranded) || errors.Is(err, client.ErrLost)
}
