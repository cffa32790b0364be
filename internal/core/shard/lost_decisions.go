package shard

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A returning replica may have the only copy of an operator's decision: a quota, a home or a discard. As after a takeover (decisions.go),
// the tenant's owner makes it again, unless somebody has decided otherwise since.
//
// No watch can tell that here. The replica may return after any time, and each of three disks brings the same decision:
//
//  1. East sets a quota in a cut, and is re-seeded on empty disks.
//  2. One of its real disks returns, and the quota is set again. An operator then removes it.
//  3. The second disk returns. The tenant looks just as it did before step 1, and must stay so.
//
// So each setting names the decision that is in force. A replica's decision replaces only one that came before it: one that its
// own logs had, or that was lost in an earlier term. The replica keeps its file until its leader sees that nothing is left to do, since the owner may change meanwhile.
//
// A move is made again only as a change of home. The tenant stays with its owner until a failback.

func (k keys) setting(s *shardpb.Setting) []byte {
	return append(k.named(tableSettings, s.Tenant), 0, byte(s.Kind))
}

// decisionOn returns the decision that is in force for a setting, or nil.
func (s *source) decisionOn(setting *shardpb.Setting) *shardpb.Decision {
	if d := (&shardpb.Decision{}); s.load(s.setting(setting), d) {
		return d
	}
	return nil
}

func (c *change) setDecision(s *shardpb.Setting, d *shardpb.Decision) {
	if d == nil {
		c.delete(c.setting(s))
	} else {
		c.set(c.setting(s), codec.Encode(d))
	}
}

// homesDecidedBy lists the settings of a move's tenants that this region owns. Where it leaves a home as it is, it still outranks a lost move.
func (c *change) homesDecidedBy(m *shardpb.Move) (homes []*shardpb.Setting) {
	for _, tenant := range slices.Compact(slices.Sorted(slices.Values(m.Tenants))) {
		if m.DecidesHomes && c.current(tenant).owner == c.here {
			homes = append(homes, &shardpb.Setting{Tenant: tenant})
		}
	}
	return homes
}

// nameSettings lists what the outbox's next entry decides. If that makes a decision again, it comes with the settings of the original.
func (c *change) nameSettings(e *shardpb.Entry) {
	if e.Kind != shardpb.Kind_KIND_QUOTA && e.Kind != shardpb.Kind_KIND_MOVE {
		return
	}
	var tenants []string
	original := map[string]*shardpb.Decision{}
	for _, s := range e.Settings {
		if original[s.Tenant] = s.Decision; !e.Restored {
			tenants = append(tenants, s.Tenant)
		}
	}
	for _, h := range e.Handovers {
		if _, listed := original[h.Tenant]; e.Restored || !listed && h.Home != h.WasHome {
			tenants = append(tenants, h.Tenant)
		}
	}
	if e.Settings = nil; e.Kind == shardpb.Kind_KIND_QUOTA {
		tenants = []string{e.Tenant}
	}
	for _, tenant := range tenants {
		a, s := c.shardState, &shardpb.Setting{Tenant: tenant, Kind: e.Kind, Decision: original[tenant].CloneVT()}
		this := &shardpb.Decision{Origin: c.here, Incarnation: a.Incarnation, Offset: a.Outbox.End + 1, Term: a.Term}
		if s.Was = c.decisionOn(s); s.Decision != nil {
			s.Decision.Again = this
		} else {
			s.Decision, this.Serial = this, s.Was.GetSerial()+1
		}
		e.Settings = append(e.Settings, s)
	}
}

// oldRow reads through a source of its own, so that a damaged row costs no write.
func (a *audit) oldRow(tenant string) *row {
	s := a.source
	t := parseRow(s.get(s.named(tableTenants, tenant)))
	a.survives(s.err)
	return t
}

// setAsideSettings is for an entry that the group lacks.
func (a *audit) setAsideSettings(e *shardpb.Entry) {
	changed := map[string]*shardpb.Handover{}
	for _, h := range e.Handovers {
		changed[h.Tenant] = h
	}
	for _, s := range e.Settings {
		t := a.oldRow(s.Tenant)
		t.quota, t.home = quotaOf(e.MaxBytes), cmp.Or(changed[s.Tenant].GetHome(), s.Decision.Origin) // or else it found the tenant there
		a.setAsideSetting(s, t, e.UnixMs)
	}
}

// auditSettings is for keys whose logs have trimmed or lost entries that the group lacks.
func (a *audit) auditSettings() {
	a.scanPastDamage(tableSettings, func(key, value []byte) {
		name := a.rest(key)
		s := &shardpb.Setting{Tenant: string(name[:len(name)-2]), Kind: shardpb.Kind(name[len(name)-1]), Decision: &shardpb.Decision{}}
		a.check(s.Decision.UnmarshalVT(value))
		if d := s.Decision; a.err == nil && a.owes(ownership.Position{Origin: d.Origin, Incarnation: d.Incarnation, Offset: d.Offset}) {
			a.setAsideSetting(s, a.oldRow(s.Tenant), 0)
		}
	})
}

