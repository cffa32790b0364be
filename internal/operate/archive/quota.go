package archive

import (
	"context"
	"fmt"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A tenant may hold more than its quota. So a quota is changed before the records only to make room for them, and the
// line's own is set after them.

// widenQuota sets a quota of so many bytes, if a lower one is in force.
func (w *writer) widenQuota(ctx context.Context, of *pb.Tenant, bytes uint64) error {
	return w.setQuotaIf(ctx, of, &bytes, func(t *pb.Tenant) bool { return lacksRoom(t, bytes) })
}

func lacksRoom(t *pb.Tenant, bytes uint64) bool {
	return t != nil && t.MaxBytes != nil && *t.MaxBytes < bytes
}

// settle gives a tenant that has its records the rest of its own line. The indexes come first, since their rows count
// toward the quota.
func (w *writer) settle(ctx context.Context, of *pb.Tenant, own *line) error {
	if err := w.settleIndexes(ctx, of, own.Indexes); err != nil || !own.setsQuota {
		return err
	}
	w.made.keepQuota(own.Tenant, own.MaxBytes)
	return w.setQuotaIf(ctx, of, own.MaxBytes, func(t *pb.Tenant) bool { return !hasQuota(t, own.MaxBytes) })
}

// hasQuota takes nil for no quota of the tenant's own.
func hasQuota(t *pb.Tenant, maxBytes *uint64) bool {
	if maxBytes == nil {
		return !t.GetOwnQuota()
	}
	return t.GetOwnQuota() && t.GetMaxBytes() == *maxBytes
}

func (w *writer) setQuotaIf(ctx context.Context, of *pb.Tenant, maxBytes *uint64, needed func(*pb.Tenant) bool) error {
	t, err := w.again(ctx, of)
	if err == nil && needed(t) {
		err = w.underEpoch(ctx, t, func(epoch uint64) error {
			quota := &pb.SetQuotaRequest{Tenant: t.Name, MaxBytes: maxBytes, Epoch: epoch}
			_, err := w.Client.Do(ctx, &pb.Request{Body: &pb.Request_SetQuota{SetQuota: quota}})
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("its quota could not be set: %w", err)
	}
	return nil
}
