package shard

import (
	"slices"

	"github.com/zeebo/xxh3"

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

// setQuota changes a tenant's quota with an entry of its owner's log. So the quota reaches the other region
// before any move does, and each write is judged by the quota that is in force at its place in the order.
func (cm *committer) setQuota(c *change, command *shardpb.SetQuota) Result {
	if e := Unwritable(c.shardState); e != nil {
		return refused(e)
	}
	name := command.Request.GetTenant()
	if c.current(name).Deleted {
		return refused(noSuchTenant(name))
	}
	if c.authority(name).Owner != c.here {
		return Result{Elsewhere: true}
	}
	t := c.current(name)
	if !t.Exists() {
		return refused(noSuchTenant(name))
	}
	e := &shardpb.Entry{
		Kind: shardpb.Kind_KIND_QUOTA, Tenant: name, MaxBytes: command.Request.MaxBytes, WasMaxBytes: t.Quota.MaxBytes(),
	}
	if key := command.Request.GetIdempotencyKey(); key != "" {
		e.QuotaRequest = xxh3.HashStringSeed(key, uint64(keyspace.QuotaOf(e.MaxBytes))) | 1
	}
	// A repeat must not be made again: it would undo a quota that was set after its first attempt.
	var offset uint64
	if first := c.findIdempotencyRecord(name, quotaKey(e)); first == nil {
		if asked := command.Request.Epoch; asked != 0 && asked != t.Epoch {
			return refused(StaleEpoch(asked, t.Epoch, t.Owner))
		}
		if refusal := c.awaitsBump(); refusal != nil {
			return refused(refusal)
		}
		offset = cm.outbox.append(c, e)
	} else if first.Origin == c.here {
		offset = first.Offset
	}
	answer := Result{Response: &pb.Response{Body: &pb.Response_Tenant{Tenant: c.shard.describeTenant(name, c.current(name))}}}
	if command.AwaitDelivery {
		answer.Offset = offset
	}
	return answer
}

// quotaKey returns what the idempotency record of a change of quota is kept under, or nothing. No client's key is like
// it.
func quotaKey(e *shardpb.Entry) string {
	if e.QuotaRequest == 0 {
		return ""
	}
	return keyspace.SpareKey("", e.QuotaRequest)
}

// unlessRemembered returns zero for a request that has an idempotency record. A second entry for it would take that
// record along if it were undone.
func (c *change) unlessRemembered(tenant string, request uint64) uint64 {
	if c.findIdempotencyRecord(tenant, quotaKey(&shardpb.Entry{QuotaRequest: request})) != nil {
		return 0
	}
	return request
}

func (c *change) keepQuotaKey(origin pb.Region, offset uint64, e *shardpb.Entry) {
	if e.QuotaRequest != 0 {
		c.keepIdempotencyRecord(e.Tenant, quotaKey(e), keyspace.IdempotencyRecord{Origin: origin, Offset: offset})
	}
}

func (c *change) dropQuotaKey(e *shardpb.Entry) {
	if e.QuotaRequest != 0 {
		c.dropIdempotencyRecord(e.Tenant, quotaKey(e))
	}
}
