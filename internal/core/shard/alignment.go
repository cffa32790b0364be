package shard

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
)

// An upgrade that stopped the cluster had each replica apply the old log again, from a checkpoint of its own. Those
// that applied more of it have set fields of the state which the old release did not have. So sound replicas may differ
// in their states, and nothing on their disks says in which fields.
//
// Once the shard is at release.Rolling, the replicas therefore take their leader's state, once. From that command on
// they compare all of it (checksum.go).
//
// The leader's state is right only for the very next entry. So the state counts entries until it is aligned, and a copy
// with another count is ignored.

// stateToAlignWith returns what the next command is to carry, which is nearly always nothing.
func (s *Shard) stateToAlignWith() []byte {
	if s.state.EntriesUnaligned == 0 || len(s.pending) > 0 {
		return nil
	}
	return codec.Encode(s.state)
}

// countUnaligned follows each entry.
func (c *change) countUnaligned() {
	if !c.state.Aligned && c.Allows(release.Rolling) {
		c.state.EntriesUnaligned++
		c.restated = true
	}
}

// align takes the state that a command carries, before anything else of that command. A replica that differs in its
// outline has really diverged. It keeps its own state, and a comparison finds it.
func (c *change) align(encoded []byte) {
	if len(encoded) == 0 || c.holes != nil {
		return
	}
	leaders := &shardpb.State{}
	c.Check(leaders.UnmarshalVT(encoded))
	if c.Err != nil || leaders.EntriesUnaligned != c.state.EntriesUnaligned ||
		checksumOfOutline(leaders) != checksumOfOutline(c.state) {
		return
	}
	c.state.Reset()
	c.Check(c.state.UnmarshalVT(encoded))
	c.shardState = c.state.ShardState
	c.state.Aligned, c.state.EntriesUnaligned = true, 0
	c.restated = true
}
