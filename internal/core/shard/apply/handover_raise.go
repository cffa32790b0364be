package apply

import (
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// An epoch bump is the lease's finding that a takeover may have been lost with a region's disks. Clients may
// have seen that takeover's epochs, so each region raises its own tenants past them before it writes again.
//
// An epoch is the sum of three parts: its tenant's base, what its generation is worth, and what moves and takeovers
// have added (takeover_margins.go). A raise passes whatever was forgotten only while the last stays below generation.Step.
// So a shard that would come near that waits for a new generation instead.

// awaitGeneration has the shard take no writes and make no moves until it has raised its epochs for that count.
func (c *Change) awaitGeneration(epochBumps uint64) {
	c.ShardState.AwaitedEpochBumps = max(c.ShardState.AwaitedEpochBumps, epochBumps)
	c.Restated = true
}

// checkRise follows each handover, in both regions.
func (c *Change) checkRise(t *keyspace.Row) {
	if has := t.AboveBase(); has%generation.Step >= keyspace.MostRise && !generation.Wide(c.ShardState.Outbox.EpochBumps) {
		c.awaitGeneration(has/generation.Step + 1)
	}
}

// aboveStranded returns what a tenant must begin above, if a stranded one of its name had that epoch. Takeovers and
// epoch bumps count on top of it, or a creation that was forgotten would be made again under the same epoch. But the
// generation of the stranded creation, which may be nil, counts only once: twice that of a date may pass 2^53.
func (c *Change) aboveStranded(epoch uint64, creation *shardpb.Item) uint64 {
	var counted uint64
	switch {
	case creation == nil || generation.Wide(c.ShardState.Outbox.EpochBumps):
	case creation.BaseEpoch != 0: // It was rescued.
		counted = rules.BeganAt(creation) - creation.BaseEpoch
	default:
		counted = generation.Epochs(creation.Write.EpochBumps)
	}
	return max(epoch, epoch-min(epoch, counted)+c.epochsOfTakeovers())
}

// lastStrandedCreation returns nil if there is none, or if aboveStranded has no use for it.
func (c *Change) lastStrandedCreation(tenant string) (last *shardpb.Item) {
	if !generation.Wide(c.ShardState.Outbox.EpochBumps) {
		c.CreationsOf(tenant, func(creation *shardpb.Item) { last = creation })
	}
	return last
}

// raiseForEpochBumps begins to raise every tenant that this region owns. See handover_steps.go.
func (w *handoverWriter) raiseForEpochBumps(c *Change, epochBumps uint64) {
	if epochBumps <= c.ShardState.Outbox.EpochBumps || !c.ShardState.Writable() {
		return
	}
	e := &shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, EpochBumps: epochBumps}
	c.State.RaiseFrom = new(keyspace.Uncreated)
	if !Claiming(c.ShardState) {
		e.Handovers = w.raises(c, c.nextToRaise(c.smallStep()), epochBumps)
	}
	w.outbox.append(c, e)
}

// nextToRaise returns the tenants of the next step, which must raise them.
func (c *Change) nextToRaise(limit int) (tenants []keyspace.NamedRow) {
	tenants, c.State.RaiseFrom = c.tenantsFrom(*c.State.RaiseFrom, limit)
	c.Restated = true
	return tenants
}

// raiseArrivals raises the tenants that an entry of the other region's log has just handed to this one,
// if that region had not raised them yet.
func (w *handoverWriter) raiseArrivals(c *Change, e *shardpb.Entry) {
	w.raise(c, c.rowsOf(tenantsHandedOver(e)...))
}

// raise appends an entry for those of the tenants that this region owns, and has yet to raise for its last epoch bump.
func (w *handoverWriter) raise(c *Change, tenants []keyspace.NamedRow) {
	if raises := w.raises(c, tenants, c.ShardState.Outbox.EpochBumps); len(raises) > 0 && c.ShardState.Writable() {
		w.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, Handovers: raises})
	}
}

func (w *handoverWriter) raises(c *Change, tenants []keyspace.NamedRow, epochBumps uint64) (raises []*shardpb.Handover) {
	for _, t := range tenants {
		if name := t.Name; t.Owner == c.Here && name != keyspace.Uncreated && t.RaisedEpoch(epochBumps) > t.Epoch {
			raises = append(raises, t.HandOver(name, t.Home, c.Here, t.RaisedEpoch(epochBumps)))
		}
	}
	return raises
}
