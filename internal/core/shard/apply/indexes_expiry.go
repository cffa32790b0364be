package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/index"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The leader of a tenant's owner looks through its indexes with "expire" for rows whose time has come, and proposes the
// deletion of their records (mirror/expiry.go). All that it found is judged again here, in the order of the log. No row is
// ever stale, so a record whose row is still there still has that time.
//
// The outcome is an ordinary write, marked as expired. It has a seq and an undo, so reads, the feed and a rejoin treat it as
// any other. It differs only once it is stranded: no client was told of it, and the survivor deletes what is due by itself.
// So the ledger does not get it.

// expire deletes those of the records that are still due.
func (cm *committer) expire(c *Change, r *shardpb.Expire, lost []*shardpb.LostRecord) {
	t := c.current(r.Tenant)
	if !c.ShardState.Writable() || HandoversPending(c.State) || !t.Live() || t.Owner != c.Here || len(r.Rows) == 0 {
		return
	}
	c.beginLongStep()
	indexes, due, rows := c.IndexesOf(r.Tenant), index.DueAt(r.UnixSeconds), c.rowsAmong(r.Tenant, r.Rows)
	var ops []*pb.Op
	var stillLost []*shardpb.LostRecord
	for i, row := range r.Rows {
		expires := func(x *shardpb.Index) bool { return x.Id == uint32(row.Key[0]) && keyspace.Expires(x) }
		value, stays := rows[string(row.Key)]
		if !stays || value != string(row.Value) || !slices.ContainsFunc(indexes, expires) || !due.Has(row.Key[1:]) {
			continue
		}
		for _, l := range lost {
			if int(l.Op) == i {
				moved := l.CloneVT()
				moved.Op = uint32(len(ops))
				stillLost = append(stillLost, moved)
			}
		}
		ops = append(ops, &pb.Op{Key: string(index.RecordOf(row.Key, row.Value))})
	}
	if len(ops) > 0 {
		cm.deleteExpired(c, r.Tenant, ops, stillLost)
	}
}

// rowsAmong returns the rows that lie from the first of some to the last, by their keys. It scans, since a get cannot tell a
// row with no value from none. If very many have been added between them, it leaves out the last.
func (c *Change) rowsAmong(tenant string, sorted []*shardpb.IndexRow) map[string]string {
	rows := make(map[string]string, len(sorted))
	first, last := c.AppendIndexRow(nil, tenant, sorted[0].Key), c.AppendIndexRow(nil, tenant, sorted[len(sorted)-1].Key)
	skip := len(first) - len(sorted[0].Key)
	c.Scan(first, append(last, 0), func(key, value []byte) bool {
		rows[string(key[skip:])] = string(value)
		return len(rows) < 4*len(sorted)
	})
	return rows
}

// deleteExpired does nothing if the records have grown past the limits of a write since the leader looked. It will look again.
func (cm *committer) deleteExpired(c *Change, tenant string, ops []*pb.Op, lost []*shardpb.LostRecord) {
	before, refusal := cm.overwritten(c, tenant, ops, lost)
	if refusal != nil {
		return
	}
	rows, refusal := c.rowsOfWrite(tenant, ops, before, ops)
	if refusal != nil {
		return
	}
	added, refusal := cm.withinQuota(c, tenant, ops, before, rows)
	if refusal != nil {
		return
	}
	e := &shardpb.Entry{Tenant: tenant, Ops: ops, IndexRows: rows, Expired: true}
	lastOrigin, lastOffset := c.current(tenant).LastOrigin, c.current(tenant).LastOffset
	offset := cm.write(c, e, before, added)
	if tell := c.Shard.TellExpiry; tell != nil && c.Err == nil {
		token, after := c.ShardState.Position(c.Here, offset).Token(tenant), c.ShardState.Position(lastOrigin, lastOffset).Token(tenant)
		tell(&pb.Change{Tenant: tenant, Epoch: e.Epoch, Seq: e.Seq, Ops: ops, Token: token}, after)
	}
}

// noteStrandedExpiry keeps the little that the ledger needs of one. A branch that begins with an expiry left its tenant's
// order there, and not at its first item. And if the tenant has been deleted, the entry has brought its keys back into a log.
func (l *ledgerWriter) noteStrandedExpiry(c *Change, in *ownership.Stranding, p ownership.Position, e *shardpb.Entry) {
	unfiled := strandedItem(in, p, e)
	l.editWatch(c, e.Tenant, func(w *shardpb.Watch) { addToFork(w, unfiled) })
	c.sweepAgain(e.Tenant)
}
