package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Recovery meets a deletion from both sides. A replica may have one that its group lacks: it then hands over the
// erasure as a lost decision, and none of the tenant's writes. Or the group has one that the replica lacks: the tenant
// is then no lost creation, and its writes are counted, but their documents go no further than the leader's memory.

// isPurged reports whether an entry that is being salvaged is a write of which the shard has kept nothing else.
func (r *reading) isPurged(p ownership.Position, e *shardpb.Entry, stranded bool) bool {
	if !r.view.hasDeletions || e.Kind != shardpb.Kind_KIND_WRITE {
		return false
	}
	if !stranded {
		return r.PurgedWrite(e.Tenant, p.Origin, p.Offset)
	}
	return r.hasFiled(p) && !r.view.Damaged && !r.lacksItems(e.Tenant) && r.isErased(p, e, true)
}

// condemnationIn returns what was set aside so.
func condemnationIn(decision *shardpb.Item) keyspace.Condemnation {
	return keyspace.CondemnationBy(decision.Write.Removal, ledger.WrittenTo(decision))
}

// withoutDeleted returns what is to be filed of some rescued items. A write of a condemned tenant is filed without its
// documents, and only so that the purge which erases it counts it. Its namesakes outlast that, so it is counted once.
func (r *reading) withoutDeleted(items []*shardpb.Item) []*shardpb.Item {
	doomed := r.doomedItems()
	return slices.DeleteFunc(items, func(item *shardpb.Item) bool {
		if !doomed(item) {
			return false
		}
		w := item.Write
		w.Ops, w.Asked = nil, nil
		w.Incomplete, w.PieceOf = false, nil
		item.Emptied = true
		return ledger.IsCreation(item) || r.Get(r.Namesakes(keyspace.HashKey(w.Tenant, replayKey(item)))) != nil
	})
}
