package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A name is not an identity. It may have gone to somebody else after a deletion, after a takeover or a loss of disks
// undid its creation, or in another cluster. Nor is a creation one, since it comes from the name and an idempotency key,
// which an application may use again. So a restore takes a tenant for the saved one only if it has something that no
// request can make twice: a dated change of epoch that was saved, or the write that was saved. Only prove decides that.

// ErrGone means that a tenant was deleted during its restore or import, or that its creation was undone.
var ErrGone = errors.New("it has been deleted or undone since the command began")

// ErrAnother means that a restore has left alone the tenant that has a name, since it may be somebody else's.
var ErrAnother = errors.New("the tenant of this name may not be the backup's; --tenant overwrites it all the same")

// errLacksSaved is ErrAnother for a tenant that was seen to lack what the saved one had.
var errLacksSaved = fmt.Errorf("%w", ErrAnother)

// sameTenant is for two answers of one cluster.
func sameTenant(a, b *pb.Tenant) bool {
	return a.Creation == b.Creation && a.FirstHome == b.FirstHome && a.FirstEpoch == b.FirstEpoch
}

// landmarkAge is half of what a history keeps. A change of that age outlasts as many more, and the undoing of as many.
const landmarkAge = 16

// landmarkOf returns the change of epoch by which a backup knows a tenant, or nothing if the tenant shows none.
func landmarkOf(t *pb.Tenant) string {
	if len(t.History) == 0 {
		return ""
	}
	return spellHistory(t)[max(0, len(t.History)-landmarkAge)]
}

func spellHistory(t *pb.Tenant) []string {
	changes := make([]string, len(t.History))
	for i, change := range t.History {
		changes[i] = fmt.Sprintf("%d@%d", change.Epoch, change.UnixMs)
	}
	return changes
}

func (saved *line) sharesLandmark(t *pb.Tenant) bool {
	return slices.Contains(spellHistory(t), saved.Landmark)
}

// again returns a tenant as its owner has it now, and never another of its name.
func (c Cluster) again(ctx context.Context, was *pb.Tenant) (*pb.Tenant, error) {
	t, err := c.atOwner(ctx, was.Name, "")
	if err == nil && !sameTenant(t, was) || errors.Is(err, client.ErrTenantNotFound) {
		return nil, ErrGone
	}
	return t, err
}

// restoreKey is the idempotency key with which a restore creates a saved tenant. A repeat knows its own work by that.
func (saved *line) restoreKey() string { return saved.restoreKeyAt(saved.Landmark) }

func (saved *line) restoreKeyAt(landmark string) string {
	if saved.Creation == nil {
		return fmt.Sprintf("restore-%d-%d", saved.Epoch, saved.Seq)
	}
	return fmt.Sprintf("restore-%s-%d-%s", saved.FirstHome, *saved.Creation, cmp.Or(landmark, saved.Token))
}

// isRestoredAs reports whether a restore of the saved tenant created this one. That may have been of an earlier or a
// later backup, whose landmark is another change in the saved history.
func (saved *line) isRestoredAs(t *pb.Tenant) bool {
	createdAt := func(landmark string) bool {
		request := &pb.CreateTenantRequest{Tenant: t.Name, IdempotencyKey: pb.NilIfEmpty(saved.restoreKeyAt(landmark))}
		return t.Creation == shard.CreationOf(request)
	}
	return createdAt(saved.Landmark) || slices.ContainsFunc(saved.History, createdAt)
}

// sharesCreation reports whether the same request created the saved tenant and this one.
func (saved *line) sharesCreation(t *pb.Tenant) bool {
	return saved.Creation != nil && *saved.Creation == t.Creation && saved.FirstHome == t.FirstHome.Name()
}

// prove returns nil only if a tenant, with its history, is the one that was saved.
func (c Cluster) prove(ctx context.Context, b *Backup, t *pb.Tenant) error {
	saved := b.own[t.Name]
	switch same, sure := b.mayBeOf(t); {
	case !same:
		return errLacksSaved
	case !sure:
		return ErrAnother
	case saved.Creation == nil:
		return nil
	}
	return c.proveByPast(ctx, saved, t)
}

// isSaved is true only on proof, and takes no backup's date for one.
func (c Cluster) isSaved(ctx context.Context, saved *line, t *pb.Tenant) (bool, error) {
	if !saved.sharesCreation(t) || t.Epoch < saved.Epoch {
		return false, nil
	}
	err := c.proveByPast(ctx, saved, t)
	if errors.Is(err, ErrAnother) || errors.Is(err, client.ErrInvalid) {
		return false, nil
	}
	return err == nil, err
}

// proveByPast takes a tenant that has the saved one's creation.
func (c Cluster) proveByPast(ctx context.Context, saved *line, t *pb.Tenant) error {
	switch {
	case saved.sharesLandmark(t):
		return nil
	case saved.Token == "":
		return ErrAnother
	}
	holder, err := c.atOwner(ctx, t.Name, saved.Token)
	// A survivor calls another cluster's token stranded too.
	if isUndone(err) || errors.Is(err, client.ErrTenantNotFound) || err == nil && !sameTenant(holder, t) {
		return errLacksSaved
	}
	return err
}

// mayBeOf says whether the backup can be of a tenant, by its creation. One from before 0.3.0 names no creation,
// so the tenant's history must show whether it existed when that backup was taken. A history has only the last epochs.
func (b *Backup) mayBeOf(t *pb.Tenant) (same, sure bool) {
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

// isUndone reports whether a read was refused because its token's write is no longer in force.
func isUndone(err error) bool {
	return errors.Is(err, client.ErrStranded) || errors.Is(err, client.ErrLost)
}
