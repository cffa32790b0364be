package shard

import (
	"fmt"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Namesakes are the ledger's items that would be replayed under one idempotency key: a write, and any
// retries and replays of it that were stranded in their turn. They are one write and share one fate:
// making one of them again closes all, and so does discarding one.
//
// Every item that is filed asks for them, and so does every write for as long as any item is open,
// which may be weeks. Nearly always there are none, and a Bloom filter says so without the store. They never
// expire, so it has one generation.

// replayKey is the idempotency key of an item's write, or one made up for it if it had none.
func replayKey(item *shardpb.Item) string {
	if key := item.Write.IdempotencyKey; key != "" {
		return key
	}
	if isRescued(item) {
		return fmt.Sprintf("rescued:%d:%x", item.Write.UnixMs, item.Write.Fingerprint)
	}
	return "stranded:" + itemPosition(item).ETag()
}

func (l *ledger) findNamesakes(c *change, h keyHash) (names [][]byte) {
	if !l.filed.mayHold(0, h) {
		return nil
	}
	var namesakes shardpb.Namesakes
	c.load(c.namesakes(h), &namesakes)
	return namesakes.Items
}

func (l *ledger) addNamesake(c *change, h keyHash, name []byte) {
	c.set(c.namesakes(h), codec.Encode(&shardpb.Namesakes{Items: append(l.findNamesakes(c, h), name)}))
	l.filed.add(0, h)
}

// siftNamesakes takes what follows the table in a key.
func siftNamesakes(s *bloomFilter, key []byte) {
	if len(key) == len(keyHash{}) {
		s.add(0, keyHash(key))
	}
}

// openRepeats returns the names of the open items that a write under that key, or a creation, repeats.
func (l *ledger) openRepeats(c *change, e *shardpb.Entry, key string) (names [][]byte) {
	var candidates [][]byte
	same := func(item *shardpb.Item) bool { return item.Write.Fingerprint == e.Fingerprint }
	if e.Kind == shardpb.Kind_KIND_CREATION {
		created := e.Handovers[0]
		candidates, same = c.watchOf(created.Tenant).Creations, func(item *shardpb.Item) bool { return homeOf(item) == created.Home }
	} else {
		candidates = l.findNamesakes(c, hashKey(e.Tenant, key))
	}
	for _, name := range candidates {
		var item shardpb.Item
		if !resolves(e.Resolutions, name) && c.load(c.item(name), &item) && item.State == open && same(&item) {
			names = append(names, name)
		}
	}
	return names
}

// supersedeRepeats makes a write or a creation close the open items that it repeats.
func (l *ledger) supersedeRepeats(c *change, e *shardpb.Entry) {
	if c.state.StrandedOpen == 0 || e.Kind == shardpb.Kind_KIND_WRITE && e.IdempotencyKey == "" {
		return
	}
	for _, name := range l.openRepeats(c, e, e.IdempotencyKey) {
		e.Resolutions = append(e.Resolutions, &shardpb.Resolution{Item: name, State: superseded, RemadeBy: e.Seq})
	}
}

// discard closes an open item, and with it every other that would make the same write.
func (rs *resolver) discard(c *change, item *shardpb.Item, actor string) {
	e := &shardpb.Entry{Kind: shardpb.Kind_KIND_RESOLUTION}
	for _, name := range rs.ledger.openRepeats(c, item.Write, replayKey(item)) {
		e.Resolutions = append(e.Resolutions, &shardpb.Resolution{Item: name, State: discarded, Actor: actor})
	}
	rs.outbox.append(c, e)
}

// discardedOriginal returns the discarded item that a stranded replay descends from, or nil.
//
// West replays an item and dies. East takes over, finds the item still open, and an operator discards it. The
// replay reaches the ledger only when West returns, and must not outlive the later decision. A client's retry
// that arrives as late stays open: it is the client's own word, and no operator has seen it.
func (s *source) discardedOriginal(item *shardpb.Item) *shardpb.Item {
	for len(item.ReplayOf) > 0 {
		original := &shardpb.Item{}
		if s.load(s.item(item.ReplayOf), original); original.State == discarded {
			return original
		}
		item = original
	}
	return nil
}
