package shard

import (
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// An epoch bump is the lease's finding that a takeover may have been lost with a region's disks. Clients may
// have seen that takeover's epochs, so each region raises its own tenants past them before it writes again.

// epochsPerBump is more than all the moves and takeovers of a tenant's life add to its epoch, so a raise
// passes whatever was forgotten. It is even, so the owner stays the same.
const epochsPerBump = 1_000_000

// epochsOfOldRecords is what a takeover adds for the moves that its records may have forgotten, when neither the peer shard nor an operator
// has said that they are current. It is far below epochsPerBump, since raisedEpoch would take that much for a bump that was allowed for.
const epochsOfOldRecords = 10_000

// epochsOfMissedTerms is what a takeover adds for a long run of terms that its records lack, as when its region had been down and left
// them out. The other region may have taken over meanwhile from old records, and added epochsOfOldRecords.
//
// It goes by the terms, and not by why they were left out, so that records which have forgotten such a takeover pass it in their turn.
// A region that was vouched for leaves out one run and an absent one two, so the absent one passes that and its old records too.
func epochsOfMissedTerms(terms uint64) uint64 {
	const run, epochsPerRun = 50, epochsOfOldRecords + 1_000
	return terms / run * epochsPerRun
}

// raisedEpoch returns the tenant's epoch once it allows for that count of epoch bumps. The epoch itself says how
// many it allows for already. So a raise may be repeated, by either region, and before or after a move or a
// takeover: every order gives the same epoch. To raise too far would be no safer than to raise too little,
// because the other region could not know how far it must go when it next takes over.
func (r *row) raisedEpoch(epochBumps uint64) uint64 {
	allowedFor := r.firstEpochBumps + (r.epoch-r.firstEpoch)/epochsPerBump
	return r.epoch + (epochBumps-min(epochBumps, allowedFor))*epochsPerBump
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
