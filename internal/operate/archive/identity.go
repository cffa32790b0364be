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

// landmarkOf returns the change of epoch by which a backup knows a tenant, or nothing if the tenant shows none. That is
// its creation, which lasts for good, unless the tenant does not show that.
func landmarkOf(t *pb.Tenant) string {
	switch {
	case t.Created != nil:
		return spellChange(t.Created)
	case len(t.History) == 0:
		return ""
	}
	return spellChange(t.History[max(0, len(t.History)-landmarkAge)])
}

func spellChange(change *pb.EpochChange) string {
	return fmt.Sprintf("%d@%d", change.Epoch, change.UnixMs)
}

func spellHistory(t *pb.Tenant) []string {
	changes := make([]string, len(t.History))
	for i, change := range t.History {
		changes[i] = spellChange(change)
	}
	return changes
}

func (saved *line) sharesLandmark(t *pb.Tenant) bool {
	isCreation := t.Created != nil && spellChange(t.Created) == saved.Landmark
	return isCreation || slices.Contains(spellHistory(t), saved.Landmark)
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

// prove returns nil only if a tenant, with its history, is the one that was saved. A backup from before 0.3.0 has only
// epochs and dates, which another cluster's tenant may fit as well. So it proves nothing.
func (c Cluster) prove(ctx context.Context, saved *line, t *pb.Tenant) error {
	switch {
	case t.Epoch < saved.Epoch:
		return errLacksSaved
	case saved.Creation == nil:
		return ErrAnother
	case !saved.sharesCreation(t):
		return errLacksSaved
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

// isSaved is true only on proof. An error says that the cluster could not be asked.
func (c Cluster) isSaved(ctx context.Context, saved *line, t *pb.Tenant) (bool, error) {
	err := c.prove(ctx, saved, t)
	if errors.Is(err, ErrAnother) || errors.Is(err, client.ErrInvalid) {
		return false, nil
	}
	return err == nil, err
}

// isUndone reports whether a read was refused because its token's write is no longer in force.
func isUndone(err error) bool {
	return errors.Is(err, client.ErrStranded) || errors.Is(err, client.ErrLost)
}
