package lease

import (
	"cmp"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// A directory's new history is confirmed only by a peer that remembers, or by an operator:
//
//  1. East moves to other machines, and is cut off there. Between two sites it goes on writing.
//  2. Its former machines start on copies of their disks, and so does West.
//  3. To those, both regions have lost power. If they confirmed each other, they would write beside the first East.
//
// A peer remembers if it is confirmed and holds a lease. Continuous uptime is not enough, since a directory that was
// cut off and replaced still has that. One that an operator has just vouched for remembers too (see hasWordFor).
//
// The operator's part is a recovery, which the standing word can give too (calendars.go). Two directories that have
// never been confirmed need an order (initialize.go). predecessor.go has what else a confirmation needs.

// mayBeConfirmed reports whether that rule lets this directory's wait end.
func (k *keeper) mayBeConfirmed() bool {
	onWord := k.recoveryAt != 0 || k.confirmedDown()
	return (k.remoteInForce || k.metAsNew || onWord) && !k.unfounded()
}

// noteMemory runs on each answer of the founding that this directory deals with.
func (k *keeper) noteMemory(a *leasepb.RegionAnswer) {
	k.remoteInForce = k.remoteInForce || a.GetFounding().GetLeased() || a.GetFreshWord()
	k.metAsNew = k.metAsNew || k.isNew() && (!a.GetEstablished() || k.awaitsFirstConfirmation())
	if k.remoteInForce || k.metAsNew {
		k.namedClaim = max(k.namedClaim, claimOfService)
	}
}

// hasWordFor notes an ask, and reports whether an operator has spoken for this region since that incarnation first asked. A word that came a moment
// sooner counts too, since it may be what gave this directory its leader, and no region is replaced and then forgotten in that time.
func (k *keeper) hasWordFor(now machine.Instant, incarnation uint64) bool {
	if k.firstAsked == nil {
		k.firstAsked = map[uint64]machine.Instant{}
	}
	k.firstAsked[incarnation] = cmp.Or(k.firstAsked[incarnation], now)
	return !k.waiting() && k.wordGiven != 0 && k.firstAsked[incarnation].Sub(k.wordGiven) < contactTimeout
}

// The order to found a cluster and the standing word say nothing of machines that a region has left:
//
//  1. East moves its directory, and West records that. So East keeps its lease in a cut.
//  2. East's former machines and West start on empty disks, and are told to found a cluster.
//  3. They write, and so does the first East.
//
// Only the witness can tell them otherwise. So unless the peer remembers, the witness must have answered, and have last
// heard each region's confirmed directory on the machines that now ask. It is not enough that the first East has fallen
// silent, since a survivor grants its own lease, and any other may reach the witness again.
//
// Where no witness can tell, the status says what may have happened: see Standing.AfterBlackout and Standing.HasMoved.

// awaitsWitness reports whether that rule keeps this directory from relying on one at those seats, which has no lease.
func (k *keeper) awaitsWitness(remoteSeats []string) bool {
	if !k.waiting() || k.twoSites() || k.confirmedDown() || k.declaredAt != 0 {
		return false
	}
	w := k.witness
	return w == nil || HasQuorumBeyond(w.GetWriterSeats(), k.seats) || HasQuorumBeyond(w.GetOtherWriterSeats(), remoteSeats)
}

// witnessMayServeAnother reports whether it keeps this directory from being confirmed. A witness that has just started
// knows nothing of the leases that its last boot gave, so those are waited out.
func (k *keeper) witnessMayServeAnother(now machine.Instant) bool {
	if k.remoteInForce || k.twoSites() || k.confirmedDown() {
		return false
	}
	leasesOver := k.firstOfItsName() || now.Sub(k.witnessSince) >= Longest.WaitOut()
	return !leasesOver || k.awaitsWitness(k.leaseRecord.GetRemoteFounding().GetSeats())
}

// heldByWitness reports whether the directories are in contact, and have for some time waited on the witness alone.
func (k *keeper) heldByWitness(now machine.Instant) bool {
	lately := func(at machine.Instant) bool { return at != 0 && now.Sub(at) < contactTimeout }
	newcomer := k.answererWaits && k.answerer != nil && lately(k.answererAsked) && k.awaitsWitness(k.answerer.GetSeats())
	named := !k.remoteInForce && lately(k.remoteHeard) && k.awaitsWitness(k.leaseRecord.GetRemoteFounding().GetSeats())
	return (newcomer || named) && now.Sub(k.awake) >= contactTimeout
}
