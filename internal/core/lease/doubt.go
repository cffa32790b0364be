package lease

// A takeover can be forgotten:
//
//  1. East dies. West takes over on an operator's word, and writes East's tenants under epoch 2.
//  2. West comes back from disks that are older than that, and East comes back too.
//  3. Nothing anywhere records the takeover, and East writes under epoch 1 again.
//
// No machine can tell this from a power loss in both regions. So whenever a region restarts on disks that
// it cannot prove current, while the other has no lease, the reign gains a doubt, and each shard raises its
// tenants' epochs before it writes again. No lease is granted to a region whose reign is behind, so neither
// region can miss a doubt.
//
// A doubt that only one region has recorded is as dangerous as the takeover itself:
//
//  1. West restarts and counts a doubt, but East dies before it hears of that.
//  2. West takes over, and writes under raised epochs.
//  3. East comes back and takes over in turn, below those. Or West loses its disks, and counts the same doubt again.
//
// So the restarted region first proposes the next count, and goes on waiting until the other region's charter
// has reserved it too. A takeover includes every reserved doubt, since the other region may be using it.

// doubting is what a keeper has learned about doubts during its leadership.
type doubting struct {
	// farUnsure says that the other region has answered that it cannot rule out a takeover by this one.
	farUnsure bool
	// farConfirmed says that the other region was not waiting when it last asked. A vouch stands until
	// then, so that the other region is told of it before it decides whether to propose a doubt.
	farConfirmed bool
	// farReserved is the highest count that the other region's charter has reserved.
	farReserved uint64
	// proposedDoubts is the count that this keeper has reserved for its region's restart, or 0.
	proposedDoubts uint64
}

// needsDoubt reports whether a waiting region may have forgotten a takeover.
func (k *keeper) needsDoubt() bool {
	return k.farUnsure && k.lossyRestarts != k.charter.GetLossyRestarts()
}

// highestDoubts returns the highest count under which either region may write.
func (k *keeper) highestDoubts() uint64 {
	return max(k.charter.GetReservedDoubts(), k.charter.GetReign().GetDoubts(), k.share.reign.GetDoubts())
}
