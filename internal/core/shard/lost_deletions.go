package shard

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Recovery meets a deletion from both sides. A replica may have one that its group lacks: it then hands over the
// erasure as a lost decision, and none of the tenant's writes. Or the group has one that the replica lacks: the tenant
// is then no lost creation, and its writes are counted, but their documents go no further than the leader's memory.

// purgedWrite reports whether a write that a log has in force is of a tenant that has been purged. Unlike wasDeleted it
// takes no missing row for proof, since the keys may have holes.
func (s *source) purgedWrite(name string, origin pb.Region, offset uint64) bool {
	if d := s.deletionOf(name); d == nil || d.Through != nil {
		return logEndsOf(d.GetThrough()).include(origin, offset)
	}
	return parseRow(s.get(s.named(schema.Tenants, name))).predecessor.include(origin, offset)
}

// isPurged reports whether an entry that is being salvaged is a write of which the shard has kept nothing else.
func (r *reading) isPurged(p ownership.Position, e *shardpb.Entry, stranded bool) bool {
	if !r.view.hasDeletions || e.Kind != shardpb.Kind_KIND_WRITE {
		return false
	}
	if !stranded {
		return r.purgedWrite(e.Tenant, p.Origin, p.Offset)
	}
	in := r.view.Log(p.Origin).StrandingOf(p.Incarnation, p.Offset)
	wasFiled := p.Offset >= in.First+in.ToUndo
	return wasFiled && !r.view.Damaged && !r.lacksItems(e.Tenant) && r.isErased(p, e, true)
}

// wasPurged is for a write that is about to be set aside. It reads through a source of its own, so that damage costs
// no write.
func (a *audit) wasPurged(item *shardpb.Item) bool {
	s := a.apart()
	inForce := isPlaced(item) && hasInForce(a.own.Log(item.Origin), logPlace(item))
	return inForce && s.purgedWrite(item.Write.Tenant, item.Origin, item.LogOffset)
}

func (a *audit) setAsideCondemned(name string, tenant identity) {
	item := a.withLogs(erasure(name, &shardpb.Removal{}))
	item.FirstHome, item.Creation = tenant.firstHome, tenant.creation
	a.setAside(item)
}

// auditCondemned is for keys whose logs have trimmed or lost entries that the group lacks.
func (a *audit) auditCondemned(key, _ []byte) {
	name, tenant, found := bytes.Cut(a.rest(key), []byte{0})
	if found {
		a.setAsideCondemned(string(name), identity{pb.Region(tenant[0]), binary.BigEndian.Uint64(tenant[1:])})
	}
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
		return isCreation(item) || r.get(r.namesakes(hashKey(w.Tenant, replayKey(item)))) != nil
	})
}
