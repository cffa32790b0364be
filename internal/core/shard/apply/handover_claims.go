package apply

import (
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A takeover of more tenants than fit one step (handover_steps.go) lists hardly any. Its entry has the rule that gives
// each its epoch, and from that entry on the survivor owns them all. It claims each tenant later: before the tenant is
// first written, or else in a step. A claim is an ordinary handover in the log, and begins the tenant's watch. So no
// epoch is used or shown that an entry does not list, and an undo, the ledger and the log's readers need nothing new.
//
// The deposed shard counts as catching up until it has the last claim, since its rows still say that it owns tenants.
//
// Either side may take over again before then. It cannot know which further claims were made:
//
//  1. West takes over, and East gets that entry.
//  2. West claims acme, at epoch 2, and writes it. It dies before East has the claim.
//  3. East takes over. Its row has acme at epoch 1, and its records lack no takeover, so it adds no margin.
//
// So a takeover first gives a tenant what each unfinished one before it would have. A tenant's watch says which it has
// been through: a claim begins a period, and no watch ends while a takeover is unfinished.

func Claiming(a *ownership.ShardState) bool { return a.Claimant == a.Region && a.Writable() }

// unfinishedTakeovers returns the latest takeovers, oldest first, as far back as they have unclaimed tenants.
func (c *Change) unfinishedTakeovers() []*cache.TakeoverRecord {
	all := c.State.Takeovers
	first := len(all)
	for first > 0 && all[first-1].ClaimFrom != nil {
		first--
	}
	return slices.Clip(all[first:])
}

// noteClaimant follows every change of the list of takeovers.
func (c *Change) noteClaimant() {
	c.ShardState.Claimant = 0
	for _, t := range c.unfinishedTakeovers() {
		c.ShardState.Claimant = ownership.Term(t.Term).Survivor()
	}
	c.Restated = true
}

// claimedIn returns the term of the last takeover that has claimed a tenant. It is right only while one is unfinished.
func (c *Change) claimedIn(tenant string) (term uint64) {
	for _, p := range c.WatchOf(tenant).Periods {
		term = max(term, p.Term)
	}
	return term
}

// undoneEpochs is what source.undone returns.
type undoneEpochs struct{ epoch, base uint64 }

// takenOver returns the row as a takeover leaves it.
func takenOver(r *keyspace.Row, t *cache.TakeoverRecord, undone undoneEpochs) *keyspace.Row {
	rule, survivor := t.ClaimRule, ownership.Term(t.Term).Survivor()
	epochBumps := rule.EpochBumps
	if r.Owner != survivor {
		epochBumps = max(epochBumps, rule.DeposedEpochBumps)
	} else if !rule.OwnToo {
		return r
	}
	imported := r.ShortOf(undone.base)
	used := max(r.RaisedEpoch(epochBumps)+rule.Margin+imported, undone.epoch)
	taken := *r
	taken.Owner = survivor
	taken.Epoch = ownership.NextEpoch(used, survivor)
	taken.ImportedEpochs += imported
	return &taken
}

// afterUnfinished returns a tenant's row as it would be if the unfinished takeovers after a term had claimed it.
func (c *Change) afterUnfinished(t *keyspace.Row, term uint64) *keyspace.Row {
	for _, takeover := range c.unfinishedTakeovers() {
		if takeover.Term > term {
			t = takenOver(t, takeover, undoneEpochs{})
		}
	}
	return t
}

// addClaim has an entry change a tenant's row to another.
func addClaim(e *shardpb.Entry, t keyspace.NamedRow, taken *keyspace.Row) {
	if *taken != *t.Row {
		h := t.HandOver(t.Name, t.Home, taken.Owner, taken.Epoch)
		h.ImportedEpochs = taken.ImportedEpochs - t.ImportedEpochs
		e.Handovers = append(e.Handovers, h)
	} else if e.Claims != nil {
		e.Claims.Kept = append(e.Claims.Kept, t.Name)
	}
}

// claimAtOnce gives a takeover's entry all the tenants, if they are few. Otherwise it gives it the rule, and those
// whose epochs the other region could not work out from that, since they must pass what was undone here.
func (c *Change) claimAtOnce(e *shardpb.Entry, takeover *cache.TakeoverRecord) {
	tenants, next := c.tenantsFrom(keyspace.Uncreated, c.smallStep())
	if next != nil {
		e.ClaimRule = takeover.ClaimRule
		e.Claims = &shardpb.Claims{}
		tenants = c.undoneTenants()
	}
	for _, t := range tenants {
		before := t.Row
		if c.ShardState.Claimant.Valid() {
			before = c.afterUnfinished(t.Row, c.claimedIn(t.Name))
		}
		epoch, base := c.Undone(t.Name)
		taken := takenOver(before, takeover, undoneEpochs{epoch, base})
		if next == nil || *taken != *takenOver(before, takeover, undoneEpochs{}) {
			addClaim(e, t, taken)
		}
	}
}

func (c *Change) undoneTenants() []keyspace.NamedRow {
	var names []string
	start, end := c.Table(schema.UndoneEpochs)
	c.Scan(start, end, func(key, _ []byte) bool {
		names = append(names, string(c.Rest(key)))
		return true
	})
	return slices.DeleteFunc(c.rowsOf(names...), func(t keyspace.NamedRow) bool { return !t.Exists() })
}

// claim appends an entry for those of the tenants that are unclaimed. A step's entry is needed even if none is.
func (w *handoverWriter) claim(c *Change, tenants []keyspace.NamedRow, claims *shardpb.Claims) {
	e := &shardpb.Entry{Kind: shardpb.Kind_KIND_CLAIM, Claims: claims}
	for _, t := range tenants {
		if term := c.claimedIn(t.Name); t.Exists() && term < c.lastTakeover().Term {
			addClaim(e, t, c.afterUnfinished(t.Row, term))
		}
	}
	if claims.From != nil || len(e.Handovers)+len(claims.Kept) > 0 {
		w.outbox.append(c, e)
	}
}

func (c *Change) lastTakeover() *cache.TakeoverRecord { return rules.LastOf(c.State.Takeovers, 1)[0] }

// claimedBy returns the tenants whose watches begin with a takeover's entry or a claim's.
func (c *Change) claimedBy(e *shardpb.Entry) []keyspace.NamedRow {
	if e.Claims == nil {
		return c.AllTenants()
	}
	return c.rowsOf(append(tenantsHandedOver(e), e.Claims.Kept...)...)
}

func tenantsHandedOver(e *shardpb.Entry) (names []string) {
	for _, h := range e.Handovers {
		names = append(names, h.Tenant)
	}
	return names
}

// cloneName copies a name that may be lent, or missing.
func cloneName(name *string) *string {
	if name == nil {
		return nil
	}
	return new(strings.Clone(*name))
}
