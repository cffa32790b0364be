package salvage

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Whatever an audit needs has a label in the store's files (segments/label.go), so it finds what a destroyed part of
// the index hides. Each value was once in force. But only the index knew which still were, and the files may have some
// that were overwritten since, or that are of a branch which the replica has left. So every write that is found at an
// owed offset is set aside, and its item says that it may be in force.
//
// A setting needs no such warning. It names its own entry and its term, and a branch is left only for a later term.

// NeedsLabel is replica.Config.Labelled.
func NeedsLabel(id replica.GroupID, key []byte) bool {
	prefix := id.Prefix()
	if len(key) <= len(prefix) || !bytes.HasPrefix(key, prefix) {
		return false
	}
	keys := keyspace.Keys{Prefix: prefix}
	if len(key) == len(prefix)+1 && bytes.Equal(key, keys.StateKey()) {
		return true // See latestSummary.
	}
	t := keys.TableOf(key)
	isUndo := t == schema.ItemParts && keyspace.ItemPart(key[len(key)-1]) == keyspace.PartUndo
	return t.Labelled() && !isUndo
}

// searchLabels visits each copy of each labelled value, under its key in the audit's bank. It reads all the files, if
// the index is damaged.
func (a *Audit) searchLabels(visit func(in schema.Table, key, value []byte)) {
	if !a.old.Unindexed() {
		return
	}
	a.partial = true
	err := a.old.SearchLabels(func(key, value []byte) {
		if a.stateless || key[len(a.Prefix)]&keyspace.SecondBank == a.Bank { // without the state, the bank is a guess
			portable := a.Portable(key)
			visit(keyspace.TableOf(portable), a.Local(portable), value)
			a.checked()
		}
	})
	if err != nil && a.failure == nil {
		a.failure = err
	}
}

// isHidden reports whether the index fails to say what a key holds.
func (a *Audit) isHidden(key []byte) bool {
	_, err := a.From.Get(key)
	return !a.Survives(err)
}

// survey is what must be known of all the files, which are in no order, before any of their writes is set aside.
type survey struct {
	dictionaries map[keyspace.DictionaryName][]byte // those that are stored, or that entries carry
	// tenants has a row for each creation of a name.
	tenants map[string][]*keyspace.Row
	// epochs has those that any version of a name's row is under, unless it had been raised past another tenant's
	// import.
	epochs map[string][]uint64
	// closed has the names of the items that were ever discarded, superseded or emptied.
	closed map[string]bool
}

// surveyed must not first be called during a search.
func (a *Audit) surveyed() *survey {
	if a.survey != nil {
		return a.survey
	}
	s := &survey{map[keyspace.DictionaryName][]byte{}, map[string][]*keyspace.Row{}, map[string][]uint64{}, map[string]bool{}}
	if !a.old.Unindexed() {
		return s
	}
	a.survey = s
	a.searchLabels(func(in schema.Table, key, value []byte) {
		switch name := string(a.Rest(key)); in {
		case schema.Tenants:
			t := keyspace.ParseRow(value)
			if t.ImportedEpochs == 0 && !slices.Contains(s.epochs[name], t.Epoch) {
				s.epochs[name] = append(s.epochs[name], t.Epoch)
			}
			if !slices.ContainsFunc(s.tenants[name], func(had *keyspace.Row) bool { return had.Identity() == t.Identity() && had.FirstEpoch == t.FirstEpoch }) {
				s.tenants[name] = append(s.tenants[name], t)
			}
		case schema.TenantDictionaries, schema.SpareDictionaries:
			s.dictionaries[keyspace.DictionaryAt(a.Portable(key))] = bytes.Clone(value)
		case schema.Ledger:
			var item shardpb.Item
			if item.UnmarshalVTUnsafe(value) == nil &&
				(item.Emptied || item.State == ledger.Discarded || item.State == ledger.Superseded) {
				s.closed[name] = true
			}
		default:
			for _, raw := range parseRunOf(in, key, value).Items {
				e := keyspace.LooseEntry(raw)
				for _, stored := range e.Dictionaries {
					s.dictionaries[keyspace.DictionaryName{Tenant: strings.Clone(e.Tenant), Id: compression.IDOf(stored)}] = bytes.Clone(stored)
				}
			}
		}
	})
	return s
}

// parseRunOf returns no items unless the table is a log.
func parseRunOf(in schema.Table, key, value []byte) keyspace.Run {
	if in != schema.EastLog && in != schema.WestLog {
		return keyspace.Run{}
	}
	return keyspace.ParseRun(keyspace.OffsetOf(key), value)
}

