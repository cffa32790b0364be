package shard

import (
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A doubt is the lease's finding that a takeover may have been lost with a region's disks. Clients may
// have seen that takeover's epochs, so each region raises its own tenants past them before it writes again.

// epochsPerDoubt is more than all the moves and takeovers of a tenant's life add to its epoch, so a raise
// passes whatever was forgotten. It is even, so the owner stays the same.
const epochsPerDoubt = 1_000_000

// raisedEpoch returns the tenant's epoch once it allows for that count of doubts. The epoch itself says how
// many it allows for already. So a raise may be repeated, by either region, and before or after a move or a
// takeover: every order gives the same epoch. To raise too far would be no safer than to raise too little,
// because the other region could not know how far it must go when it next takes over.
func (r *row) raisedEpoch(doubts uint64) uint64 {
	allowedFor := r.firstDoubts + (r.epoch-r.firstEpoch)/epochsPerDoubt
	return r.epoch + (doubts-min(doubts, allowedFor))*epochsPerDoubt
}

// raiseForDoubts raises every tenant that this region owns.
func (w *handoverWriter) raiseForDoubts(c *change, doubts uint64) {
	if doubts > c.account.Outbox.Doubts && c.account.Writable() {
		w.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, Handovers: w.raises(c, c.allTenants(), doubts), Doubts: doubts})
	}
}

// raiseArrivals raises the tenants that an entry of the other region's log has just handed to this one,
// if that region had not raised them yet.
func (w *handoverWriter) raiseArrivals(c *change, e *shardpb.Entry) {
	var names []string
	for _, h := range e.Handovers {
		names = append(names, h.Tenant)
	}
	if raises := w.raises(c, c.rowsOf(names...), c.account.Outbox.Doubts); len(raises) > 0 && c.account.Writable() {
		w.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_RAISE, Handovers: raises})
	}
}

func (w *handoverWriter) raises(c *change, tenants []namedRow, doubts uint64) (raises []*shardpb.Handover) {
	for _, t := range tenants {
		if name := t.name; t.owner == c.here && name != unborn && t.raisedEpoch(doubts) > t.epoch {
			raises = append(raises, t.handOver(name, t.home, c.here, t.raisedEpoch(doubts)))
		}
	}
	return raises
}
