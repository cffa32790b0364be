package lease

import "tidewell.dev/homeport/internal/core/region/lease/leasepb"

// A directory's new history is confirmed only by a peer that remembers, or by an operator:
//
//  1. East moves to other machines, and is cut off there. Between two sites it goes on writing.
//  2. Its former machines start on copies of their disks, and so does West.
//  3. To those, both regions have lost power. If they confirmed each other, they would write beside the first East.
//
// A peer remembers if it is confirmed and holds a lease. Continuous uptime is not enough, since a directory that was
// cut off and replaced still has that. One that an operator has just vouched for remembers too (see hasWordFor).
//
// The operator's part is a recovery, or the standing word that no disk is ever restored. Two directories that have never
// been confirmed need an order (initialize.go). predecessor.go has what else a confirmation needs.

// mayBeConfirmed reports whether that rule lets this directory's wait end.
func (k *keeper) mayBeConfirmed() bool {
	onWord := k.recoveryAt != 0 || k.confirmedDown() || k.presumedWhole
	return (k.remoteInForce || k.metAsNew || onWord) && !k.unfounded()
}

// noteMemory runs on each answer of the founding that this directory deals with.
func (k *keeper) noteMemory(a *leasepb.RegionAnswer) {
	k.remoteInForce = k.remoteInForce || a.GetFounding().GetLeased() || a.GetFreshWord()
	k.metAsNew = k.metAsNew || k.isNew() && !a.GetEstablished()
	if k.remoteInForce || k.metAsNew {
		k.namedClaim = max(k.namedClaim, claimOfService)
	}
}
