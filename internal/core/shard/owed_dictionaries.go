package shard

import (
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
)

// Keys that are about to be destroyed may have the only copy of a dictionary, if the other region has forgotten it too.
// So an audit (owed.go) loosens each write that it sets aside.

// findDictionary looks in the store, then in the entries that the group lacks, and then in all the files.
func (a *audit) findDictionary(tenant string, id compression.ID) []byte {
	name, store := dictionaryName{tenant, id}, a.apart()
	stored := store.storedDictionary(tenant, id)
	if stored == nil {
		stored = a.owedDictionaries[name]
	}
	if stored == nil {
		stored = a.surveyed().dictionaries[name]
	}
	if stored == nil {
		a.check(store.err)
	}
	return stored
}

// auditCompressedCommands sets aside the commands that made no known entry, and need a dictionary that the group may
// lack. They would be rescued from the Raft log (rescue.go), but by then these keys are gone.
func (a *audit) auditCompressedCommands(proposals []replica.Proposal) {
	here, known := a.own.Region, maps.Clone(a.foundRequests)
	a.writesIn(here, a.own.Outbox.Trimmed+1, func(_ uint64, e *shardpb.Entry) { known[requestOf(e)] = true })
	a.checked()
	lacksAny := a.owesUnseenShared()
	for _, p := range proposals {
		for _, item := range a.itemsOf(p) {
			mayLack := func(id compression.ID) bool {
				carried := a.owedDictionaries[dictionaryName{item.Write.Tenant, id}] != nil
				return carried || lacksAny && !a.groupHasDictionaries(item.Write.Tenant)
			}
			if known[requestOf(item.Write)] || !slices.ContainsFunc(dictionariesNeeded(item.Write.Ops, 0), mayLack) {
				continue
			}
			if !isPlaced(item) { // A bare command would speak for all that was set aside before it (reachedOutbox).
				item.LogOffset, item.MayBeInForce = a.own.Outbox.End+1, true
			}
			a.setAside(item)
		}
	}
}

// groupHasDictionaries reports whether the group has the entry that brought a tenant's latest, and so all before it.
func (a *audit) groupHasDictionaries(tenant string) bool {
	store := a.apart()
	d := parseRow(store.get(store.named(schema.Tenants, tenant))).dictionary
	return d.offset != 0 && !a.owes(a.own.Position(d.origin, d.offset))
}

// owesUnseenShared reports whether the group lacks an entry that both regions once had, and that is trimmed or damaged
// here. Nothing says which dictionaries that carried.
func (a *audit) owesUnseenShared() bool {
	here := a.own.Region
	for p := range a.unreadable {
		if p.Origin != here || p.Offset <= a.own.UndoFloor {
			return true
		}
	}
	return a.firstOwed(here) <= a.own.Outbox.Trimmed || a.firstOwed(here.Other()) <= a.own.Inbox.Trimmed
}