func (a *audit) setAsideSetting(s *shardpb.Setting, t *row, unixMs int64) {
	if !t.exists() || s.Kind == shardpb.Kind_KIND_MOVE && t.home != s.Decision.Origin && !a.arrived(s.Decision) {
		return
	}
	item := a.withLogs(&shardpb.Entry{Kind: s.Kind, UnixMs: unixMs, Tenant: s.Tenant, Settings: []*shardpb.Setting{s}})
	if item.FirstEpoch, item.FirstHome, item.Creation = t.firstEpoch, t.firstHome, t.creation; s.Kind == shardpb.Kind_KIND_QUOTA {
		item.Write.MaxBytes = t.quota.maxBytes()
	} else {
		item.Write.Handovers = []*shardpb.Handover{{Tenant: s.Tenant, Home: t.home}}
	}
	a.setAside(item)
}

// arrived reports whether the other region took a move that handed a tenant over. If not, the move was never done, and may have been said to have failed.
func (a *audit) arrived(d *shardpb.Decision) bool {
	log := a.own.Log(d.Origin)
	return d.Again != nil || log.StrandingOf(d.Incarnation, d.Offset) == nil && (d.Origin != a.own.Region || d.Offset <= a.own.UndoFloor)
}

// settledHome leaves out a move that did not arrive.
func (a *audit) settledHome(tenant string, t *row) pb.Region {
	s := a.source
	d := s.decisionOn(&shardpb.Setting{Tenant: tenant, Kind: shardpb.Kind_KIND_MOVE})
	if a.survives(s.err) && d != nil && !a.arrived(d) {
		return d.Origin
	}
	return t.home
}

func (a *audit) setAsideDiscard(item *shardpb.Item) {
	if !covers(a.group, a.own) {
		discard := &shardpb.Resolution{Item: nameOf(item), State: discarded, Actor: item.ResolvedBy}
		a.setAside(a.withLogs(&shardpb.Entry{Kind: shardpb.Kind_KIND_RESOLUTION, Tenant: item.Write.Tenant, Resolutions: []*shardpb.Resolution{discard}}))
	}
}

func isForTenant(decision *shardpb.Item, t *row) bool {
	return t.firstEpoch == decision.FirstEpoch && t.identity() == identity{decision.FirstHome, decision.Creation}
}

// isStillToMake reports whether a replica's decision is not in force, and nothing has replaced it.
func (s *source) isStillToMake(decision *shardpb.Item, t *row) bool {
	if w := decision.Write; w.Kind == shardpb.Kind_KIND_RESOLUTION {
		item := &shardpb.Item{}
		return s.load(s.item(w.Resolutions[0].Item), item) && item.State == open
	}
	setting, known := decision.Write.Settings[0], decision.Known
	lost, now := setting.Decision, s.decisionOn(setting)
	if now == nil || !isForTenant(decision, t) {
		return isForTenant(decision, t)
	}
	had := func(d *shardpb.Decision) bool { return d != nil && known.Log(d.Origin).Has(d.Incarnation, d.Offset) }
	if now.Term != lost.Term { // Serials say nothing across a takeover or a re-seed, and of two lost decisions the later stands.
		return now.Term < lost.Term && (had(now) || now.Again != nil)
	}
	return now.Serial < lost.Serial && (had(now) || had(now.Again))
}

// lostDecisions returns those among some items that are still to be made.
func (r *reading) lostDecisions(items []*shardpb.Item) []*shardpb.Item {
	return slices.DeleteFunc(slices.Clone(items), func(item *shardpb.Item) bool {
		if item.Keys != nil {
			return true
		}
		w, t := item.Write, r.storedRow(item.Write.Tenant)
		if len(w.Settings) > 0 {
			if d := w.Settings[0].Decision; accountsFor(r.view.Log(d.Origin), d.Incarnation, d.Offset) {
				return true
			}
			if r.err == nil && !isForTenant(item, t) {
				r.shard.m.Log().Warn("a returning replica had changed a setting of a tenant whose creation is not in force; see docs/runbooks/damaged-data.md",
					"tenant", w.Tenant, "setting", kindName(w.Kind))
			}
		}
		return !r.isStillToMake(item, t)
	})
}

// decideAgain judges the decision once more, since the leader that passed it on may be of the other region.
func (rs *resolver) decideAgain(c *change, decision *shardpb.Item) {
	w := decision.Write
	t := c.current(w.Tenant)
	if c.authority(w.Tenant).owner != c.here || !c.isStillToMake(decision, t) {
		return
	}
	e := &shardpb.Entry{Kind: w.Kind, Restored: true, Settings: w.Settings}
	switch w.Kind {
	case shardpb.Kind_KIND_RESOLUTION:
		item := &shardpb.Item{}
		c.load(c.item(w.Resolutions[0].Item), item)
		if c.err == nil {
			rs.discard(c, item, w.Resolutions[0].Actor)
		}
		return
	case shardpb.Kind_KIND_QUOTA:
		e.Tenant, e.MaxBytes, e.WasMaxBytes = w.Tenant, w.MaxBytes, t.quota.maxBytes()
	default:
		e.Handovers = []*shardpb.Handover{t.handOver(w.Tenant, w.Handovers[0].Home, t.owner, t.epoch)}
	}
	rs.outbox.append(c, e)
}
