package apply

import (
	"cmp"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
)

// A takeover can strand an operator's decisions as it does writes: a discard that was saved but could not be
// acknowledged, a quota that was set in a cut, or a move that changed only a tenant's home. None of them touches a
// record, so the survivor makes them again as it files them, unless somebody has decided otherwise since the takeover.

// noteStrandedDiscards marks the items that a stranded entry discarded. Both regions do, so whichever owns the tenant
// can close them.
func (l *ledgerWriter) noteStrandedDiscards(c *Change, e *shardpb.Entry) {
	for _, r := range e.Resolutions {
		if r.State == ledger.Discarded {
			l.noteStrandedDiscard(c, r.Item, r.Actor)
		}
	}
}

func (l *ledgerWriter) noteStrandedDiscard(c *Change, name []byte, actor string) {
	l.editNote(c, name, func(note *shardpb.Lacking) { note.StrandedDiscardBy = cmp.Or(note.StrandedDiscardBy, &actor) })
	if item := (&shardpb.Item{}); c.Load(c.Item(name), item) && item.StrandedDiscardBy == nil {
		item.StrandedDiscardBy = &actor
		c.Set(c.Item(name), codec.Encode(item))
	}
}

// settingsOf returns the tenants for which an entry is made again if it is stranded.
func (c *Change) settingsOf(e *shardpb.Entry) []string {
	if k := c.kindOf(e.Kind).setting(); k != nil {
		return k.tenantsOf(e)
	}
	return nil
}

// homesSetBy returns the homes that a move sets without handing their tenants over. One that hands a tenant over is not
// done until the other region has it, so no takeover can strand one that was acknowledged. A home that the move found
// right counts too, since a rival's older change may return.
func homesSetBy(e *shardpb.Entry) (homes []*shardpb.Handover) {
	if e.Kind != shardpb.Kind_KIND_MOVE {
		return nil
	}
	changed := map[string]bool{}
	for _, h := range e.Handovers {
		changed[h.Tenant] = true
		if h.Owner == h.WasOwner {
			homes = append(homes, h)
		}
	}
	for _, s := range e.Settings {
		if !changed[s.Tenant] && s.Decision.Home.Valid() {
			homes = append(homes, &shardpb.Handover{Tenant: s.Tenant, Home: s.Decision.Home})
		}
	}
	return homes
}

// FirstNames adds names to a sorted list, and keeps its first few. The result does not depend on the order in which
// they are added.
func FirstNames(list, names []string) []string {
	list = slices.Clone(list)
	for _, name := range names {
		list = append(list, strings.Clone(name))
	}
	slices.Sort(list)
	list = slices.Compact(list)
	return slices.Clone(list[:min(len(list), limits.NamedTenants)])
}

// countSetting notes in a tenant's watch that an operator has changed one of its settings, or takes that back.
func (c *Change) countSetting(e *shardpb.Entry, tenant string, count func(*shardpb.WatchPeriod)) {
	if !c.State.Watching || e.Restored {
		return
	}
	if w := c.WatchOf(tenant); len(w.Periods) > 0 {
		count(w.Periods[len(w.Periods)-1])
		c.storeWatch(tenant, w)
	}
}

// restoreLater is for a stranded entry that restoreSettings is to be given.
func (f *filing) restoreLater(p ownership.Position, e *shardpb.Entry) {
	setting := e.CloneVT()
	setting.Term = uint64(p.Term)
	f.settings = append(f.settings, setting)
}

// restoreSettings makes a stranded change of a quota or of homes again. The entry has its term.
func (rs *resolver) restoreSettings(c *Change, stranded *shardpb.Entry) {
	if onlyKeepsKey(stranded) {
		rs.outbox.keepKeys(c, stranded.Tenant, stranded)
		return
	}
	rs.deferSettings(c, stranded)
	c.kindOfSetting(stranded.Kind).restore(c, rs, stranded)
}

func (rs *resolver) restoreHomes(c *Change, stranded *shardpb.Entry) {
	e := &shardpb.Entry{Kind: stranded.Kind, Restored: true, Settings: stranded.Settings}
	for _, h := range homesSetBy(stranded) {
		if c.ForCondemned(h.Tenant, decisionIn(stranded, h.Tenant)) {
			continue
		}
		// Even where the home is right, the decision must be in force, to outrank an older one that returns.
		if t := c.current(h.Tenant); c.mayRestore(h.Tenant, stranded, (*shardpb.WatchPeriod).GetMoves) &&
			!isSince(c.DecisionOn(&shardpb.Setting{Tenant: h.Tenant, Kind: stranded.Kind}), stranded, h.Tenant) {
			e.Handovers = append(e.Handovers, t.HandOver(h.Tenant, h.Home, t.Owner, t.Epoch))
		}
	}
	if len(e.Handovers) > 0 {
		rs.outbox.append(c, e)
	}
}

