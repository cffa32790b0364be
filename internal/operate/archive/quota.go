package archive

import (
	"context"
	"fmt"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A tenant may hold more than its quota. So a line's quota is set before its records only if that makes room for them.

// widenQuota sets the quota of a tenant's own line, if a lower one is in force.
func (w *writer) widenQuota(ctx context.Context, of *pb.Tenant, own *line) error {
	return w.setQuotaIf(ctx, of, own, func(t *pb.Tenant) bool { return t.MaxBytes != nil && *t.MaxBytes < *own.MaxBytes })
}

// settle gives a tenant that has its records the rest of its own line. The indexes come first, since their rows count toward
// the quota.
func (w *writer) settle(ctx context.Context, of *pb.Tenant, own *line) error {
	if err := w.settleIndexes(ctx, of, own); err != nil {
		return err
	}
	return w.settleQuota(ctx, of, own)
}

// settleQuota gives a tenant the quota of its own line. If that has none, the tenant keeps what it has.
func (w *writer) settleQuota(ctx context.Context, of *pb.Tenant, own *line) error {
	if own.MaxBytes != nil {
		w.made.keepQuota(own.Tenant, *own.MaxBytes)
	}
	return w.setQuotaIf(ctx, of, own, func(t *pb.Tenant) bool { return !hasQuota(t, *own.MaxBytes) })
}

func hasQuota(t *pb.Tenant, maxBytes uint64) bool { return t.OwnQuota && t.GetMaxBytes() == maxBytes }

func (w *writer) setQuotaIf(ctx context.Context, of *pb.Tenant, own *line, needed func(*pb.Tenant) bool) error {
	if own.MaxBytes == nil {
		return nil
	}
	t, err := w.again(ctx, of)
	if err == nil && needed(t) {
		err = w.underEpoch(ctx, t, func(epoch uint64) error {
			quota := &pb.SetQuotaRequest{Tenant: t.Name, MaxBytes: own.MaxBytes, Epoch: epoch}
			_, err := w.Client.Do(ctx, &pb.Request{Body: &pb.Request_SetQuota{SetQuota: quota}})
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("its quota could not be set: %w", err)
	}
	return nil
}
