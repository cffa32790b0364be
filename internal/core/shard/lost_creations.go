package shard

import (
	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Once a creation has left every log, only its tenant's row tells of it, and that does not say which entry it was. So a
// replica whose logs have trimmed or lost entries that its group lacks sets aside all its tenants. Its leader files the
// creation of each that it has neither in force nor in the ledger.

// sameCreation goes by the identity alone if either is a command, which has no epoch yet.
func sameCreation(a, b *shardpb.Item) bool {
	if !ledger.IsCreation(a) || !ledger.IsCreation(b) {
		return false
	}
	x, y := salvage.CreationOf(a.Write.Handovers[0]), salvage.CreationOf(b.Write.Handovers[0])
	return x == y || x.Identity == y.Identity && min(x.Epoch, y.Epoch) == 0
}

// hasCreation reports whether a creation's tenant exists, or the ledger has that creation, open or closed. It passes
// over an item that is damaged.
func (r *reading) hasCreation(item *shardpb.Item) (has bool) {
	if judgeCreation(item, r.storedRow(item.Write.Tenant)).made {
		return true
	}
	start, end := r.OfTenant(schema.Ledger, item.Write.Tenant)
	r.Check(storage.ScanPastDamage(r.From, start, end, func(_, value []byte, _ *engine.Damage) bool {
		var other shardpb.Item
		has = other.UnmarshalVTUnsafe(value) == nil && other.Write != nil && sameCreation(&other, item)
		return !has
	}))
	return has
}

// lostCreations returns items for the tenants among what a replica has set aside.
func (v *view) lostCreations(setAside []*shardpb.Item) (creations []*shardpb.Item) {
	for _, tenant := range setAside {
		if ledger.IsCreation(tenant) {
			item := ledger.PlacedItem(lastLacked(v.ShardState, tenant.Known), tenant.Write)
			item.Write.Fingerprint = xxh3.Hash(codec.Encode(tenant.Write.Handovers[0]))
			item.Write.Incarnation = 0
			item.Offset = item.Write.Fingerprint
			item.MayBeInForce = false
			creations = append(creations, item)
		}
	}
	return creations
}
