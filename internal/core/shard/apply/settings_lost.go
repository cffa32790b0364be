package apply

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A returning replica may have the only copy of an operator's decision: a quota, a home or a discard. As after a
// takeover (settings.go), the tenant's owner makes it again, unless somebody has decided otherwise since.
//
// No watch can tell that here. The replica may return after any time, and each of three disks brings the same decision:
//
//  1. East sets a quota in a cut, and is re-seeded on empty disks.
//  2. One of its real disks returns, and the quota is set again. An operator then removes it.
//  3. The second disk returns. The tenant looks just as it did before step 1, and must stay so.
//
// So each setting names the decision that is in force. A replica's decision replaces only one that came before it: one
// of a lower generation or, within its own, one that its logs had, that its takeover cut off, or that was lost in an
// earlier term. The replica keeps its file until its leader sees that nothing is left to do, since the owner may change
// meanwhile.
//
// A move is made again only as a change of home. The tenant stays with its owner until a failback.
//
// If the tenant's creation was lost too, both regions keep its latest settings, and whoever creates that tenant again
// makes them.

func (c *Change) setDecision(s *shardpb.Setting, d *shardpb.Decision) {
	if d == nil {
		c.delete(c.Setting(s))
	} else {
		c.Set(c.Setting(s), codec.Encode(d))
	}
}

// homesDecidedBy lists the settings of a move's tenants that this region owns. Where it leaves a home as it is, it
// still outranks a lost move.
func (c *Change) homesDecidedBy(m *shardpb.Move) (homes []*shardpb.Setting) {
	for _, tenant := range slices.Compact(slices.Sorted(slices.Values(m.Tenants))) {
		if m.DecidesHomes && c.current(tenant).Owner == c.Here {
			homes = append(homes, &shardpb.Setting{Tenant: tenant})
		}
	}
	return homes
}

// nameSettings lists what the outbox's next entry decides. If that makes a decision again, it comes with the settings
// of the original.
func (c *Change) nameSettings(e *shardpb.Entry) {
	if c.kindOf(e.Kind).setting() == nil {
		return
	}
	var tenants []string
	original, homes := map[string]*shardpb.Decision{}, map[string]pb.Region{}
	for _, s := range e.Settings {
		original[s.Tenant] = s.Decision
		if !e.Restored {
			tenants = append(tenants, s.Tenant)
		}
	}
	for _, h := range e.Handovers {
		homes[h.Tenant] = h.Home
		if _, listed := original[h.Tenant]; e.Restored || !listed && h.Home != h.WasHome {
			tenants = append(tenants, h.Tenant)
		}
	}
	e.Settings = nil
	if e.Kind == shardpb.Kind_KIND_QUOTA {
		tenants = []string{e.Tenant}
	}
	for _, tenant := range tenants {
		a, s := c.ShardState, &shardpb.Setting{Tenant: tenant, Kind: e.Kind, Decision: original[tenant].CloneVT()}
		this := &shardpb.Decision{
			Origin: c.Here, Incarnation: a.Incarnation, Offset: a.Outbox.End + 1, Term: a.Term,
			BumpedOffset: new(a.Outbox.BumpedOffset),
		}
		s.Was = c.DecisionOn(s)
		if s.Decision != nil {
			s.Decision.Again, e.QuotaRequest = this, c.unlessRemembered(tenant, s.Decision.QuotaRequest)
			e.ExactQuota = s.Decision.ExactQuota
			if e.Kind == shardpb.Kind_KIND_QUOTA && !c.BeforeThirdRelease {
				noteOutranked(s.Decision, s.Was)
			}
		} else {
			t := c.current(tenant)
			this.QuotaRequest = e.QuotaRequest
			this.ExactQuota = e.ExactQuota
			s.Decision, this.Serial, this.EpochBumps = this, s.Was.GetSerial()+1, max(a.Outbox.EpochBumps, a.Inbox.EpochBumps, s.Was.GetEpochBumps())
			this.FirstHome, this.Creation, this.MaxBytes, this.Home = t.FirstHome, t.Creation, e.MaxBytes, cmp.Or(homes[tenant], t.Home)
			if !c.BeforeThirdRelease {
				this.FirstEpoch = t.OriginalEpoch()
			}
			if e.Kind == shardpb.Kind_KIND_QUOTA {
				c.noteQuotaTrail(tenant, this, s.Was)
			}
		}
		e.Settings = append(e.Settings, s)
	}
}