// restoreQuota makes a stranded change again, unless a later one has replaced it. Either way its idempotency key is
// kept. A retry is no later change (rules/quota_decisions.go), so a change is made again over its own.
func (rs *resolver) restoreQuota(c *Change, stranded *shardpb.Entry) {
	tenant, now := stranded.Tenant, c.DecisionOn(&shardpb.Setting{Tenant: stranded.Tenant, Kind: stranded.Kind})
	d := decisionIn(stranded, tenant)
	if c.ForCondemned(tenant, d) {
		return
	}
	keys, beneath := c.MissingKeys(tenant, d, c.FindIdempotencyRecord), rules.BeneathRetries(now, d)
	replaced := isSince(beneath, stranded, tenant) || rules.OnlyRetries(d, now)
	changes := (*shardpb.WatchPeriod).GetQuotas
	if now.GetAgain() != nil || beneath != now {
		// What the watch has counted is no longer in force, or is those retries.
		changes = func(*shardpb.WatchPeriod) int64 { return 0 }
	}
	if !replaced && c.mayRestore(tenant, stranded, changes) {
		was := c.current(tenant).Quota.MaxBytes()
		rs.outbox.append(c, &shardpb.Entry{
			Kind: stranded.Kind, Tenant: tenant, MaxBytes: stranded.MaxBytes, WasMaxBytes: was, Restored: true,
			Settings: stranded.Settings,
		})
	}
	if c.current(tenant).Identity() == (keyspace.Identity{FirstHome: d.GetFirstHome(), Creation: d.GetCreation()}) {
		rs.outbox.keepKeys(c, tenant, keys...)
		if later := c.UndoRetries(now, d); later != nil && c.current(tenant).Owner == c.Here {
			rs.outbox.makeAgain(c, &shardpb.Setting{Tenant: tenant, Kind: stranded.Kind, Decision: later})
		}
	}
}

// deferSettings keeps those of a stranded entry whose tenants were undone too, until they are created again
// (settings_lost.go).
func (rs *resolver) deferSettings(c *Change, stranded *shardpb.Entry) {
	e, tenants := &shardpb.Entry{Kind: shardpb.Kind_KIND_RESCUE}, slices.Sorted(slices.Values(c.settingsOf(stranded)))
	for _, s := range stranded.Settings {
		d := s.Decision
		if _, listed := slices.BinarySearch(tenants, s.Tenant); listed && d.FirstHome.Valid() &&
			c.current(s.Tenant).Identity() != (keyspace.Identity{FirstHome: d.FirstHome, Creation: d.Creation}) {
			e.Deferred = append(e.Deferred, c.SettingItem(&shardpb.Item{Write: &shardpb.Entry{}, Known: ownership.NewShardState(c.Here)}, s))
		}
	}
	if len(e.Deferred) > 0 {
		rs.outbox.append(c, e)
	}
}

// isSince reports whether a tenant's setting was decided after a takeover or a loss that came after a stranded entry. A
// watch does not always know: the entry may be from disks that return long after their region has gone on without them.
func isSince(d *shardpb.Decision, stranded *shardpb.Entry, tenant string) bool {
	if was := decisionIn(stranded, tenant); was != nil {
		return rules.CompareTermsAndBumps(d, was) > 0
	}
	return d.GetTerm() > stranded.Term
}

// decisionIn returns nil if the entry decides nothing for the tenant.
func decisionIn(e *shardpb.Entry, tenant string) *shardpb.Decision {
	if i := slices.IndexFunc(e.Settings, func(s *shardpb.Setting) bool { return s.Tenant == tenant }); i >= 0 {
		return e.Settings[i].Decision
	}
	return nil
}

// mayRestore reports whether a tenant is surely the one that a stranded entry changed a setting of, and has had no such
// change since. The decision names its tenant. If that is another, only forced creations can say that the two are one.
func (c *Change) mayRestore(tenant string, stranded *shardpb.Entry, changes func(*shardpb.WatchPeriod) int64) bool {
	t := c.current(tenant)
	w := c.WatchOf(tenant)
	d := decisionIn(stranded, tenant)
	since := slices.DeleteFunc(slices.Clone(w.Periods), func(p *shardpb.WatchPeriod) bool { return p.Term <= stranded.Term })
	if !t.Exists() || t.Owner != c.Here || len(since) == 0 ||
		slices.ContainsFunc(since, func(p *shardpb.WatchPeriod) bool { return changes(p) > 0 }) ||
		followsMadeAgain(c.DecisionOn(&shardpb.Setting{Tenant: tenant, Kind: stranded.Kind}), d) {
		return false
	}
	return t.Identity() == (keyspace.Identity{FirstHome: d.GetFirstHome(), Creation: d.GetCreation()}) ||
		!slices.ContainsFunc(w.Creations, func(name []byte) bool {
			creation := &shardpb.Item{}
			return !c.Load(c.Item(name), creation) || creation.State == ledger.Discarded ||
				creation.State == ledger.Open && !rules.JudgeCreation(creation, t).Made
		})
}
