package shard

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A stranded write may have 4 MiB of operations and 24 MiB of records that it overwrote. Neither ever
// changes, but the item's state does, by an entry of a few bytes. If all were one value, every replica of
// both regions would read and write 28 MiB on its loop to close one item, and one batch can close thousands.
//
// So a large item is stored without those two parts. Each has a key of its own, and is read only when needed.

// largestWholeItem keeps an ordinary item under one key, since a rejoin may file millions.
const largestWholeItem = 4 << 10

// itemPart ends the key of a large item's part.
type itemPart byte

const (
	partOps  itemPart = 'o' // an Entry with nothing else
	partUndo itemPart = 'u'
)

// storeNewItem leaves the item as it was given.
func (l *ledger) storeNewItem(c *change, name []byte, item *shardpb.Item) {
	w := item.Write
	ops, undo := w.Ops, w.Undo
	asked := w.Asked
	if w.SizeVT() > largestWholeItem && !isCreation(item) {
		c.set(c.itemPart(name, partOps), codec.Encode(&shardpb.Entry{Ops: ops, Asked: asked}))
		w.Ops, w.Asked = nil, nil
		if undo != nil {
			c.set(c.itemPart(name, partUndo), codec.Encode(undo))
			w.Undo = &shardpb.Undo{} // since none at all would say that it is unknown
		}
	}
	c.set(c.item(name), codec.Encode(item))
	w.Ops, w.Undo = ops, undo
	w.Asked = asked
}

// hasOps is true also of a write that only checked its records.
func hasOps(w *shardpb.Entry) bool { return len(w.Ops) > 0 || w.Asked != nil }

// loadOps gives a stored item its operations, if it lacks them. It must not be stored again afterwards.
// If a re-seed has gone without that part (lacking.go), the item is left with none, and is marked as incomplete.
func (s *source) loadOps(item *shardpb.Item) {
	if !hasOps(item.Write) && !isCreation(item) && !item.Emptied {
		if !s.load(s.itemPart(nameOf(item), partOps), item.Write) { // decoding adds to what a message has
			item.Write.Incomplete = true
		}
	}
}

// loadParts is like loadOps, but adds what the write overwrote as well.
func (s *source) loadParts(item *shardpb.Item) {
	s.loadOps(item)
	if undo := item.Write.Undo; undo != nil && len(undo.Before) == 0 {
		s.load(s.itemPart(nameOf(item), partUndo), undo)
	}
}

func nameOf(item *shardpb.Item) []byte { return itemName(itemPosition(item), item.Write) }

// reopened returns a stored item as it was before anything was decided about it.
func reopened(stored []byte) []byte {
	item := &shardpb.Item{}
	if item.UnmarshalVT(stored) != nil {
		return nil
	}
	item.State, item.ResolvedBy, item.ResolvedUnixMs = open, "", 0
	item.RemadeBy, item.Replaced, item.Beneath, item.StrandedDiscardBy = 0, 0, nil, nil
	item.Order, item.Displaced = 0, false
	return codec.Encode(item)
}
