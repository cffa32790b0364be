package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// purgeKind drops a deleted tenant's row, and its part of every table (deletions.go). That is one range of keys in
// each, so it takes no longer for a large tenant.
//
// To retract it restores only the tombstone, which the survivor's takeover hands over. The rest is not missed: the
// survivor has the deletion too, and purges the tenant in its turn.
type purgeKind struct{}

// sparedByPurge are the tables of which a purge must not drop a name's whole part, since it may be other tenants' too.
// Every other table that is keyed by tenant is purged.
var sparedByPurge = []schema.Table{
	schema.Condemned, schema.Deletions, schema.UndoneEpochs, schema.Deferred, // They have no documents.
	schema.Ledger, schema.ItemParts, schema.Watches, // The sweep has gone through them, item by item.
	schema.IndexDecisions,                               // Settling removes those that are for no tenant.
	schema.TenantDictionaries, schema.SpareDictionaries, // See dropDictionaries.
}

// appendPurge is for a tombstone that this region owns.
func (o *outboxWriter) appendPurge(c *Change, p *shardpb.Purge) {
	a, t := c.ShardState, *c.current(p.Tenant)
	t.Dictionary = keyspace.TenantDictionary{}
	if !c.BeforeThirdRelease {
		t.Largest = 0
	}
	was := c.DeletionOf(p.Tenant)
	now := &shardpb.Deletion{
		Origin: was.GetOrigin(), Offset: was.GetOffset(), Epoch: t.Epoch,
		EpochBumps: max(a.Outbox.EpochBumps, a.Inbox.EpochBumps), Through: c.logEnds(),
	}
	removal := &shardpb.Removal{Was: was, Now: now, Row: t.AppendTo(nil), KeptDictionaries: p.KeptDictionaries}
	removal.KeepsAllDictionaries = p.KeepsAllDictionaries
	removal.SparesNotes = !c.BeforeThirdRelease
	o.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_PURGE, Tenant: p.Tenant, Epoch: t.Epoch, Removal: removal})
}

func (purgeKind) check(e *shardpb.Entry) error { return deletionKind{}.check(e) }

func (purgeKind) misfit(c *Change, origin pb.Region, e *shardpb.Entry) error {
	return misfitOfRemoval(c.current(e.Tenant), origin, e, true)
}

func (purgeKind) enact(c *Change, l *ledgerWriter, origin pb.Region, offset uint64, e *shardpb.Entry) {
	name := e.Tenant
	*c.Edit(name) = keyspace.Row{}
	c.HandoverBytes -= HandoverBytes(name)
	c.Purged = true
	for t := range schema.OfTenants {
		if !slices.Contains(sparedByPurge, t) {
			c.dropWithNotes(c.purgedPart(t, e))
		}
	}
	if !e.Removal.KeepsAllDictionaries {
		c.dropDictionaries(name, e.Removal.KeptDictionaries)
	}
	l.editWatch(c, name, func(w *shardpb.Watch) {
		w.Periods, w.Marks = nil, 0
		if w.Open == 0 {
			w.Forks = nil
		}
	})
	c.setDeletion(name, e.Removal.Now)
	c.advancePurge(name, StageSweep, origin, offset)
}

// purgedPart returns the keys of a table that a purge drops.
func (c *Change) purgedPart(t schema.Table, purge *shardpb.Entry) (start, end []byte) {
	name, spares := purge.Tenant, purge.Removal.SparesNotes
	switch {
	case spares && t == schema.StrandedQuotaKeys:
		return c.StrandedQuotaKeysOf(name, keyspace.ParseRow(purge.Removal.Row).Identity())
	case spares && t == schema.Watched && c.WatchOf(name).Open > 0:
		return c.Named(t, name), c.StrandedMarks(name)
	default:
		_, end = c.OfTenant(t, name)
		return c.Named(t, name), end
	}
}

func (purgeKind) retract(c *Change, _ *ledgerWriter, e *shardpb.Entry) {
	*c.Edit(e.Tenant) = *keyspace.ParseRow(e.Removal.Row)
	c.HandoverBytes += HandoverBytes(e.Tenant)
	c.setDeletion(e.Tenant, e.Removal.Was)
	c.purgeOf(e.Tenant).Stage = stageDeleted
}

// dropDictionaries drops those under a name, but for some.
func (c *Change) dropDictionaries(name string, kept []uint64) {
	for i, t := range []schema.Table{schema.TenantDictionaries, schema.SpareDictionaries} {
		start, end := c.OfTenant(t, name)
		for _, id := range slices.Sorted(slices.Values(kept)) {
			key := c.DictionaryKeys(name, compression.ID(id))[i]
			c.dropWithNotes(start, key)
			start = slices.Concat(key, []byte{0})
		}
		c.dropWithNotes(start, end)
	}
}

// dropWithNotes deletes a range of keys, and ends the search for any of them that a re-seed went without.
func (c *Change) dropWithNotes(start, end []byte) {
	c.DeleteRange(start, end)
	if c.State.MayHaveStandIns {
		c.DeleteRange(c.NoteOf(start), c.NoteOf(end))
	}
}

func (purgeKind) strand(*Change, *ledgerWriter, *ownership.Stranding, pb.Region, *shardpb.Entry) {}
func (purgeKind) answer(*Change, *ledgerWriter, *filing, *shardpb.Entry)                         {}
func (purgeKind) answerStranded(*Change, *ledgerWriter, *filing, ownership.Position, *shardpb.Entry) {
}
func (purgeKind) recover(*salvage.Audit, ownership.Position, *shardpb.Entry, bool) {}
func (purgeKind) item() itemKind                                                   { return nil }
func (purgeKind) setting() settingKind                                             { return nil }
