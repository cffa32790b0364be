package apply

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// quotaKind sets or removes a tenant's quota (quota.go).
type quotaKind struct{}

func (quotaKind) enact(c *Change, _ *ledgerWriter, _ pb.Region, _ uint64, e *shardpb.Entry) {
	c.Edit(e.Tenant).Quota = keyspace.QuotaOf(e.MaxBytes)
	c.countSetting(e, e.Tenant, func(p *shardpb.WatchPeriod) { p.Quotas++ })
}

func (quotaKind) retract(c *Change, _ *ledgerWriter, e *shardpb.Entry) {
	c.Edit(e.Tenant).Quota = keyspace.QuotaOf(e.WasMaxBytes)
	c.countSetting(e, e.Tenant, func(p *shardpb.WatchPeriod) { p.Quotas-- })
}

func (k quotaKind) strand(c *Change, _ *ledgerWriter, in *ownership.Stranding, _ pb.Region, e *shardpb.Entry) {
	in.Quotas++
	in.SettingsOf = FirstNames(in.SettingsOf, k.tenantsOf(e))
	c.noteStrandedQuotaKey(e)
}

func (quotaKind) answerStranded(_ *Change, _ *ledgerWriter, f *filing, p ownership.Position, e *shardpb.Entry) {
	f.restoreLater(p, e)
}

func (quotaKind) recover(a *salvage.Audit, _ ownership.Position, e *shardpb.Entry, _ bool) {
	a.SetAsideSettings(e)
}

func (k quotaKind) setting() settingKind { return k }

func (quotaKind) tenantsOf(e *shardpb.Entry) []string { return []string{e.Tenant} }

func (quotaKind) restore(c *Change, rs *resolver, stranded *shardpb.Entry) {
	rs.restoreQuota(c, stranded)
}

func (quotaKind) spellOut(e *shardpb.Entry, d *shardpb.Decision) { e.MaxBytes = d.MaxBytes }

func (quotaKind) again(spelledOut *shardpb.Entry, t *keyspace.Row) *shardpb.Entry {
	return &shardpb.Entry{
		Kind:        shardpb.Kind_KIND_QUOTA,
		Tenant:      spelledOut.Tenant,
		MaxBytes:    spelledOut.MaxBytes,
		WasMaxBytes: t.Quota.MaxBytes(),
	}
}

func (quotaKind) check(*shardpb.Entry) error                             { return nil }
func (quotaKind) misfit(*Change, pb.Region, *shardpb.Entry) error        { return nil }
func (quotaKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry) {}
func (quotaKind) item() itemKind                                         { return nil }
