package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (c *Change) errMayBeDeleted(name string) *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s may have deleted the present tenant %q, which would take "+
		"the earlier one's writes with it; try again once that region has rejoined", c.Here.Other().Name(), name)
}

// replayCreation creates the tenant again. This region owns it, whatever its home, as it does the
// tenants of a takeover: so its writes can follow at once, even while the other region is away.
func (rs *resolver) replayCreation(c *Change, item *shardpb.Item, r *shardpb.Resolve) {
	tenant := item.Write.Tenant
	done := &shardpb.Resolution{Item: ledger.NameOf(item), State: ledger.Replayed, Actor: r.Actor, Order: r.Order}
	defer (&indexWriter{outbox: rs.outbox}).settleCreated(c, tenant, keyspace.IdentityOf(item.Write))
	if c.current(tenant).Exists() {
		rs.close(c, done) // it was forced, which says that the two tenants are one
		if !c.BeforeThirdRelease {
			c.State.MatchFrom = []byte{} // The later tenant's writes may now be retries.
		}
		return
	}
	// The undone tenant may have been through every takeover and every raise.
	used := max(c.aboveStranded(item.Write.Epoch, item), item.BaseEpoch+c.epochsOfTakeovers(), c.aboveDeleted(tenant))
	epoch := ownership.NextEpoch(used, c.Here)
	h := &shardpb.Handover{
		Tenant: tenant, Home: rules.HomeOf(item), Owner: c.Here, Epoch: epoch, Creation: keyspace.IdentityOf(item.Write).Creation,
	}
	if !c.BeforeThirdRelease {
		h.ReplayedEpoch = rules.OriginalEpoch(item)
	}
	rs.handovers.appendCreation(c, h, c.indexesOfReplay(item.Write), done)
}

// appendCreation creates a tenant, closes the stranded creations that this repeats, and makes the settings that were
// lost with those.
func (w *handoverWriter) appendCreation(
	c *Change, h *shardpb.Handover, indexes *shardpb.IndexChanges, resolutions ...*shardpb.Resolution,
) {
	e := &shardpb.Entry{
		Kind: shardpb.Kind_KIND_CREATION, EpochBumps: c.ShardState.Outbox.EpochBumps, Handovers: []*shardpb.Handover{h},
		Resolutions: resolutions, IndexChanges: indexes,
	}
	w.ledger.supersedeRepeats(c, e)
	offset := w.outbox.append(c, e)
	c.noteCreatedHere(h.Tenant, offset)
	for _, setting := range c.deferredFor(h) {
		w.setAgain(c, setting)
		w.outbox.keepKeys(c, h.Tenant, c.KeysReplacedBy(setting)...)
	}
}

func resolves(resolutions []*shardpb.Resolution, item []byte) bool {
	return slices.ContainsFunc(resolutions, func(r *shardpb.Resolution) bool { return slices.Equal(r.Item, item) })
}
