package shard

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A replica that has diverged sets aside all its writes (salvage/diverged.go), and its group has nearly all of them.
// The leader looks for each among the requests of its outbox, at whatever offset. Once that has been trimmed, only the
// records can tell. If one differs, nothing says which of the two replicas has missed a write, so the item says that it
// may be in force.

const causeDivergence = "divergence"

// unlistedDivergences returns a possible loss for each diverged replica that may have led, until it is listed. Nothing
// says since when it differed. Nor need it have been the wrong one: one of the two that outvoted it may be a copy of
// the other.
func (r *reading) unlistedDivergences(setAside []*shardpb.Item, unixMs int64) (records []*shardpb.LossRecord) {
	for _, item := range setAside {
		if item.Diverged == nil {
			continue
		}
		id := fmt.Sprintf(lossIDFormat, r.shard.ID, xxh3.Hash(codec.Encode(item)))
		if indexOfLoss(r.view.losses, id) >= 0 {
			continue
		}
		window := &pb.LossWindow{Log: pb.LogName(r.shard.region, r.shard.ID), ToUnixMs: unixMs}
		loss := &pb.Loss{Id: id, Region: r.shard.region, Cause: causeDivergence, Window: window}
		records = append(records, &shardpb.LossRecord{Loss: loss, Serial: nextSerial(r.view.losses)})
	}
	return records
}

// withoutShared leaves out those items of a diverged replica whose writes the group has made too.
func (r *reading) withoutShared(items []*shardpb.Item) []*shardpb.Item {
	lacked := map[uint64]bool{}
	for _, item := range items {
		if item.Diverged != nil && !r.showsEffectOf(item) {
			lacked[ledger.RequestOf(item.Write)] = true
		}
	}
	if len(lacked) > 0 {
		s := sourceOf(r.Apart()) // Damage must hold up no item.
		s.WritesIn(r.shard.region, r.view.Outbox.Trimmed+1, func(_ uint64, e *shardpb.Entry) {
			delete(lacked, ledger.RequestOf(e))
		})
	}
	items = slices.DeleteFunc(items, func(item *shardpb.Item) bool {
		return item.Diverged != nil && !lacked[ledger.RequestOf(item.Write)]
	})
	for _, item := range items {
		item.Diverged = nil
	}
	return items
}

// showsEffectOf reports whether each record that still showed a write on the diverged replica shows it here too, or has
// been written since that replica stopped. If none did, the outbox decides for as long as it reaches that far.
func (r *reading) showsEffectOf(item *shardpb.Item) bool {
	s, w, d := sourceOf(r.Apart()), item.Write, item.Diverged
	for i, op := range w.Ops {
		if !slices.Contains(d.ShownOps, uint32(i)) {
			continue
		}
		now := keyspace.ParseRecord(s.Get(s.Record(w.Tenant, op.Key)))
		writtenSince := now.Origin == item.Origin && now.Offset > d.GroupEnd
		if s.Err != nil || !writtenSince && !s.SameDocument(w.Tenant, now.Compressed, op.Value) {
			return false
		}
	}
	return len(d.ShownOps) > 0 || item.LogOffset <= r.view.Outbox.Trimmed && !ledger.IsCreation(item)
}

// isDivergedToken reports whether only a diverged leader can have given a tenant a token for a place that is in force:
// the ledger has its write from there, and the group's entry is not the tenant's. If that is the tenant's too, two
// writes have one token, and nothing tells their holders apart.
func (r *reading) isDivergedToken(tenant string, p ownership.Position) bool {
	diverged := func(l *shardpb.LossRecord) bool { return l.Loss.GetCause() == causeDivergence }
	return slices.ContainsFunc(r.view.losses, diverged) && r.lacksWriteFrom(tenant, p) && r.isAnothersPlace(tenant, p)
}

// lacksWriteFrom reports whether the ledger has a write that was set aside from an offset, and not made again since.
func (r *reading) lacksWriteFrom(tenant string, p ownership.Position) bool {
	var names [][]byte
	r.firstOfEachEpoch(tenant, func(first, _ []byte) {
		write := &shardpb.Entry{Kind: shardpb.Kind_KIND_WRITE, Tenant: tenant, Epoch: ledger.EpochOf(first)}
		place := ownership.Position{Origin: p.Origin, Offset: p.Offset}
		names = append(names, ledger.NameOf(ledger.PlacedItem(place, write)))
	})
	return slices.ContainsFunc(r.itemsNamed(names), func(item *shardpb.Item) bool {
		return item.Origin == p.Origin && item.LogOffset == p.Offset && item.RemadeBy == 0
	})
}

// isAnothersPlace reports whether an entry that is in force is surely not a tenant's.
func (r *reading) isAnothersPlace(tenant string, p ownership.Position) bool {
	if row := r.storedRow(tenant); row.LastOrigin == p.Origin && row.LastOffset < p.Offset {
		return true
	}
	if p.Offset <= r.view.Log(p.Origin).Trimmed {
		return false
	}
	s, e := sourceOf(r.Apart()), &shardpb.Entry{} // It may be trimmed meanwhile.
	s.Check(e.UnmarshalVT(s.ItemAt(&keyspace.Cursor{Series: s.Log(p.Origin)}, p.Offset)))
	return s.Err == nil && e.Kind == shardpb.Kind_KIND_WRITE && e.Tenant != "" && e.Tenant != tenant
}
