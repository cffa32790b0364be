package lease

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// A restart on proved disks begins no history, though the region may have run elsewhere meanwhile:
//
//  1. In a cut, East's processes are stopped. They are started on copies of their disks, are vouched for, and write.
//  2. Those stop in turn, and the processes start on their former machines, which still prove their disks.
//  3. The link heals. West has never heard of step 1, and grants a lease.
//
// But the witness granted the lease of step 1, and retired the earlier history as it did (witness/histories.go). So a
// directory that has been down takes and grants nothing until the witness has answered. One that is retired goes on only
// as a new history, which voids what it has granted, and must be confirmed like any other.

// witnessPatience is how long the witness is awaited once the other region answers. It may be dead.
const witnessPatience = time.Second

// retirement is what a keeper knows of whether its own history is over.
type retirement struct {
	// retired says that the witness or the other region has answered that a later history took this one's place.
	retired bool
	// remoteSince is when the other region began to answer without a break.
	remoteSince machine.Instant
	// witnessAnswered is when the latest ask was made that the witness answered in any way.
	witnessAnswered machine.Instant
}

// retiredAfter reports whether this history is retired, and was still given a lease after an instant. A word from
// then says nothing of its successor's machines.
func (k *keeper) retiredAfter(at machine.Instant) bool { return k.retired && k.lastLeased() > at }

// hasRetired reports whether this region has replaced that history of the other's. One that waits speaks for nobody.
func (k *keeper) hasRetired(history uint64) bool {
	return !k.waiting() && slices.Contains(k.leaseRecord.GetReplacedFoundings(), history)
}

// awaitsVerdict reports whether the directory has been down, and the witness may yet say that it was retired meanwhile.
func (k *keeper) awaitsVerdict(now machine.Instant) bool {
	if k.share.present(now) || k.witnessAddress() == "" || k.witnessAnswered != 0 {
		return false
	}
	return k.remoteSince == 0 || k.remoteHeard.Sub(k.remoteSince) < witnessPatience
}

// mayGrantShards reports whether the directory may give its shards their grants.
func (k *keeper) mayGrantShards(now machine.Instant) bool {
	return !k.retired && !k.awaitsVerdict(now) && k.restartJudged()
}

// mustBeginHistory reports whether a directory that is retired is to go on. One that has run throughout stays as it
// is until the other region or an operator wants it, since its successor is probably running too.
func (k *keeper) mustBeginHistory(now machine.Instant) bool {
	wanted := k.remoteHeard != 0 && now.Sub(k.remoteHeard) < listen || k.declaredAt != 0
	return k.retired && (wanted || k.share.continuousUptime == 0)
}

func (l *leadership) beginHistory() {
	l.swapping = true
	l.s.m.Log().Warn("a later directory has run in this one's place, so this one begins a new history")
	l.s.directory.BeginHistory(func(error) { l.swapping = false })
}

// renewed returns the keeper of the history that this one has begun. Only what an operator has just said carries over.
func (k *keeper) renewed(v *view, now machine.Instant) *keeper {
	next := newKeeper(k.config, v, now)
	next.declaredAt = k.declaredAt
	next.vouchUnixMs = k.vouchUnixMs
	next.wishes = wishes{order: k.order, vouch: k.vouch, disksVouched: k.disksVouched}
	return next
}
