package keyspace

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Keys builds the keys of one bank of a shard: its prefix, a byte for the bank and the table, and what
// that table is keyed by. Nothing after the prefix says which region stores the key, so one region's
// snapshot can seed the other.
//
// A shard has two banks, each a range of keys with room for every table. One is in use. The other is empty, except
// while a re-seed stages the other region's snapshot there, or keeps the old keys there (shard/apply/reseed_staging.go). The shard's
// state, which says which is which, lies outside both.
type Keys struct {
	Prefix []byte
	Bank   byte // zero or secondBank
}

// SecondBank is the bit of a table's byte that puts it in the second bank.
const SecondBank = 0x80

// Start returns the start of a table's keys, with room for so many more bytes.
func (k Keys) Start(t schema.Table, room int) []byte {
	return k.AppendStart(make([]byte, 0, len(k.Prefix)+1+room), t)
}

func (k Keys) AppendStart(b []byte, t schema.Table) []byte {
	return append(append(b, k.Prefix...), k.Bank|byte(t))
}

// Span returns the range of all the bank's tables.
func (k Keys) Span() (start, end []byte) { return k.Start(schema.First, 0), k.Start(schema.Last+1, 0) }

// Holds reports whether a key is in this bank.
func (k Keys) Holds(key []byte) bool {
	start, end := k.Span()
	return engine.Range{Start: start, End: end}.Contains(key)
}

// TableOf takes a key of either bank.
func (k Keys) TableOf(key []byte) schema.Table { return schema.Table(key[len(k.Prefix)] &^ SecondBank) }

func (k Keys) OtherBank() Keys { return Keys{k.Prefix, k.Bank ^ SecondBank} }

// StateKey is the same for both banks.
func (k Keys) StateKey() []byte { return append(slices.Clip(k.Prefix), 0) }

// Portable returns a copy of a key that names neither the shard nor the bank, and Local undoes that.
func (k Keys) Portable(key []byte) []byte {
	return append([]byte{key[len(k.Prefix)] &^ SecondBank}, k.Rest(key)...)
}

func (k Keys) Local(portable []byte) []byte {
	return append(k.Start(TableOf(portable), len(portable)-1), portable[1:]...)
}

// IsPortable reports whether local would put a key inside the bank.
func IsPortable(key []byte) bool {
	return len(key) > 0 && schema.First <= TableOf(key) && TableOf(key) <= schema.Last
}

func TableOf(portable []byte) schema.Table { return schema.Table(portable[0]) }

// Table returns the range of a table's keys.
func (k Keys) Table(t schema.Table) (start, end []byte) { return k.Start(t, 0), k.Start(t+1, 0) }

// Named returns the key of a name in a table.
func (k Keys) Named(t schema.Table, name string) []byte {
	return append(k.Start(t, len(name)), name...)
}

// Rest strips the prefix and the table.
func (k Keys) Rest(key []byte) []byte { return key[len(k.Prefix)+1:] }

// OfTenant returns the span of a table whose keys begin with a tenant and a 0.
func (k Keys) OfTenant(t schema.Table, tenant string) (start, end []byte) {
	return k.Named(t, tenant+"\x00"), k.Named(t, tenant+"\x01")
}

// Tombstones returns the span of all of a tenant's.
func (k Keys) Tombstones(tenant string) (start, end []byte) {
	return k.Named(schema.Watched, tenant+"\x00d"), k.Named(schema.Watched, tenant+"\x00e")
}

// Past returns a key after every key that is the given one followed by text.
func Past(prefix []byte) []byte { return append(prefix[:len(prefix):len(prefix)], 0xff) }

// LackingKey returns the portable key of the note for a portable key.
func LackingKey(portable []byte) []byte { return append([]byte{byte(schema.Lacking)}, portable...) }

// WellFormed reports whether a piece of a re-seed has a value for each key, and only keys that lie in a bank.
func WellFormed(s *shardpb.Seed) bool {
	return len(s.Keys) == len(s.Values) && !slices.ContainsFunc(s.Keys, func(key []byte) bool { return !IsPortable(key) })
}

// SecondBankInUse is for a shard that has lost its state. A re-seed leaves no tenants in the old bank, and brings them
// nearly last. But the damage may have taken them too, and then the summary decides. If that is missing, there is only
// an empty bank to go by.
func SecondBankInUse(prefix []byte, bySummary bool, hasKeys func(start, end []byte) bool) bool {
	first, second := Keys{Prefix: prefix}, Keys{Prefix: prefix, Bank: SecondBank}
	if inFirst, inSecond := hasKeys(first.Table(schema.Tenants)), hasKeys(second.Table(schema.Tenants)); inFirst != inSecond {
		return inSecond
	}
	return hasKeys(second.Span()) && (bySummary || !hasKeys(first.Span()))
}

// ReassembledKeys have no values to lose, and go only with their bank. They lie on either side of the records, so
// rarely in one page of the index.
func (k Keys) ReassembledKeys() [][]byte {
	return [][]byte{k.Named(schema.Reassembled, "reassembled"), k.Named(schema.ReassembledSpare, "reassembled")}
}

// Dispensable reports whether a shard can work without a value, at no cost beyond that value.
func (k Keys) Dispensable(key []byte) bool {
	return k.OtherBank().Holds(key) || k.Holds(key) && k.TableOf(key).Dispensable()
}

// BankOf returns the keys of the bank that a shard's state names.
func BankOf(prefix []byte, state *shardpb.State) Keys {
	k := Keys{Prefix: prefix}
	if state.SecondBank {
		k.Bank = SecondBank
	}
	return k
}
