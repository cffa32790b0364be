package lease

import (
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// A region whose clocks all stop during a pause wakes with its lease, though it may have been taken over. Only a round trip to
// another site for each write could prevent that. But it can be seen afterwards: the survivor says for how long its takeover has
// been in effect, and by the deposed region's own clock it held a lease since then. A false word leaves the same trace.
//
// That trace is only in memory, and no disk could keep it: a region that wrote and was then paused leaves the same disks as one that
// was paused and then wrote. But every such write reaches the ledger. So while that has open items, the status of a region that
// has been deposed says that it may have happened, whether or not a trace was found.

// overlapShown is how long the status tells of that.
const overlapShown = time.Hour

// inEffectFor returns how long ago the other region's leases were surely over, if this region has taken over from it.
func (k *keeper) inEffectFor(now machine.Instant) time.Duration {
	if !k.current() || !k.isSurvivor() {
		return 0
	}
	if at := k.share.inEffectAt; at != 0 && at < k.outstanding {
		return now.Sub(at) // an earlier leader had waited them out
	}
	return max(now.Sub(k.outstanding), 0)
}

// noteOverlap runs on each answer of the other region's that counts.
func (k *keeper) noteOverlap(now machine.Instant, a *leasepb.RegionAnswer) {
	inEffect := time.Duration(a.GetInEffectFor())
	if inEffect > 0 && k.share.failoverTerm.Deposed() == k.region && k.share.heldAt != 0 && now.Sub(k.share.heldAt) < discount(inEffect) {
		k.share.overlapUntil = now.Add(overlapShown)
	}
}
