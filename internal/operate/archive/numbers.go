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

// highestNumber is zero also if the line does not say.
func (l *line) highestNumber() uint64 {
	if l.Numbers == nil {
		return 0
	}
	return *l.Numbers
}

// passNumbers has a tenant's sequences go on above every number that the saved tenant has given, before it was saved or
// after. It returns its write, or nil if it made none. Only the very tenant that was saved has never stopped counting.
// A line with no numbers proves nothing, since the first may have come a moment later.
//
// It completes the operation that it is given, which may ask for more.
func (w *writer) passNumbers(
	ctx context.Context, t *pb.Tenant, own *line, taken time.Time, pass *pb.Next,
) (*pb.CommitResponse, error) {
	saved := own.highestNumber()
	if t.GetNumbers() >= saved {
		if same, err := w.isSaved(ctx, own, t); same || err != nil {
			return nil, err
		}
	}
	above, err := w.skipByDate(ctx, t.Name, saved, t.GetNumbers(), taken)
	if err != nil {
		return nil, err
	}
	// If a takeover stranded this write, the survivor would give the numbers that the restored records have.
	pass.RestoresAbove = above
	asksMore := pass.RestoresEpochAbove != 0 || pass.RestoreOnlyDeletes
	last, err := w.commitTo(ctx, t, []*pb.Op{{Next: pass}}, client.Safe())
	switch {
	case errors.Is(err, client.ErrConflict) && saved == 0 && !asksMore: // The upgrade is not finished.
		return nil, nil
	case err == nil && last.Epoch <= pass.RestoresEpochAbove:
		return nil, errors.New("its epoch was not raised, since its shard has yet to finish the upgrade")
	case err != nil:
		return nil, fmt.Errorf("its sequences could not be restored: %w", err)
	}
	return last, nil
}

// skipByDate returns what a tenant's numbers or epochs are to pass, given the highest that was saved and the highest
// that it has. Nothing tells how far the saved tenant's have risen since, but neither rise as fast as the calendar.
func (w *writer) skipByDate(
	ctx context.Context, tenant string, saved, present uint64, taken time.Time,
) (uint64, error) {
	ahead, err := w.compareCalendars(ctx, tenant)
	if err != nil {
		return 0, fmt.Errorf("its epochs and sequences go on by the date, and the cluster's is not known: %w", err)
	}
	now := time.Now()
	above, err := restoresAbove(saved, present, taken.UnixMilli(), now.UnixMilli(), now.Add(ahead).UnixMilli())
	if err != nil {
		return 0, fmt.Errorf("its epochs and sequences go on by the date: %w", err)
	}
	return above, nil
}

// compareCalendars returns how far a node's is ahead of this machine's. It asks only the tenant's own shard, if the
// tenant exists.
func (w *writer) compareCalendars(ctx context.Context, tenant string) (time.Duration, error) {
	if ahead := w.nodeAhead.Load(); ahead != nil {
		return *ahead, nil
	}
	page, err := w.Client.Changes(ctx, &pb.ChangesRequest{Tenant: &tenant, FromNow: true})
	if errors.Is(err, client.ErrTenantNotFound) {
		page, err = w.Client.Changes(ctx, &pb.ChangesRequest{FromNow: true})
	}
	switch {
	case errors.Is(err, client.ErrConflict): // The upgrade is not finished, so no node tells its date.
		return 0, nil
	case err != nil:
		return 0, err
	}
	ahead := time.Until(time.UnixMilli(page.UnixMs))
	w.nodeAhead.Store(&ahead)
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
