package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// size is what a tenant holds, or a change in that. A record counts for its key and its document as the
// client sent them, so the figure does not depend on how well they compress.
//
// Only the owner's region reads what a write replaces. The write's entry carries the change, which the
// other region adds and an undo subtracts.
type size struct{ records, bytes int64 }

// sizeOf takes a compressed document, which is empty if there is no record.
func sizeOf(keyBytes int, compressed []byte) size {
	if len(compressed) == 0 {
		return size{}
	}
	return size{1, int64(keyBytes + compression.Size(compressed))}
}

func (s *size) add(other size)      { s.records, s.bytes = s.records+other.records, s.bytes+other.bytes }
func (s *size) subtract(other size) { s.add(size{-other.records, -other.bytes}) }

// growth returns how a commit changes its tenant's size, given the stored record that each operation's key had before it.
func growth(ops []*pb.Op, before [][]byte) (added size) {
	counted := map[string]bool{}
	for i, op := range slices.Backward(ops) { // Of several operations on one key, only the last has any effect.
		if !counted[op.Key] {
			counted[op.Key] = true
			added.add(sizeOf(len(op.Key), op.Value))
			added.subtract(sizeOf(len(op.Key), parseRecord(before[i]).compressed))
		}
	}
	return added
}

// quota is one more than the most bytes that a tenant may hold, so that its zero value is no quota.
type quota uint64

func quotaOf(maxBytes *uint64) quota {
	if maxBytes == nil {
		return 0
	}
	return quota(*maxBytes + 1)
}

func (q quota) maxBytes() *uint64 {
	if q == 0 {
		return nil
	}
	return new(uint64(q - 1))
}

func (q quota) orDefault(maxBytes uint64) quota {
	if q == 0 && maxBytes != 0 {
		return quotaOf(&maxBytes)
	}
	return q
}

func (r *row) hasRoomFor(added size, defaultMaxBytes uint64) bool {
	q := r.quota.orDefault(defaultMaxBytes)
	return q == 0 || added.bytes <= 0 || quota(r.size.bytes+added.bytes) < q
}

// withinQuota returns what a write adds to its tenant, or refuses it. It never refuses one that adds no bytes,
// so a tenant whose quota was lowered can always get back under it.
func (cm *committer) withinQuota(c *change, tenant string, ops []*pb.Op, before [][]byte) (size, *pb.Error) {
	t, added := c.current(tenant), growth(ops, before)
	if added.records < 0 && t.size.records+added.records == 0 {
		added.bytes = -t.size.bytes // A lost record whose length could not be read has left bytes behind.
	}
	if t.hasRoomFor(added, c.defaultMaxBytes) {
		return added, nil
	}
	if c.holes != nil && (slices.ContainsFunc(before, isStandIn) || c.shardState.IrreversibleAt > c.state.Replay.After) {
		c.stopReplay(c.shardState.Outbox.End) // records that lay in holes have freed nothing
	}
	return size{}, pb.Errorf(pb.Code_CODE_QUOTA_EXCEEDED, "the tenant holds %d bytes of the %d that it may, and this write would add %d; "+
		"delete some records, or ask an admin to raise its quota", t.size.bytes, t.quota.orDefault(c.defaultMaxBytes)-1, added.bytes)
}

// setQuota changes a tenant's quota with an entry of its owner's log. So the quota reaches the other region
// before any move does, and each write is judged by the quota that is in force at its place in the order.
func (cm *committer) setQuota(c *change, command *shardpb.SetQuota) Result {
	if e := Unwritable(c.shardState); e != nil {
		return refused(e)
	}
	name := command.Request.GetTenant()
	if c.authority(name).owner != c.here {
		return Result{Elsewhere: true}
	}
	t := c.current(name)
	if !t.exists() {
		return refused(noSuchTenant(name))
	}
	offset := cm.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_QUOTA, Tenant: name, MaxBytes: command.Request.MaxBytes, WasMaxBytes: t.quota.maxBytes()})
	answer := Result{Response: &pb.Response{Body: &pb.Response_Tenant{Tenant: c.shard.describeTenant(name, c.current(name))}}}
	if command.AwaitDelivery {
		answer.Offset = offset
	}
	return answer
}
