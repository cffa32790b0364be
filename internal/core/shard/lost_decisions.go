package shard

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A returning replica may have the only copy of an operator's decision: a quota, a home or a discard. As after a
// takeover (decisions.go), the tenant's owner makes it again, unless somebody has decided otherwise since.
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

func (c *change) setDecision(s *shardpb.Setting, d *shardpb.Decision) {
	if d == nil {
		c.delete(c.Setting(s))
	} else {
		c.set(c.Setting(s), codec.Encode(d))
	}
}

// homesDecidedBy lists the settings of a move's tenants that this region owns. Where it leaves a home as it is, it
// still outranks a lost move.
func (c *change) homesDecidedBy(m *shardpb.Move) (homes []*shardpb.Setting) {
	for _, tenant := range slices.Compact(slices.Sorted(slices.Values(m.Tenants))) {
		if m.DecidesHomes && c.current(tenant).Owner == c.here {
			homes = append(homes, &shardpb.Setting{Tenant: tenant})
		}
	}
	return homes
}

// nameSettings lists what the outbox's next entry decides. If that makes a decision again, it comes with the settings
// of the original.
func (c *change) nameSettings(e *shardpb.Entry) {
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
		a, s := c.shardState, &shardpb.Setting{Tenant: tenant, Kind: e.Kind, Decision: original[tenant].CloneVT()}
		this := &shardpb.Decision{
			Origin: c.here, Incarnation: a.Incarnation, Offset: a.Outbox.End + 1, Term: a.Term,
			BumpedOffset: new(a.Outbox.BumpedOffset),
		}
		s.Was = c.DecisionOn(s)
		if s.Decision != nil {
			s.Decision.Again, e.QuotaRequest = this, c.unlessRemembered(tenant, s.Decision.QuotaRequest)
			if e.Kind == shardpb.Kind_KIND_QUOTA && !c.beforeThirdRelease {
				noteOutranked(s.Decision, s.Was)
			}
		} else {
			t := c.current(tenant)
			this.QuotaRequest = e.QuotaRequest
			s.Decision, this.Serial, this.EpochBumps = this, s.Was.GetSerial()+1, max(a.Outbox.EpochBumps, a.Inbox.EpochBumps, s.Was.GetEpochBumps())
			this.FirstHome, this.Creation, this.MaxBytes, this.Home = t.FirstHome, t.Creation, e.MaxBytes, cmp.Or(homes[tenant], t.Home)
			if !c.beforeThirdRelease {
				this.FirstEpoch = t.OriginalEpoch()
			}
			if e.Kind == shardpb.Kind_KIND_QUOTA {
				c.noteHistory(tenant, this, s.Was)
			}
		}
		e.Settings = append(e.Settings, s)
	}
}

// settingItem fills in an item that has an empty entry.
func (c *change) settingItem(item *shardpb.Item, setting *shardpb.Setting) *shardpb.Item {
	c.Check(everyKind{}.SpellOut(item, setting))
	return item
}

func isForTenant(decision *shardpb.Item, t *keyspace.Row) bool {
	return t.Identity() == ledger.WrittenTo(decision)
}

// isStillToMake reports whether a replica's decision is not in force, and nothing has replaced it.
func (s *source) isStillToMake(decision *shardpb.Item, t *keyspace.Row, group *ownership.ShardState) bool {
	if w := decision.Write; w.Kind == shardpb.Kind_KIND_ERASURE {
		return !s.HasCondemnation(w.Tenant, condemnationIn(decision))
	}
	if w := decision.Write; w.Kind == shardpb.Kind_KIND_RESOLUTION {
		item := &shardpb.Item{}
		return s.Load(s.Item(w.Resolutions[0].Item), item) && item.State == ledger.Open
	}
	return s.dueAfter(decision, t, group) != nil
}

