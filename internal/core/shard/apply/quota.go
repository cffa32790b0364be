package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// withinQuota returns what a write adds to its tenant, or refuses it. It never refuses one that adds no bytes,
// so a tenant whose quota was lowered can always get back under it.
func (cm *committer) withinQuota(c *Change, tenant string, ops []*pb.Op, before [][]byte, rows *shardpb.IndexRows) (keyspace.Size, *pb.Error) {
	t, added := c.current(tenant), rules.Growth(ops, before)
	if added.Records < 0 && t.Size.Records+added.Records == 0 {
		added.Bytes = -t.Size.Bytes // A lost record whose length could not be read has left bytes behind.
	} else if c.mayRecount && c.holes == nil && slices.ContainsFunc(before, keyspace.IsStandIn) {
		if held, sure := c.bytesAfter(tenant, ops); sure {
			added.Bytes = held - t.Size.Bytes
		}
	}
	growth := added.Bytes + growthOfIndexes(rows)
	if t.HasRoomFor(growth, c.DefaultMaxBytes) {
		return added, nil
	}
	if c.holes != nil &&
		(slices.ContainsFunc(before, keyspace.IsStandIn) || c.ShardState.IrreversibleAt > c.State.Replay.After) {
		c.stopReplay(c.ShardState.Outbox.End) // records that lay in holes have freed nothing
	}
	return keyspace.Size{}, pb.Errorf(pb.Code_CODE_QUOTA_EXCEEDED, "the tenant holds %d bytes of the %d that it may, and this write would add %d; "+
		"delete some records, or ask an admin to raise its quota", t.Size.Bytes+t.IndexBytes,
		t.Quota.OrDefault(c.DefaultMaxBytes)-1, growth)
}

// bytesAfter returns what a tenant will hold after a write, unless it will still have a stand-in.
func (c *Change) bytesAfter(tenant string, ops []*pb.Op) (held int64, sure bool) {
	written := map[string][]byte{}
	for _, op := range ops {
		written[op.Key] = op.Value
	}
	for key, document := range written {
		held += rules.SizeOf(len(key), document).Bytes
	}
	start, end := c.OfTenant(schema.Records, tenant)
	isWritten := func(key []byte) bool { _, is := written[string(key[len(start):])]; return is }
	others := storage.Omitting{Reader: c.From, Omits: func(d *engine.Damage) bool { return isWritten(d.Key) }}
	sure = true
	c.Check(others.Scan(start, end, func(key, stored []byte) bool {
		if !isWritten(key) {
			held, sure = held+rules.SizeOf(len(key)-len(start), keyspace.ParseRecord(stored).Compressed).Bytes, !keyspace.IsStandIn(stored)
		}
		return sure
	}))
	return held, sure && c.Err == nil
}
