package shard

import (
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// An epoch bump is the lease's finding that a takeover may have been lost with a region's disks. Clients may
// have seen that takeover's epochs, so each region raises its own tenants past them before it writes again.

// A region that cannot see what another did must still choose a higher epoch. So each kind of event adds more than all the
// events of the kinds below it can:
//
//	a move, or a takeover that has missed nothing    1 or 2
//	a takeover from records that may be old          epochsOfOldRecords
//	each earlier term, if the records may lack any   epochsPerTerm
//	an epoch bump                                    epochsPerBump
const (
	// epochsOfOldRecords is for the moves that a shard's records may have forgotten, when neither the peer shard nor an operator
	// has said that they are current.
	epochsOfOldRecords = 10_000
	// epochsPerTerm is more than a takeover adds for its own term, even from old records. It does not matter whether the term was left out or
	// forgotten, or who had it: a takeover passes every takeover of a lower term.
	epochsPerTerm = epochsOfOldRecords + 1_000
	// epochsPerBump is more than all the terms that there can be are worth (see lastDatedTerm in package lease), so a raise
	// passes whatever was forgotten, and raisedEpoch takes nothing else for one. It is even, so the owner stays the same.
	epochsPerBump = 10_000_000_000_000
)

// raisedEpoch returns the tenant's epoch once it allows for that count of epoch bumps. The epoch itself says how
// many it allows for already. So a raise may be repeated, by either region, and before or after a move or a
// takeover: every order gives the same epoch. To raise too far would be no safer than to raise too little,
// because the other region could not know how far it must go when it next takes over.
func (r *row) raisedEpoch(epochBumps uint64) uint64 {
	allowedFor := r.firstEpochBumps + (r.epoch-r.firstEpoch-r.importedEpochs)/epochsPerBump
	return r.epoch + (epochBumps-min(epochBumps, allowedFor))*epochsPerBump
}

// baseEpoch is where a creation began, less the epoch bumps that its creator had counted. An import may begin anywhere.
func baseEpoch(first, epochBumps uint64) uint64 { return first - min(first, epochBumps*epochsPerBump) }

// shortOf returns what the tenant must gain to pass a stranded creation with that base. It is added to the epoch whenever that creation is met, so
// that it swallows no epoch bump and no takeover's margin. The handover marks it as imported: say the creation came from a cluster with five
// epoch bumps. Its namesake would then seem to allow for five, and the next five would leave it as it is.
func (r *row) shortOf(base uint64) uint64 {
	return base - min(base, baseEpoch(r.firstEpoch, r.firstEpochBumps)+r.importedEpochs)
}

// marginToLevel returns what a takeover in that term must add for the terms before it, if it adds anything. It is not enough to count those that the records lack:
//
//  1. The takeovers of terms 2 and 3 miss nothing, and add 1 each.
//  2. West takes over in term 4 from records of term 1. It cannot know that, and adds epochsPerTerm for each.
//  3. East was only cut off, and takes over in term 5. Its records lack one term, and West added more than that is worth.
//
// So it makes up what the earlier takeovers did not add. All margins together then depend on the term alone.
func (c *change) marginToLevel(term ownership.Term) uint64 {
	level := termsBetween(ownership.FirstTerm, term) * epochsPerTerm
	for _, t := range c.state.Takeovers {
		level -= min(level, t.ForgottenEpochs)
	}
	return level
}

// raiseForEpochBumps raises every tenant that this region owns.
func (w *handoverWriter) raiseForEpochBumps(c *change, epochBumps uint64) {
	if epochBumps > c.shardState.Outbox.EpochBumps && c.shardState.Writable() {
		w.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, Handovers: w.raises(c, c.allTenants(), epochBumps), EpochBumps: epochBumps})
	}
}

// raiseArrivals raises the tenants that an entry of the other region's log has just handed to this one,
// if that region had not raised them yet.
func (w *handoverWriter) raiseArrivals(c *change, e *shardpb.Entry) {
	var names []string
	for _, h := range e.Handovers {
		names = append(names, h.Tenant)
	}
	if raises := w.raises(c, c.rowsOf(names...), c.shardState.Outbox.EpochBumps); len(raises) > 0 && c.shardState.Writable() {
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
