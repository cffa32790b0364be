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
	now := max(time.Now().UnixMilli(), taken)
	if refusal := generation.CheckDate(now); refusal != nil {
		return fmt.Errorf("its sequences go on by the date: %w", refusal)
	}
	if present >= numbering.AfterRestore(saved, taken, taken) {
		now = taken // An earlier restore has passed them, but the other region may not have that yet.
	}
	// If a takeover stranded this write, the survivor would give the numbers that the restored records have.
	pass := &pb.Op{Next: &pb.Next{RestoresAbove: numbering.AfterRestore(saved, taken, now)}}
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