// dueAfter returns the decision that a replica's setting calls for, or nil if the one in force stands.
func (s *source) dueAfter(setting *shardpb.Item, t *keyspace.Row, group *ownership.ShardState) *shardpb.Decision {
	lost, now := decisionOf(setting), s.DecisionOn(setting.Write.Settings[0])
	switch {
	case !isForTenant(setting, t) || onlyRetries(lost, now):
		return nil
	case replaces(lost, beneathRetries(now, lost), setting.Known, group):
		return cmp.Or(s.undoRetries(lost, now), lost)
	default:
		return s.undoRetries(now, lost)
	}
}

// replaces reports whether a replica's decision came after the group's, given the logs that each has.
func replaces(lost, now *shardpb.Decision, known, group *ownership.ShardState) bool {
	if now == nil {
		return true
	}
	if order := compareGenerations(lost, now); order != 0 {
		return order > 0
	}
	had := func(d *shardpb.Decision) bool { return d != nil && known.Log(d.Origin).Has(d.Incarnation, d.Offset) }
	if now.Term != lost.Term {
		// Serials say nothing across a takeover or a re-seed, and of two lost decisions the later stands.
		return now.Term < lost.Term && (had(now) || now.Again != nil || wasCutOff(now, known, group))
	}
	return now.Serial < lost.Serial && (had(now) || had(now.Again))
}

// wasCutOff reports whether a decision in force was still unsent when a replica of a later term took over. It was not
// made after the loss of that replica's disks, or an epoch bump would lie between it and the last entry that the
// replica had of its log.
func wasCutOff(d *shardpb.Decision, replica, group *ownership.ShardState) bool {
	seen := replica.Log(d.Origin)
	return group.Log(d.Origin).Extends(seen) && d.Term == seen.Head().Term && d.BumpedOffset != nil && *d.BumpedOffset <= seen.End
}

// awaitsBump refuses a decision that could not be put in order. Say a cut catches East's epoch bump, and East then
// decides. West takes over, decides otherwise, and loses its disks. When one returns, East's bump lies just where the
// loss's would, so its decision would pass for the later. After a takeover of its own a region need not wait, since its
// term orders what it decides.
func (c *change) awaitsBump() *pb.Error {
	if a := c.shardState; a.Outbox.BumpedOffset > a.UndoFloor && !a.ForkOpen() {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "quotas and homes cannot be changed until %s has confirmed the epochs that were raised after a restart; try again",
			c.here.Other().Name())
	}
	return nil
}

// lostDecisions returns those among some items that are still to be made, those that have only their keys to give, and
// those that are still to be kept for a tenant's creation.
func (r *reading) lostDecisions(items []*shardpb.Item) (due, keyed, deferred []*shardpb.Item) {
	for _, item := range items {
		if item.Keys != nil || ledger.IsCreation(item) {
			continue
		}
		w, t := item.Write, r.storedRow(item.Write.Tenant)
		isSetting := len(w.Settings) > 0
		switch {
		case isSetting &&
			salvage.AccountsFor(r.view.Log(decisionOf(item).Origin), decisionOf(item).Incarnation, decisionOf(item).Offset):
		case isSetting && r.ForCondemned(w.Tenant, decisionOf(item)):
		case isSetting && !isForTenant(item, t):
			if r.outranksDeferred(item) {
				deferred = append(deferred, item)
			}
		case r.isStillToMake(item, t, r.view.ShardState):
			due = append(due, item)
		case isSetting && len(r.missingKeys(w.Tenant, decisionOf(item), r.findIdempotencyRecord)) > 0:
			keyed = append(keyed, item)
		}
	}
	return due, keyed, deferred
}

func decisionOf(setting *shardpb.Item) *shardpb.Decision { return setting.Write.Settings[0].Decision }