// SettingItem fills in an item that has an empty entry.
func (c *Change) SettingItem(item *shardpb.Item, setting *shardpb.Setting) *shardpb.Item {
	c.Check(EveryKind{}.SpellOut(item, setting))
	return item
}

// awaitsBump refuses a decision that could not be put in order. Say a cut catches East's epoch bump, and East then
// decides. West takes over, decides otherwise, and loses its disks. When one returns, East's bump lies just where the
// loss's would, so its decision would pass for the later. After a takeover of its own a region need not wait, since its
// term orders what it decides.
func (c *Change) awaitsBump() *pb.Error {
	if a := c.ShardState; a.Outbox.BumpedOffset > a.UndoFloor && !a.ForkOpen() {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "quotas and homes cannot be changed until %s has confirmed the epochs that were raised after a restart; try again",
			c.Here.Other().Name())
	}
	return nil
}

// keepDeferred is never undone. Nothing deletes what it keeps, since a takeover may undo the creation once more.
func (c *Change) keepDeferred(settings []*shardpb.Item) {
	for _, setting := range settings {
		if setting.Keys != nil {
			c.Set(c.KeptList(setting), codec.Encode(setting))
		} else if c.OutranksDeferred(setting) {
			c.Set(c.Deferred(setting.Write.Tenant, ledger.WrittenTo(setting), setting.Write.Kind), codec.Encode(setting))
		}
	}
}

// deferredFor returns the settings that await a creation.
func (c *Change) deferredFor(creation *shardpb.Handover) (settings []*shardpb.Item) {
	for number, k := range slices.Backward(Kinds[:]) { // Logs of earlier releases made a quota before a home.
		if k == nil || k.setting() == nil {
			continue
		}
		key := c.Deferred(creation.Tenant, keyspace.Identity{FirstHome: creation.Home, Creation: creation.Creation},
			shardpb.Kind(number))
		if setting := (&shardpb.Item{}); c.Load(key, setting) && c.Err == nil {
			settings = append(settings, setting)
		}
	}
	return settings
}

// decideAgain judges the decision once more, since the leader that passed it on may be of the other region.
func (rs *resolver) decideAgain(c *Change, decision *shardpb.Item) {
	w := decision.Write
	if w.Kind == shardpb.Kind_KIND_ERASURE {
		rs.condemn(c, w.Tenant, rules.CondemnationIn(decision))
		return
	}
	if w.Kind != shardpb.Kind_KIND_RESOLUTION {
		rs.handovers.setAgain(c, decision)
		return
	}
	if item := (&shardpb.Item{}); c.authority(w.Tenant).Owner == c.Here &&
		c.Load(c.Item(w.Resolutions[0].Item), item) && c.Err == nil && item.State == ledger.Open {
		rs.discard(c, item, w.Resolutions[0].Actor)
	}
}

// setAgain keeps the idempotency keys of a setting's history, even if it does not make the setting.
func (w *handoverWriter) setAgain(c *Change, setting *shardpb.Item) {
	lost := setting.Write
	t := c.current(lost.Tenant)
	if t.Owner != c.Here || !rules.IsForTenant(setting, t) || c.ForCondemned(lost.Tenant, rules.DecisionOf(setting)) {
		return
	}
	w.outbox.keepKeys(c, lost.Tenant, c.MissingKeys(lost.Tenant, rules.DecisionOf(setting), c.FindIdempotencyRecord)...)
	if due := c.DueAfter(setting, t, c.ShardState); due != nil {
		w.outbox.makeAgain(c, &shardpb.Setting{Tenant: lost.Tenant, Kind: lost.Kind, Decision: due})
	}
}

func (o *outboxWriter) makeAgain(c *Change, s *shardpb.Setting) {
	k, spelledOut := c.kindOfSetting(s.Kind), &shardpb.Entry{Tenant: s.Tenant}
	k.spellOut(spelledOut, s.Decision)
	e := k.again(spelledOut, c.current(s.Tenant))
	e.Restored, e.Settings = true, []*shardpb.Setting{s}
	o.append(c, e)
}
