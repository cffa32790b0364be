package shard

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A stranded write may have 4 MiB of operations and 24 MiB of records that it overwrote. Neither ever
// changes, but the item's state does, by an entry of a few bytes. If all were one value, every replica of
// both regions would read and write 28 MiB on its loop to close one item, and one batch can close thousands.
//
// So a large item is stored without those two parts. Each has a key of its own, and is read only when needed.

// largestWholeItem keeps an ordinary item under one key, since a rejoin may file millions.
const largestWholeItem = 4 << 10

// store sets a key to a message.
func (c *change) store(key []byte, m codec.SizedMessage) { c.set(key, codec.Append(c.scratch(), m)) }

// storeNewItem leaves the item as it was given.
func (l *ledgerWriter) storeNewItem(c *change, name []byte, item *shardpb.Item) {
	w := item.Write
	ops, undo := w.Ops, w.Undo
	asked := w.Asked
	if w.SizeVT() > largestWholeItem && !ledger.IsCreation(item) {
		c.set(c.ItemPart(name, keyspace.PartOps), codec.Encode(&shardpb.Entry{Ops: ops, Asked: asked}))
		w.Ops, w.Asked = nil, nil
		if undo != nil {
			c.set(c.ItemPart(name, keyspace.PartUndo), codec.Encode(undo))
			w.Undo = &shardpb.Undo{} // since none at all would say that it is unknown
		}
	}
	c.store(c.Item(name), item)
	w.Ops, w.Undo = ops, undo
	w.Asked = asked
}
