package rules

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Idempotency keys are each tenant's own, but the ledger lists items under a name and a key, and several tenants may
// have had the name (ledger_creations.go). So whatever matches an item by its key asks here whose the item is.

// IsAnothers reports whether a stranded write may be of another tenant than the one that has its name. No write of that
// tenant repeats it then, and it cannot be replayed.
func (s *Source) IsAnothers(write *shardpb.Item, now present) bool {
	if s.BeforeThirdRelease {
		return false
	}
	name := write.Write.Tenant
	tenant := now.StoredRow(name)
	refused := s.MayBeAnothersTenant(write, tenant) || s.IsStray(s.Original(write), s.WatchOf(name), tenant)
	return refused && (ledger.WrittenTo(s.Original(write)).Known() || s.mayHaveHadSeveral(name))
}

// mayHaveHadSeveral reports whether a tenant of a name was ever deleted or undone.
func (s *Source) mayHaveHadSeveral(name string) bool {
	several := s.HasCondemned(name)
	s.CreationsOf(name, func(*shardpb.Item) { several = true })
	return several
}

// OfOneTenant is for two stranded writes under one name.
func (s *Source) OfOneTenant(a, b *shardpb.Item, now present) bool {
	if s.BeforeThirdRelease {
		return true
	}
	a, b = s.Original(a), s.Original(b)
	if bytes.Equal(ledger.NameOf(a), ledger.NameOf(b)) {
		return true
	}
	if now.StoredRow(a.Write.Tenant).Exists() {
		ownA, ownB := !s.IsAnothers(a, now), !s.IsAnothers(b, now)
		if ownA || ownB {
			return ownA && ownB
		}
	}
	var creations []*shardpb.Item
	s.CreationsOf(a.Write.Tenant, func(creation *shardpb.Item) { creations = append(creations, creation) })
	return tenantAmong(creations, a) == tenantAmong(creations, b)
}
