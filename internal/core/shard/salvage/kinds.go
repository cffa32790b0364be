package salvage

import (
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Kinds is what differs between the kinds of entry. Each method fails for a kind that it does not know.
type Kinds interface {
	// Recover tells the audit what would be lost with an entry, by its SetAside and Note methods.
	Recover(a *Audit, p ownership.Position, e *shardpb.Entry, found bool) error
	// NameItem reports whether a lost entry goes to the ledger. If so, it gives it the tenant and epoch of its item.
	NameItem(e *shardpb.Entry) (isItem bool, _ error)
	// SpellOut puts a setting, and what it chose, into an item that has an empty entry.
	SpellOut(item *shardpb.Item, setting *shardpb.Setting) error
}
