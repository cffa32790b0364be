package lease

import (
	"cmp"

	"tidewell.dev/homeport/internal/machine"
)

// Two directories that both wait confirm each other, and both may be from before a move:
//
//  1. East moves its directory, and West records that. So East keeps its lease in a cut.
//  2. East's former machines start on copies of their disks from before the move, and so does West. Or both start on empty disks.
//  3. To those machines, both regions have lost power, or the cluster is new. They write, and so does the first East.
//
// Only the witness can tell them otherwise. So a directory that waits deals with another that waits only once the witness has answered,
// and last heard each region's confirmed directory on the machines that now ask. It is not enough that the first East has fallen silent,
// since a survivor grants its own lease, and any other may reach the witness again.
//
// A directory that does not wait, but has no lease, proves no more than one that does wait:
//
//  1. East is cut off from everyone, and is founded again on other machines. West takes the first East over, and deals with the second.
//  2. West comes back on disks from before that, and reaches only the first East.
//  3. To those two, West has lost power while the witness was down. West grants a lease, and the witness serves the second East.
//
// So only a region with a lease, or one that an operator has vouched for, confirms the other without the witness. The word must not be older
// than the directory that it confirms: the first East may have been truly vouched for before step 1, and has heard nobody since.
//
// Between two sites nothing can tell them, nor can a witness that has restarted and does not hear the first East. The status
// then says on both sides what may have happened: see Standing.AfterBlackout and Standing.HasMoved.

// awaitsWitness reports whether that rule keeps this directory from relying on one at those seats, which has no lease.
func (k *keeper) awaitsWitness(remoteSeats []string) bool {
	if !k.waiting() || k.twoSites() || k.confirmedDown() || k.declaredAt != 0 {
		return false
	}
	w := k.witness
	return w == nil || HasQuorumBeyond(w.GetWriterSeats(), k.seats) || HasQuorumBeyond(w.GetOtherWriterSeats(), remoteSeats)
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

// blackoutHolds reports whether it keeps this directory from being confirmed. A witness that has just started knows nothing of the
// leases that its last boot gave, so those are waited out.
func (k *keeper) blackoutHolds(now machine.Instant) bool {
	if k.remoteInForce || k.twoSites() || k.confirmedDown() {
		return false
	}
	leasesOver := k.firstOfItsName() || now.Sub(k.witnessSince) >= Longest.WaitOut()
	return !leasesOver || k.awaitsWitness(k.leaseRecord.GetRemoteFounding().GetSeats())
}

// heldByWitness reports whether the directories are in contact, and have for some time waited on the witness alone.
func (k *keeper) heldByWitness(now machine.Instant) bool {
	newcomer := k.answererWaits && k.answerer != nil && now.Sub(k.answererAsked) < contactTimeout && k.awaitsWitness(k.answerer.GetSeats())
	named := !k.remoteInForce && k.remoteHeard != 0 && now.Sub(k.remoteHeard) < contactTimeout && k.awaitsWitness(k.leaseRecord.GetRemoteFounding().GetSeats())
	return (newcomer || named) && now.Sub(k.awake) >= contactTimeout
}
