package ledger

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Name sorts a tenant's items in the order they were written. In base64 it is the item's id.
func Name(p ownership.Position, e *shardpb.Entry) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(Prefix(e.Tenant, e.Epoch, e.Seq), p.Incarnation), p.Offset)
}

// Prefix begins the names of the items with one epoch and seq.
func Prefix(tenant string, epoch, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append([]byte(tenant), 0), epoch), seq)
}

// NameOf returns what an item is keyed by.
func NameOf(item *shardpb.Item) []byte { return Name(PositionOf(item), item.Write) }

// EpochOf reads the epoch that Name wrote.
func EpochOf(name []byte) uint64 {
	_, numbers, _ := bytes.Cut(name, []byte{0})
	return binary.BigEndian.Uint64(numbers)
}

// BranchOf is the same for the items that one takeover cut off one region's log. They may be of several
// epochs and terms, if that region had taken over in turn and then lost to its rival.
func BranchOf(item *shardpb.Item) []byte {
	return binary.AppendUvarint([]byte{byte(item.Origin)}, item.StrandedBy)
}

// SameBranch reports whether one takeover stranded both items, from one region.
func SameBranch(a, b *shardpb.Item) bool { return a.Origin == b.Origin && a.StrandedBy == b.StrandedBy }

// StrandedBy returns the term of the takeover that cut a branch off.
func StrandedBy(branch []byte) (term uint64) {
	keyspace.Uvarints(branch[1:], &term)
	return term
}

var IDSpelling = base64.RawURLEncoding.Strict()

// ParseID returns the name that an item's public ID spells.
func ParseID(id string) (name []byte, tenant string, ok bool) {
	name, err := IDSpelling.DecodeString(id)
	tenant, _, ok = strings.Cut(string(name), "\x00")
	return name, tenant, ok && err == nil && tenant != keyspace.Uncreated
}