// outranksDeferred orders any two decisions, so the regions keep the same one in whichever order they come.
func (s *source) outranksDeferred(setting *shardpb.Item) bool {
	kept := &shardpb.Item{}
	if !s.Load(s.Deferred(setting.Write.Tenant, ledger.WrittenTo(setting), setting.Write.Kind), kept) || s.Err != nil {
		return true
	}
	a, b := decisionOf(setting), decisionOf(kept)
	return cmp.Or(compareGenerations(a, b), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Serial, b.Serial),
		cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Incarnation, b.Incarnation)) > 0
}

// keepDeferred is never undone. Nothing deletes what it keeps, since a takeover may undo the creation once more.
func (c *change) keepDeferred(settings []*shardpb.Item) {
	for _, setting := range settings {
		if setting.Keys != nil {
			c.set(c.KeptList(setting), codec.Encode(setting))
		} else if c.outranksDeferred(setting) {
			c.set(c.Deferred(setting.Write.Tenant, ledger.WrittenTo(setting), setting.Write.Kind), codec.Encode(setting))
		}
	}
}

// deferredFor returns the settings that await a creation.
func (c *change) deferredFor(creation *shardpb.Handover) (settings []*shardpb.Item) {
	for number, k := range slices.Backward(kinds[:]) { // Logs of earlier releases made a quota before a home.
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
func (rs *resolver) decideAgain(c *change, decision *shardpb.Item) {
	w := decision.Write
	if w.Kind == shardpb.Kind_KIND_ERASURE {
		rs.condemn(c, w.Tenant, condemnationIn(decision))
		return
	}
	if w.Kind != shardpb.Kind_KIND_RESOLUTION {
		rs.handovers.setAgain(c, decision)
		return
	}
	if item := (&shardpb.Item{}); c.authority(w.Tenant).Owner == c.here &&
		c.Load(c.Item(w.Resolutions[0].Item), item) && c.Err == nil && item.State == ledger.Open {
		rs.discard(c, item, w.Resolutions[0].Actor)
	}
}

// setAgain keeps the idempotency keys of a setting's history, even if it does not make the setting.
func (w *handoverWriter) setAgain(c *change, setting *shardpb.Item) {
	lost := setting.Write
	t := c.current(lost.Tenant)
	if t.Owner != c.here || !isForTenant(setting, t) || c.ForCondemned(lost.Tenant, decisionOf(setting)) {
		return
	}
	w.outbox.keepKeys(c, lost.Tenant, c.missingKeys(lost.Tenant, decisionOf(setting), c.findIdempotencyRecord)...)
	if due := c.dueAfter(setting, t, c.shardState); due != nil {
		w.outbox.makeAgain(c, &shardpb.Setting{Tenant: lost.Tenant, Kind: lost.Kind, Decision: due})
	}
}

func (o *outboxWriter) makeAgain(c *change, s *shardpb.Setting) {
	k, spelledOut := c.kindOfSetting(s.Kind), &shardpb.Entry{Tenant: s.Tenant}
	k.spellOut(spelledOut, s.Decision)
	e := k.again(spelledOut, c.current(s.Tenant))
	e.Restored, e.Settings = true, []*shardpb.Setting{s}
	o.append(c, e)
}

// compareGenerations orders the decisions of rival histories. Whoever goes on after a loss has a generation that nobody
// has used, so the higher is the later. Those of release 0.1.0 were counted again after a loss, and so compare as
// equal.
func compareGenerations(a, b *shardpb.Decision) int {
	if generation.Wide(max(a.GetEpochBumps(), b.GetEpochBumps())) {
		return 0
	}
	return cmp.Compare(a.GetEpochBumps(), b.GetEpochBumps())
}

// compareTermsAndBumps puts the generation first, since a term can be forgotten with its takeover.
func compareTermsAndBumps(a, b *shardpb.Decision) int {
	terms := cmp.Compare(a.GetTerm(), b.GetTerm())
	return cmp.Or(compareGenerations(a, b), terms, cmp.Compare(a.GetEpochBumps(), b.GetEpochBumps()))
}
