package lease

import "slices"

// Any node passes the lease and the failover term to any other, so having them does not show that a shard is still its region's:
//
//  1. The machines of one of East's shards are cut off. The directory loses its disks, and has the shard re-seeded on others.
//  2. West dies, and East takes over. Or the former machines still remember a vouch from before step 1.
//  3. They reach some node of East, and get a lease. Nothing seems to call for their peer shard's word, so they write.
//
// The restart in step 1 ended with an epoch bump, whose count comes with the lease. A shard that is below that count
// may raise its epochs, or use a vouch or a takeover, only on a node where the directory, since that restart, has said that it keeps the shard.

// Places reports whether the directory has said so of this node. Call it on the loop.
func (s *Service) Places(shard uint32) bool {
	if s.leading != nil {
		return slices.Contains(s.leading.placedOn(s.m.Self().Name, s.m.Self().Address), shard)
	}
	return s.view.share.placedFor >= s.view.share.restartEpochBumps && slices.Contains(s.view.share.placed, shard)
}

// placedOn returns the shards that the directory keeps on a node. A directory that is itself from before the last restart may
// have been replaced, and names none unless the other region deals with it.
func (l *leadership) placedOn(name, address string) []uint32 {
	share := &l.s.view.share
	if share.restartEpochBumps == 0 || l.keeper.leaseRecord.GetRestartEpochBumps() < share.restartEpochBumps && !share.bulletin.GetRemoteUp() {
		return nil
	}
	return l.s.directory.ShardsOn(name, address)
}
