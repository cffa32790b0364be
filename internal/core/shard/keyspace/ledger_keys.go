package keyspace

import (
	"bytes"
	"encoding/binary"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Item returns the key of an item of the ledger.
func (k Keys) Item(name []byte) []byte { return append(k.Start(schema.Ledger, len(name)), name...) }

// LedgerOf returns the span of a tenant's items, or of all if the name is empty.
func (k Keys) LedgerOf(tenant string) (start, end []byte) {
	if tenant == "" {
		return k.Table(schema.Ledger)
	}
	return k.OfTenant(schema.Ledger, tenant)
}

// ItemPart ends the key of a large item's part.
type ItemPart byte

const (
	PartOps  ItemPart = 'o' // an Entry with nothing else
	PartUndo ItemPart = 'u'
)

func (k Keys) ItemPart(name []byte, part ItemPart) []byte {
	return append(append(k.Start(schema.ItemParts, len(name)+1), name...), byte(part))
}

func (k Keys) isItemPart(key []byte) bool { return bytes.HasPrefix(key, k.Start(schema.ItemParts, 0)) }

// ItemNamedBy returns the name of the item that a key holds, or holds a part of. It returns nil for any other key.
func (k Keys) ItemNamedBy(key []byte) (name []byte) {
	switch {
	case bytes.HasPrefix(key, k.Item(nil)):
		return k.Rest(key)
	case k.isItemPart(key):
		return k.Rest(key[:len(key)-1])
	default:
		return nil
	}
}

// SameKeyItems lists the items that would be replayed under one idempotency key.
func (k Keys) SameKeyItems(h KeyHash) []byte {
	return append(k.Start(schema.SameKeyItems, len(h)), h[:]...)
}

// FiledDeletes begins the keys of the items that delete a record.
func (k Keys) FiledDeletes(tenant, key string) []byte {
	h := HashKey(tenant, key)
	return append(k.Start(schema.FiledDeletes, len(h)), h[:]...)
}

func (k Keys) RescuedOps(item *shardpb.Item, key string, offset uint64) []byte {
	h := HashKey(item.Write.Tenant, key)
	return binary.BigEndian.AppendUint64(append(append(k.Start(schema.RescuedOps, len(h)+9), h[:]...), byte(item.Origin)), offset)
}

// Tombstone says that a write deleted a record. A record's newest comes first.
func (k Keys) Tombstone(tenant, key string, seq uint64) []byte {
	h := HashKey(tenant, key)
	return binary.BigEndian.AppendUint64(append(k.Named(schema.Watched, tenant+"\x00d"), h[:]...), ^seq)
}

// Remake says that a write was the replay or the retry of an item of the ledger.
func (k Keys) Remake(tenant string, seq uint64, item []byte) []byte {
	return append(binary.BigEndian.AppendUint64(k.Named(schema.Watched, tenant+"\x00r"), seq), item...)
}

// KeptRetry holds the idempotency record of a write that repeats an item of the ledger.
func (k Keys) KeptRetry(tenant, key string, fingerprint uint64) []byte {
	h := HashKey(tenant, SpareKey(key, fingerprint))
	return append(k.Named(schema.Watched, tenant+"\x00k"), h[:]...)
}

func (k Keys) Mark(tenant string, name []byte) []byte {
	return append(k.Named(schema.Watched, tenant+"\x00m"), name...)
}

// StrandedMarks begins the keys of StrandedMark, which come last in a tenant's part of their table.
func (k Keys) StrandedMarks(tenant string) []byte { return k.Named(schema.Watched, tenant+"\x00s") }

// StrandedMark lists a stranded write under a mark. The newest comes first.
func (k Keys) StrandedMark(tenant string, name []byte, p WritePlace) []byte {
	key := append(k.StrandedMarks(tenant), name...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, ^p.Epoch), ^p.Seq)
}

// KeptLists has a name that no tenant has.
func (k Keys) KeptLists() (start, end []byte) { return k.OfTenant(schema.Deferred, Uncreated) }

func (k Keys) KeptList(item *shardpb.Item) []byte {
	start, _ := k.KeptLists()
	h := HashKey("", string(codec.Encode(item)))
	return append(start, h[:]...)
}
