package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// The survivor makes a stranded quota or home again when it receives the entry (settings.go). It may die before that:
//
//  1. East sets a quota in a cut. West takes over, and East undoes the entry.
//  2. West dies while East is sending it the stranded entries, and East takes over.
//  3. West receives the rest when it rejoins, and by then owns no tenant.
//
// So the deposed region keeps each setting that it undoes, as one that awaits its tenant is kept (settings_lost.go),
// and makes it again itself.

// keepUndoneSettings is for an entry of the outbox that has just been undone.
func (c *Change) keepUndoneSettings(e *shardpb.Entry) {
	tenants := slices.Sorted(slices.Values(c.settingsOf(e)))
	for _, s := range e.Settings {
		if _, listed := slices.BinarySearch(tenants, s.Tenant); listed && s.Decision.FirstHome.Valid() {
			c.keepDeferred([]*shardpb.Item{
				c.SettingItem(&shardpb.Item{Write: &shardpb.Entry{}, Known: salvage.BareLogs(c.ShardState)}, s),
			})
		}
	}
}

// keepUndoneQuotaKey is needed because only a tenant's last setting is kept, and its history may not reach every key.
func (c *Change) keepUndoneQuotaKey(p ownership.Position, e *shardpb.Entry) {
	if e.QuotaRequest != 0 && !decisionIn(e, e.Tenant).GetCondemned() {
		t := c.current(e.Tenant)
		d := &shardpb.Decision{
			Incarnation: p.Incarnation, Offset: p.Offset, FirstHome: t.FirstHome, Creation: t.Creation,
			QuotaRequest: e.QuotaRequest, ExactQuota: e.ExactQuota,
		}
		c.Set(c.UndoneQuotaKey(p.Offset), codec.Encode(&shardpb.Setting{Tenant: e.Tenant, Decision: d}))
	}
}

// restoreUndoneSettings follows a takeover. If the other region is known to have every stranded entry, it has dealt
// with them.
func (rs *resolver) restoreUndoneSettings(c *Change) {
	a := c.ShardState
	if !slices.ContainsFunc(a.Outbox.Strandings, func(s *ownership.Stranding) bool { return s.Last > a.UndoFloor }) {
		return
	}
	var kept []*shardpb.Item
	_, end := c.Table(schema.Deferred)
	c.Scan(c.Named(schema.Deferred, "\x01"), end, func(_, value []byte) bool { // It passes over the kept lists.
		item := &shardpb.Item{}
		c.Check(item.UnmarshalVT(value))
		kept = append(kept, item)
		return c.Err == nil
	})
	for _, setting := range kept {
		if c.Err != nil {
			return
		}
		switch t := c.current(setting.Write.Tenant); {
		case !rules.IsForTenant(setting, t): // The other region may be the one to create the tenant again.
			rs.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_RESCUE, Deferred: []*shardpb.Item{setting}})
		case c.IsStillToMake(setting, t, a):
			rs.handovers.setAgain(c, setting)
		}
	}
	rs.restoreUndoneQuotaKeys(c)
}

// restoreUndoneQuotaKeys keeps the keys whether or not their changes stand. It leaves out the strandings that the other
// region has whole, whose keys may have expired. Of the others it takes all: the entry in which that region kept a key
// may never have left it.
func (rs *resolver) restoreUndoneQuotaKeys(c *Change) {
	var undone []*shardpb.Setting
	start, end := c.Table(schema.UndoneQuotaKeys)
	c.Scan(start, end, func(_, value []byte) bool {
		s := &shardpb.Setting{}
		c.Check(s.UnmarshalVT(value))
		undone = append(undone, s)
		return c.Err == nil
	})
	for _, s := range undone {
		d := s.Decision
		// It is nil for the other region's, which a re-seed brings.
		in := c.ShardState.Outbox.StrandingOf(d.GetIncarnation(), d.GetOffset())
		if c.Err == nil && in.GetLast() > c.ShardState.UndoFloor && c.current(s.Tenant).Identity() == (keyspace.Identity{FirstHome: d.FirstHome, Creation: d.Creation}) {
			rs.outbox.keepKeys(c, s.Tenant, d)
		}
	}
}

// followsMadeAgain reports whether the decision in force was made again, and is a later one of the same history as a
// stranded decision. Say West had received only the first of East's two quotas, and made it again. That entry is
// stranded in its turn, and reaches East after East has made the second.
func followsMadeAgain(now, stranded *shardpb.Decision) bool {
	return now.GetAgain() != nil && stranded != nil && now.Term == stranded.Term && now.EpochBumps == stranded.EpochBumps && now.Serial > stranded.Serial
}
