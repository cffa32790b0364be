package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The runs of the two logs have labels in the store's files (segments/label.go), so an audit finds the entries that a destroyed
// part of the index hides. Each is a write that some region made at that offset. But only the index knew which runs were in force,
// and the files may still have one of a branch that the replica has left. So every write that is found at an owed offset is set
// aside, and its item says that it may be in force.

// IsLogRun is replica.Config.Labelled.
func IsLogRun(id replica.GroupID, key []byte) bool {
	return keys{prefix: id.Prefix()}.logOfRun(key).Valid()
}

// logOfRun returns the region whose log has a run under that key, in either bank, or none.
func (k keys) logOfRun(key []byte) pb.Region {
	if n := len(k.prefix); len(key) == n+1+8 && string(key[:n]) == string(k.prefix) {
		switch table(key[n] &^ secondBank) {
		case tableEastLog:
			return pb.East
		case tableWestLog:
			return pb.West
		}
	}
	return 0
}

// foundWrite is what a record says of the write that put it.
type foundWrite struct {
	origin pb.Region
	tenant string
	itemPlace
}

// auditUnindexed sets aside the owed entries that the index did not lead to.
func (a *audit) auditUnindexed(old replica.OldKeys) {
	// All dictionaries are gathered first, since the files are in no order.
	carried := map[compression.ID][]byte{}
	a.searchHidden(old, func(_ ownership.Position, e *shardpb.Entry) {
		for _, stored := range e.Dictionaries {
			carried[compression.IDOf(stored)] = stored
		}
	})
	a.decompress = a.decompressor(func(id compression.ID) []byte {
		if carried[id] != nil {
			return carried[id]
		}
		return a.storedDictionary(id)
	})
	type version struct {
		foundWrite
		request uint64
	}
	seen, requests := map[version]bool{}, map[uint64]bool{}
	a.searchHidden(old, func(p ownership.Position, e *shardpb.Entry) {
		if v := (version{foundWrite{p.Origin, e.Tenant, itemPlace{e.Epoch, e.Seq, p.Offset}}, requestOf(e)}); !seen[v] {
			seen[v], a.found[v.foundWrite], requests[v.request] = true, true, true
			a.setAsideFound(p, e)
		}
	})
	if len(carried) > 0 {
		a.auditCompressedCommands(old.Proposals, carried, requests)
	}
}

// auditCompressedCommands sets aside the commands that made no known entry, and need a dictionary that a hidden entry carries.
// They would be rescued from the Raft log (rescue.go), but the leader may never have that dictionary.
func (a *audit) auditCompressedCommands(proposals []replica.Proposal, carried map[compression.ID][]byte, known map[uint64]bool) {
	a.writesIn(a.own.Region, a.own.Outbox.Trimmed+1, func(_ uint64, e *shardpb.Entry) { known[requestOf(e)] = true })
	a.checked()
	needsCarried := func(op *pb.Op) bool { return carried[compression.Needs(op.Value)] != nil }
	x := extraction{stored: map[regionsDictionary][]byte{}}
	for _, p := range proposals {
		for _, item := range x.itemsOf(p, a.own.Region) {
			if known[requestOf(item.Write)] || !slices.ContainsFunc(item.Write.Ops, needsCarried) {
				continue
			}
			if !isPlaced(item) { // A bare command would speak for all that was set aside before it (reachedOutbox).
				item.LogOffset, item.MayBeInForce = a.own.Outbox.End+1, true
			}
			a.setAside(item)
		}
	}
}

// searchHidden visits each copy of each entry that is found at a hidden place.
func (a *audit) searchHidden(old replica.OldKeys, visit func(ownership.Position, *shardpb.Entry)) {
	err := old.SearchUnindexed(func(key, value []byte) {
		origin := a.logOfRun(key)
		if !origin.Valid() || !a.stateless && key[len(a.prefix)]&secondBank != a.bank { // without the state, the bank is a guess
			return
		}
		in := parseRun(offsetOf(key), value)
		for i, raw := range in.items {
			p, hidden := a.hiddenPlace(origin, in.first+uint64(i))
			if e := (&shardpb.Entry{}); hidden && e.UnmarshalVT(raw) == nil {
				visit(p, e)
			}
		}
	})
	if err != nil && a.failure == nil {
		a.failure = err
	}
}

// hiddenPlace reports whether an offset may have an entry that is owed and was not read. One past the log's known end has no incarnation.
func (a *audit) hiddenPlace(origin pb.Region, offset uint64) (ownership.Position, bool) {
	p := a.own.Position(origin, offset)
	if offset <= a.own.Log(origin).End {
		return p, a.unreadable[p]
	}
	p.Incarnation = 0
	return p, a.endUnknown
}

func (a *audit) setAsideFound(p ownership.Position, e *shardpb.Entry) {
	for _, item := range e.Rescued { // The pages of the ledger may be destroyed too.
		a.setAside(item)
	}
	if a.becomesItem(e) {
		item := placedItem(p, e)
		item.Offset, item.MayBeInForce = requestOf(e), true // Two branches may each have a write there.
		a.setAside(item)
	}
}
