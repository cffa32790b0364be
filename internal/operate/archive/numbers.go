package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/numbering"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// passNumbers has a restored tenant's sequences go on above every number that the backup's tenant has given, before the
// backup or after it. A tenant that is restored in place has never stopped counting, and needs nothing.
func (t *restoration) passNumbers(ctx context.Context) error {
	if t.own.Numbers == nil { // Its cluster had no sequences.
		return nil
	}
	saved, present, taken := *t.own.Numbers, t.tenant.GetNumbers(), t.backup.Taken.UnixMilli()
	inPlace := t.own.Creation != nil && *t.own.Creation == t.tenant.Creation && present >= saved
	if inPlace {
		return nil
	}
	ahead, err := t.compareCalendars(ctx)
	if err != nil {
		return fmt.Errorf("its sequences go on by the date, and the cluster's is not known: %w", err)
	}
	now := time.Now()
	above, err := restoresAbove(saved, present, taken, now.UnixMilli(), now.Add(ahead).UnixMilli())
	if err != nil {
		return fmt.Errorf("its sequences go on by the date: %w", err)
	}
	// If a takeover stranded this write, the survivor would give the numbers that the restored records have.
	pass := &pb.Op{Next: &pb.Next{RestoresAbove: above}}
	last, err := t.commitTo(ctx, t.tenant, []*pb.Op{pass}, client.Safe())
	switch {
	case errors.Is(err, client.ErrConflict) && saved == 0: // The upgrade is not finished.
		return nil
	case err != nil:
		return fmt.Errorf("its sequences could not be restored: %w", err)
	}
	t.token, t.tenant.Epoch = last.Token, last.Epoch
	return nil
}

// compareCalendars returns how far a node's is ahead of this machine's. It asks only the tenant's own shard.
func (t *restoration) compareCalendars(ctx context.Context) (time.Duration, error) {
	if ahead := t.nodeAhead.Load(); ahead != nil {
		return *ahead, nil
	}
	page, err := t.Client.Changes(ctx, &pb.ChangesRequest{Tenant: &t.tenant.Name, FromNow: true})
	switch {
	case errors.Is(err, client.ErrConflict): // The upgrade is not finished, so no number will be given.
		return 0, nil
	case err != nil:
		return 0, err
	}
	ahead := time.Until(time.UnixMilli(page.UnixMs))
	t.nodeAhead.Store(&ahead)
	return ahead, nil
}

// restoresAbove returns the number that a restored tenant is to pass. It takes the backup's Highest and the tenant's, the
// backup's date, and the present one by this machine and by a node. A calendar that is behind would give an earlier
// restore's number again, so the later counts.
func restoresAbove(saved, present uint64, taken, here, there int64) (uint64, error) {
	now := max(here, there)
	if refusal := generation.CheckDate(now); refusal != nil {
		return 0, refusal
	}
	switch {
	case present >= numbering.AfterRestore(saved, taken, taken):
		now = taken // An earlier restore has passed them, but the other region may not have that yet.
	case now >= taken:
	case numbering.AfterRestore(saved, now, now) > numbering.AfterRestore(0, now, now): // The date would not count.
		return 0, fmt.Errorf("the backup is dated %s, which neither this machine nor the cluster has reached; set their clocks",
			generation.FormatDate(taken))
	default:
		taken = now
	}
	return numbering.AfterRestore(saved, taken, now), nil
}
