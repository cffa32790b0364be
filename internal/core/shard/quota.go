package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// sizeOf takes a compressed document, which is empty if there is no record.
func sizeOf(keyBytes int, compressed []byte) keyspace.Size {
	if len(compressed) == 0 {
		return keyspace.Size{}
	}
	return keyspace.Size{Records: 1, Bytes: int64(keyBytes + compression.Size(compressed))}
}

// growth returns how a commit changes its tenant's size, given the stored record that each operation's key had before
// it.
func growth(ops []*pb.Op, before [][]byte) (added keyspace.Size) {
	counted := map[string]bool{}
	for i, op := range slices.Backward(ops) { // Of several operations on one key, only the last has any effect.
		if !counted[op.Key] {
			counted[op.Key] = true
			added.Add(sizeOf(len(op.Key), op.Value))
			added.Subtract(sizeOf(len(op.Key), keyspace.ParseRecord(before[i]).Compressed))
		}
	}
	return added
}

// withinQuota returns what a write adds to its tenant, or refuses it. It never refuses one that adds no bytes,
// so a tenant whose quota was lowered can always get back under it.
func (cm *committer) withinQuota(c *change, tenant string, ops []*pb.Op, before [][]byte) (keyspace.Size, *pb.Error) {
	t, added := c.current(tenant), growth(ops, before)
	if added.Records < 0 && t.Size.Records+added.Records == 0 {
		added.Bytes = -t.Size.Bytes // A lost record whose length could not be read has left bytes behind.
	} else if c.mayRecount && c.holes == nil && slices.ContainsFunc(before, keyspace.IsStandIn) {
		if held, sure := c.bytesAfter(tenant, ops); sure {
			added.Bytes = held - t.Size.Bytes
		}
	}
	if t.HasRoomFor(added, c.defaultMaxBytes) {
		return added, nil
	}
	if c.holes != nil &&
		(slices.ContainsFunc(before, keyspace.IsStandIn) || c.shardState.IrreversibleAt > c.state.Replay.After) {
		c.stopReplay(c.shardState.Outbox.End) // records that lay in holes have freed nothing
	}
	return keyspace.Size{}, pb.Errorf(pb.Code_CODE_QUOTA_EXCEEDED, "the tenant holds %d bytes of the %d that it may, and this write would add %d; "+
		"delete some records, or ask an admin to raise its quota", t.Size.Bytes, t.Quota.OrDefault(c.defaultMaxBytes)-1,
		added.Bytes)
}

// A record that an earlier release stored may be lost together with its length, and a write that replaces it cannot
// then say how many bytes it frees. So the write that replaces a tenant's last lost record counts what the tenant
// holds. That reads all its records, but only once.

// mayRecount reports whether a commit may replace a lost record, and leaves its tenant none that the leader knows of.
// It runs on the loop.
func (s *Shard) mayRecount(tenant string, replaced []*shardpb.LostRecord) bool {
	if len(replaced) == 0 && !s.state.MayHaveStandIns {
		return false
	}
	for _, d := range s.group.LostValues() {
		isIt := func(l *shardpb.LostRecord) bool { return l.Size == d.Checksum.Size && l.Crc == d.Checksum.CRC }
		if of, _, isRecord := s.keys.RecordOf(d); isRecord && of == tenant && !slices.ContainsFunc(replaced, isIt) {
			return false
		}
	}
	return true
}

// bytesAfter returns what a tenant will hold after a write, unless it will still have a stand-in.
func (c *change) bytesAfter(tenant string, ops []*pb.Op) (held int64, sure bool) {
	written := map[string][]byte{}
	for _, op := range ops {
		written[op.Key] = op.Value
	}
	for key, document := range written {
		held += sizeOf(len(key), document).Bytes
	}
	start, end := c.OfTenant(schema.Records, tenant)
	isWritten := func(key []byte) bool { _, is := written[string(key[len(start):])]; return is }
	others := storage.Omitting{Reader: c.From, Omits: func(d *engine.Damage) bool { return isWritten(d.Key) }}
	sure = true
	c.Check(others.Scan(start, end, func(key, stored []byte) bool {
		if !isWritten(key) {
			held, sure = held+sizeOf(len(key)-len(start), keyspace.ParseRecord(stored).Compressed).Bytes, !keyspace.IsStandIn(stored)
		}
		return sure
	}))
	return held, sure && c.Err == nil
}
