package lease

import "slices"

// A shard that has lost its disks in both regions looks exactly like one of a new cluster. Only the directory can tell them apart, so
// the lease record notes each shard that has ever served. It does so by shard, since in a slow first start some serve long before others.
// It says nothing of the other region's shards, since one of those may serve while its peer shard here is still new.

// shardSet has a bit for each shard. It is never changed in place.
type shardSet []byte

func (s shardSet) has(shard uint32) bool {
	return int(shard/8) < len(s) && s[shard/8]&(1<<(shard%8)) != 0
}

func (s shardSet) with(shard uint32) shardSet {
	one := make(shardSet, shard/8+1)
	one[shard/8] = 1 << (shard % 8)
	return s.union(one)
}

func (s shardSet) union(other shardSet) shardSet {
	if len(s) < len(other) {
		s, other = other, s
	}
	both := slices.Clone(s)
	for i, bits := range other {
		both[i] |= bits
	}
	return both
}

// ShardServes has the directory note that a shard is no longer new. Call it on the loop.
func (s *Service) ShardServes(shard uint32) {
	if share := &s.view.share; !share.servedShards.has(shard) {
		share.servedShards = share.servedShards.with(shard)
	}
}

// HasServed reports whether the directory has noted that, or may have lost the note with its disks. It is not known until the node has
// heard the directory's leader. Call it on the loop.
func (s *Service) HasServed(shard uint32) (served, known bool) {
	bulletin, near := s.view.share.bulletin, s.directory.Near()
	if bulletin == nil || near == nil {
		return false, false
	}
	return near.Refounded || shardSet(bulletin.GetServedShards()).has(shard), true
}

// servedShards returns those in the lease record, and those that are yet to be put there.
func (k *keeper) servedShards() shardSet {
	return k.share.servedShards.union(k.leaseRecord.GetServedShards())
}