// onlyTenant returns the tenant that a write was made in, if the files know of only one of its name, and show that one
// under the write's epoch. To be old enough would not do: the write may be of a later tenant, or of an import, whose
// every row is destroyed.
func (a *Audit) onlyTenant(w *shardpb.Entry) keyspace.Identity {
	s := a.surveyed()
	rows := s.tenants[w.Tenant]
	if !slices.Contains(s.epochs[w.Tenant], w.Epoch) && !slices.ContainsFunc(rows, func(t *keyspace.Row) bool { return t.FirstEpoch == w.Epoch }) ||
		slices.ContainsFunc(rows, func(t *keyspace.Row) bool { return t.Identity() != rows[0].Identity() }) {
		return keyspace.Identity{}
	}
	return rows[0].Identity()
}

// foundWrite is what a record says of the write that put it.
type foundWrite struct {
	origin pb.Region
	tenant string
	keyspace.WritePlace
}

// auditHiddenEntries sets aside the owed entries that the index did not lead to.
func (a *Audit) auditHiddenEntries() {
	a.surveyed()
	if a.survey == nil {
		return
	}
	type version struct {
		foundWrite
		request uint64
	}
	seen := map[version]bool{}
	a.searchEntries(func(p ownership.Position, e *shardpb.Entry) {
		if v := (version{foundWrite{p.Origin, e.Tenant, keyspace.WritePlace{Epoch: e.Epoch, Seq: e.Seq, Offset: p.Offset}}, ledger.RequestOf(e)}); !seen[v] {
			seen[v], a.found[v.foundWrite], a.foundRequests[v.request] = true, true, true
			a.recover(p, e, true)
		}
	})
}

// searchEntries visits each copy of each entry that is found at a hidden place.
func (a *Audit) searchEntries(visit func(ownership.Position, *shardpb.Entry)) {
	a.searchLabels(func(in schema.Table, key, value []byte) {
		found := parseRunOf(in, key, value)
		for i, raw := range found.Items {
			p, hidden := a.hiddenPlace(pb.East+pb.Region(in-schema.EastLog), found.First+uint64(i))
			if e := (&shardpb.Entry{}); hidden && e.UnmarshalVT(raw) == nil {
				visit(p, e)
			}
		}
	})
}

// hiddenPlace reports whether an offset may have an entry that is owed and was not read. One past the log's known end
// has no incarnation. One that was trimmed may still be in the files, and is then all that tells of a delete.
func (a *Audit) hiddenPlace(origin pb.Region, offset uint64) (ownership.Position, bool) {
	p, log := a.own.Position(origin, offset), a.own.Log(origin)
	if offset <= log.End {
		return p, a.unreadable[p] || offset <= log.Trimmed && p.Incarnation != 0 && a.owes(p)
	}
	p.Incarnation = 0
	return p, a.endUnknown
}

func (a *Audit) setAsideFound(p ownership.Position, e *shardpb.Entry) {
	item := ledger.PlacedItem(p, e)
	item.Offset, item.MayBeInForce = ledger.RequestOf(e), true // Two branches may each have a write there.
	a.setAsideFor(a.onlyTenant(e), item)
}

// auditHiddenValues does for the values that the index hides what has been done for the others.
func (a *Audit) auditHiddenValues(lacksEntries bool) {
	a.surveyed()
	if a.survey == nil {
		return
	}
	seen, yield := map[uint64]bool{}, a.yield
	defer func() { a.yield = yield }()
	a.yield = func(order uint64, write []byte) { // The files have most values more than once.
		if h := xxh3.Hash(write); !seen[h] {
			seen[h] = true
			yield(order, write)
		}
	}
	auditRecord := a.recordAuditor(func(key []byte, item *shardpb.Item) {
		if a.isHidden(key) {
			item.MayBeInForce = true
			a.setAsideFor(a.onlyTenant(item.Write), item)
		}
	})
	for _, name := range slices.Sorted(maps.Keys(a.survey.tenants)) {
		for _, t := range a.survey.tenants[name] {
			if lacksEntries && a.isHidden(a.Named(schema.Tenants, name)) {
				a.setAsideTenant(name, t)
			}
		}
	}
	a.searchLabels(func(in schema.Table, key, value []byte) {
		switch {
		case in == schema.Records && lacksEntries:
			auditRecord(key, value)
		case in == schema.Settings && lacksEntries && a.isHidden(key):
			a.auditSetting(key, value)
		case in == schema.Condemned && lacksEntries && a.isHidden(key):
			a.auditCondemned(key, value)
		case in == schema.Deferred && a.isHidden(key):
			a.auditDeferred(key, value)
		case in == schema.Ledger && a.isHidden(key):
			a.auditItem(value, true)
		}
	})
	if len(a.opless) == 0 {
		return
	}
	a.searchLabels(func(in schema.Table, key, value []byte) {
		if in != schema.ItemParts {
			return
		}
		name := string(a.Rest(key[:len(key)-1]))
		if item := a.opless[name]; item != nil {
			delete(a.opless, name)
			a.Check(item.Write.UnmarshalVT(value))
			a.setAsideItem(item)
		}
	})
}
