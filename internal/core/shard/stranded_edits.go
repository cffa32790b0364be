package shard

import (
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
)

// A stranded edit has the conflict `earlier` only behind the stranded writes that it would conflict with (marks.go).
// Adds do not wait for each other, so an order that is out of stock, or is discarded, holds up no later order.
//
// To find those writes by going back through a counter's items would take time in the square of their number. So filing
// a write lists it under each mark that it left. A put is listed only if an edit found it, as that edit's base, so that
// filing plain writes costs no more than before. The lists do not depend on the order of filing, and end with
// the watch.

var recordsBase = fieldMark{edit.Root, markBase}

// strandedMark lists a stranded write under a mark. The newest comes first.
func (k keys) strandedMark(tenant string, name []byte, p itemPlace) []byte {
	key := append(k.named(schema.Watched, tenant+"\x00s"), name...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, ^p.epoch), ^p.seq)
}

// listEdits is for a new item.
func (c *change) listEdits(item *shardpb.Item) {
	w, own := item.Write, placeOf(item)
	if w.Asked == nil || w.Seq == 0 {
		return
	}
	edited := c.editedBy(w)
	for i, op := range w.Ops {
		if edited[op.Key] == nil {
			continue
		}
		listing := func(m fieldMark, p itemPlace) []byte {
			return c.strandedMark(w.Tenant, m.name(w.Tenant, op.Key), p)
		}
		for _, m := range append(marksLeft(edited[op.Key]), recordsOwn) {
			c.set(listing(m, own), listed)
		}
		if asBase := listing(recordsBase, own); c.get(asBase) != nil { // The next edit was filed first.
			c.delete(asBase)
		}
		if i >= len(w.Undo.GetBefore()) {
			continue
		}
		if found := parseRecord(w.Undo.Before[i]).place(); c.get(listing(recordsOwn, found)) == nil {
			c.set(listing(recordsBase, found), listed)
		}
	}
}

// listed is not empty, so that a get can tell it from nothing.
var listed = []byte{1}

// followsUnmade reports whether the item's edits of a record came after a stranded write that has not been made again,
// and that put the record or left one of these marks.
func (j judging) followsUnmade(key string, minded []fieldMark) bool {
	w := j.item.Write
	return slices.ContainsFunc(append(minded, recordsBase), func(m fieldMark) bool {
		var last itemPlace
		name := m.name(w.Tenant, key)
		start := j.strandedMark(w.Tenant, name, itemPlace{epoch: w.Epoch, seq: w.Seq - 1})
		j.scan(start, j.strandedMark(w.Tenant, name, itemPlace{}), func(key, _ []byte) bool {
			last.epoch = ^binary.BigEndian.Uint64(key[len(key)-16:])
			last.seq = ^binary.BigEndian.Uint64(key[len(key)-8:])
			return false
		})
		return last.seq > j.fork && j.isUnmadeInBranch(last)
	})
}

func (j judging) isUnmadeInBranch(p itemPlace) (unmade bool) {
	tenant := j.item.Write.Tenant
	start, end := j.keys.item(itemPrefix(tenant, p.epoch, p.seq)), j.keys.item(itemPrefix(tenant, p.epoch, p.seq+1))
	j.scan(start, end, func(_, value []byte) bool {
		other := &shardpb.Item{}
		j.check(other.UnmarshalVTUnsafe(value))
		unmade = j.err == nil && j.earlierInBranch(other) && (other.State == open || other.State == discarded)
		return !unmade
	})
	return unmade
}
