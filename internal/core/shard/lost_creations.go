package shard

import (
	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Once a creation has left every log, only its tenant's row tells of it, and that does not say which entry it was. So a replica whose logs
// have trimmed or lost entries that its group lacks sets aside all its tenants. Its leader files the creation of each that it has neither
// in force nor in the ledger.

// creation tells the creations of one name apart. A tenant that was undone and made again has two.
type creation struct {
	tenant string
	identity
	epoch uint64
}

func creationOf(h *shardpb.Handover) creation {
	return creation{h.Tenant, identity{h.Home, h.Creation}, h.Epoch}
}

// sameCreation goes by the identity alone if either is a command, which has no epoch yet.
func sameCreation(a, b *shardpb.Item) bool {
	if !isCreation(a) || !isCreation(b) {
		return false
	}
	x, y := creationOf(a.Write.Handovers[0]), creationOf(b.Write.Handovers[0])
	return x == y || x.identity == y.identity && min(x.epoch, y.epoch) == 0
}

// setAsideTenant leaves out one whose entry was read, since an election may have overruled that.
func (a *audit) setAsideTenant(name string, t *row) {
	h := &shardpb.Handover{Tenant: name, Home: t.firstHome, Epoch: t.firstEpoch, Creation: t.creation, ImportedEpochs: t.importedEpochs}
	if name != uncreated && t.exists() && !a.created[creationOf(h)] {
		a.setAside(a.withLogs(&shardpb.Entry{Kind: shardpb.Kind_KIND_CREATION, Tenant: name, EpochBumps: t.firstEpochBumps, Handovers: []*shardpb.Handover{h}}))
	}
}

// hasCreation reports whether a creation's tenant exists, or the ledger has that creation, open or closed. It passes over an item that is damaged.
func (r *reading) hasCreation(item *shardpb.Item) (has bool) {
	if judgeCreation(item, r.storedRow(item.Write.Tenant)).made {
		return true
	}
	start, end := r.ofTenant(schema.Ledger, item.Write.Tenant)
	r.check(storage.ScanPastDamage(r.from, start, end, func(_, value []byte, _ *engine.Damage) bool {
		var other shardpb.Item
		has = other.UnmarshalVTUnsafe(value) == nil && other.Write != nil && sameCreation(&other, item)
		return !has
	}))
	return has
}

// lostCreations returns items for the tenants among what a replica has set aside.
func (v *view) lostCreations(setAside []*shardpb.Item) (creations []*shardpb.Item) {
	for _, tenant := range setAside {
		if isCreation(tenant) {
			item := placedItem(lastLacked(v.ShardState, tenant.Known), tenant.Write)
			item.Write.Fingerprint = xxh3.Hash(codec.Encode(tenant.Write.Handovers[0]))
			item.Write.Incarnation, item.Offset, item.MayBeInForce = 0, item.Write.Fingerprint, false
			creations = append(creations, item)
		}
	}
	return creations
}
