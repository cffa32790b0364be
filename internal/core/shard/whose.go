package shard

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Idempotency keys are each tenant's own, but the ledger lists items under a name and a key, and several tenants may
// have had the name (creations.go). So whatever matches an item by its key asks here whose the item is.

// isAnothers reports whether a stranded write may be of another tenant than the one that has its name. No write of that
// tenant repeats it then, and it cannot be replayed.
func (s *source) isAnothers(write *shardpb.Item, now present) bool {
	if s.beforeThirdRelease {
		return false
	}
	name := write.Write.Tenant
	tenant := now.storedRow(name)
	refused := s.mayBeAnothersTenant(write, tenant) || s.isStray(s.original(write), s.WatchOf(name), tenant)
	return refused && (ledger.WrittenTo(s.original(write)).Known() || s.mayHaveHadSeveral(name))
}

// mayHaveHadSeveral reports whether a tenant of a name was ever deleted or undone.
func (s *source) mayHaveHadSeveral(name string) bool {
	several := s.hasCondemned(name)
	s.creationsOf(name, func(*shardpb.Item) { several = true })
	return several
}

// ownAmong leaves those out.
func (c *change) ownAmong(writes []*shardpb.Item) []*shardpb.Item {
	return slices.DeleteFunc(writes, func(write *shardpb.Item) bool { return c.isAnothers(write, c) })
}

// ofOneTenant is for two stranded writes under one name.
func (s *source) ofOneTenant(a, b *shardpb.Item, now present) bool {
	if s.beforeThirdRelease {
		return true
	}
	a, b = s.original(a), s.original(b)
	if bytes.Equal(ledger.NameOf(a), ledger.NameOf(b)) {
		return true
	}
	if now.storedRow(a.Write.Tenant).Exists() {
		ownA, ownB := !s.isAnothers(a, now), !s.isAnothers(b, now)
		if ownA || ownB {
			return ownA && ownB
		}
	}
	var creations []*shardpb.Item
	s.creationsOf(a.Write.Tenant, func(creation *shardpb.Item) { creations = append(creations, creation) })
	return tenantAmong(creations, a) == tenantAmong(creations, b)
}
