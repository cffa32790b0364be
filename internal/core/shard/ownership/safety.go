package ownership

import pb "tidewell.dev/homeport/proto/homeportv1"

// An entry is safe once no automatic failover can strand it. That is so in two cases:
//
//   - Both regions have it. No takeover's fork offset can then lie before it.
//   - Its region is the survivor of a takeover, and had it while the fork was open. The deposed region cannot take over
//     until it is reinstated, and that waits until it has those entries (mirror/outage.go).
//
// The change feed shows only safe entries, and the durability `safe` waits for the same rule.

// SafeThrough returns the offset up to which a log's entries are safe. It takes how far the other region is known to
// have the outbox, and which region is deposed, if either.
func (a *ShardState) SafeThrough(origin pb.Region, delivered uint64, deposed pb.Region) uint64 {
	if origin != a.Region || a.Alone(deposed) {
		return a.Log(origin).End
	}
	if deposed == a.Region.Other() && Term(a.Term).Survivor() == a.Region {
		delivered = max(delivered, a.ForkClosedAt)
	}
	return min(delivered, a.Outbox.End)
}

// Alone reports whether an entry is safe as soon as it is in the outbox, given which region is deposed.
func (a *ShardState) Alone(deposed pb.Region) bool {
	return deposed == a.Region.Other() && a.ForkOpen()
}
