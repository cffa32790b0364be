package salvage

import (
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
)

// Keys that are about to be destroyed may have the only copy of a dictionary, if the other region has forgotten it too.
// So an audit loosens each write that it sets aside.

// findDictionary looks in the store, then in the entries that the group lacks, and then in all the files.
func (a *Audit) findDictionary(tenant string, id compression.ID) []byte {
	name, store := keyspace.DictionaryName{Tenant: tenant, Id: id}, a.Apart()
	stored := store.StoredDictionary(tenant, id)
	if stored == nil {
		stored = a.owedDictionaries[name]
	}
	if stored == nil {
		stored = a.surveyed().dictionaries[name]
	}
	if stored == nil {
		a.Check(store.Err)
	}
	return stored
}

// auditCompressedCommands sets aside the commands that made no known entry, and need a dictionary that the group may
// lack. They would be rescued from the Raft log (shard/reads/rescue.go), but by then these keys are gone.
func (a *Audit) auditCompressedCommands(proposals []replica.Proposal) {
	here, known := a.own.Region, maps.Clone(a.foundRequests)
	a.WritesIn(here, a.own.Outbox.Trimmed+1, func(_ uint64, e *shardpb.Entry) { known[ledger.RequestOf(e)] = true })
	a.checked()
	lacksAny := a.owesUnseenShared()
	for _, p := range proposals {
		for _, item := range a.itemsOf(p) {
			mayLack := func(id compression.ID) bool {
				carried := a.owedDictionaries[keyspace.DictionaryName{Tenant: item.Write.Tenant, Id: id}] != nil
				return carried || lacksAny && !a.groupHasDictionaries(item.Write.Tenant)
			}
			if known[ledger.RequestOf(item.Write)] ||
				!slices.ContainsFunc(keyspace.DictionariesNeeded(item.Write.Ops, 0), mayLack) {
				continue
			}
			if !ledger.IsPlaced(item) { // A bare command would speak for all that was set aside before it (reachedOutbox).
				item.LogOffset, item.MayBeInForce = a.own.Outbox.End+1, true
			}
			a.SetAside(item)
		}
	}
}

// groupHasDictionaries reports whether the group has the entry that brought a tenant's latest, and so all before it.
func (a *Audit) groupHasDictionaries(tenant string) bool {
	store := a.Apart()
	d := keyspace.ParseRow(store.Get(store.Named(schema.Tenants, tenant))).Dictionary
	return d.Offset != 0 && !a.owes(a.own.Position(d.Origin, d.Offset))
}

// owesUnseenShared reports whether the group lacks an entry that both regions once had, and that is trimmed or damaged
// here. Nothing says which dictionaries that carried.
func (a *Audit) owesUnseenShared() bool {
	here := a.own.Region
	for p := range a.unreadable {
		if p.Origin != here || p.Offset <= a.own.UndoFloor {
			return true
		}
	}
	return a.firstOwed(here) <= a.own.Outbox.Trimmed || a.firstOwed(here.Other()) <= a.own.Inbox.Trimmed
}
