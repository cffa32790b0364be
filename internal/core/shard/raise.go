package shard

import (
	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// An epoch bump is the lease's finding that a takeover may have been lost with a region's disks. Clients may
// have seen that takeover's epochs, so each region raises its own tenants past them before it writes again.
//
// An epoch is the sum of three parts: its tenant's base, what its generation is worth, and what moves and takeovers
// have added (margins.go). A raise passes whatever was forgotten only while the last stays below generation.Step.
// So a shard that would come near that waits for a new generation instead.

// mostRise is what moves and takeovers may add to an epoch before its shard needs a new generation, whose raise takes
// that much off again. It is even, and divides generation.Step.
const mostRise = generation.Step / 2

// aboveBase returns the tenant's epoch without its base.
func (r *row) aboveBase() uint64 {
	return generation.Epochs(r.firstEpochBumps) + r.epoch - r.firstEpoch - r.importedEpochs
}

// raisedEpoch returns the tenant's epoch once it allows for that count of epoch bumps. The epoch itself says how
// many it allows for already. So a raise may be repeated, by either region, and before or after a move or a
// takeover: every order gives the same epoch. To raise too far would be no safer than to raise too little,
// because the other region could not know how far it must go when it next takes over.
func (r *row) raisedEpoch(epochBumps uint64) uint64 {
	has, needs := r.aboveBase(), generation.Epochs(epochBumps)
	switch {
	case has >= needs:
		return r.epoch
	case generation.Wide(epochBumps):
		return r.epoch - has + needs + has%generation.Epochs(1)
	default:
		return r.epoch - has + needs + has%mostRise
	}
}

// awaitGeneration has the shard take no writes and make no moves until it has raised its epochs for that count.
func (c *change) awaitGeneration(epochBumps uint64) {
	c.shardState.AwaitedEpochBumps = max(c.shardState.AwaitedEpochBumps, epochBumps)
	c.restated = true
}

// checkRise follows each handover, in both regions.
func (c *change) checkRise(t *row) {
	if has := t.aboveBase(); has%generation.Step >= mostRise && !generation.Wide(c.shardState.Outbox.EpochBumps) {
		c.awaitGeneration(has/generation.Step + 1)
	}
}

// baseEpoch is where a creation began, less the epoch bumps that its creator had counted. An import may begin anywhere.
func baseEpoch(first, epochBumps uint64) uint64 {
	return first - min(first, generation.Epochs(epochBumps))
}

// aboveStranded returns what a tenant must begin above, if a stranded one of its name had that epoch. Takeovers and
// epoch bumps count on top of it, or a creation that was forgotten would be made again under the same epoch. But the
// generation of the stranded creation, which may be nil, counts only once: twice that of a date may pass 2^53.
func (c *change) aboveStranded(epoch uint64, creation *shardpb.Item) uint64 {
	var counted uint64
	switch {
	case creation == nil || generation.Wide(c.shardState.Outbox.EpochBumps):
	case creation.BaseEpoch != 0: // It was rescued.
		counted = beganAt(creation) - creation.BaseEpoch
	default:
		counted = generation.Epochs(creation.Write.EpochBumps)
	}
	return max(epoch, epoch-min(epoch, counted)+c.epochsOfTakeovers())
}

// lastStrandedCreation returns nil if there is none, or if aboveStranded has no use for it.
func (c *change) lastStrandedCreation(tenant string) (last *shardpb.Item) {
	if !generation.Wide(c.shardState.Outbox.EpochBumps) {
		c.creationsOf(tenant, func(creation *shardpb.Item) { last = creation })
	}
	return last
}

// shortOf returns what the tenant must gain to pass a stranded creation with that base. It is added to the epoch
// whenever that creation is met, so that it swallows no epoch bump and no takeover's margin. The handover marks it as
// imported: say the creation came from a cluster with five epoch bumps. Its namesake would then seem to allow for five,
// and the next five would leave it as it is.
func (r *row) shortOf(base uint64) uint64 {
	return base - min(base, baseEpoch(r.firstEpoch, r.firstEpochBumps)+r.importedEpochs)
}

// raiseForEpochBumps begins to raise every tenant that this region owns. See handover_steps.go.
func (w *handoverWriter) raiseForEpochBumps(c *change, epochBumps uint64) {
	if epochBumps <= c.shardState.Outbox.EpochBumps || !c.shardState.Writable() {
		return
	}
	e := &shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, EpochBumps: epochBumps}
	c.state.RaiseFrom = new(uncreated)
	if !claiming(c.shardState) {
		e.Handovers = w.raises(c, c.nextToRaise(c.smallStep()), epochBumps)
	}
	w.outbox.append(c, e)
}

// nextToRaise returns the tenants of the next step, which must raise them.
func (c *change) nextToRaise(limit int) (tenants []namedRow) {
	tenants, c.state.RaiseFrom = c.tenantsFrom(*c.state.RaiseFrom, limit)
	c.restated = true
	return tenants
}

// raiseArrivals raises the tenants that an entry of the other region's log has just handed to this one,
// if that region had not raised them yet.
func (w *handoverWriter) raiseArrivals(c *change, e *shardpb.Entry) {
	w.raise(c, c.rowsOf(tenantsHandedOver(e)...))
}

// raise appends an entry for those of the tenants that this region owns, and has yet to raise for its last epoch bump.
func (w *handoverWriter) raise(c *change, tenants []namedRow) {
	if raises := w.raises(c, tenants, c.shardState.Outbox.EpochBumps); len(raises) > 0 && c.shardState.Writable() {
		w.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, Handovers: raises})
	}
}

func (w *handoverWriter) raises(c *change, tenants []namedRow, epochBumps uint64) (raises []*shardpb.Handover) {
	for _, t := range tenants {
		if name := t.name; t.owner == c.here && name != uncreated && t.raisedEpoch(epochBumps) > t.epoch {
			raises = append(raises, t.handOver(name, t.home, c.here, t.raisedEpoch(epochBumps)))
		}
	}
	return raises
}
