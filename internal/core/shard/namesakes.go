package shard

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Namesakes are the ledger's items that would be replayed under one idempotency key: a write, and any
// retries and replays of it that were stranded in their turn. Making one of them again closes all.
//
// Every item that is filed asks for them, and so does every write for as long as any item is open,
// which may be weeks. Nearly always there are none, and a sieve says so without the store. They never
// expire, so it has one generation.

// replayKey is the idempotency key of an item's write, or one made up for it if it had none.
func replayKey(item *shardpb.Item) string {
	if key := item.Write.IdempotencyKey; key != "" {
		return key
	}
	return "stranded:" + itemPosition(item).ETag()
}

func (c *change) findNamesakes(h keyHash) (names [][]byte) {
	if !c.shard.filed.mayHold(0, h) {
		return nil
	}
	var namesakes shardpb.Namesakes
	c.load(c.namesakes(h), &namesakes)
	return namesakes.Items
}

func (c *change) addNamesake(h keyHash, name []byte) {
	c.set(c.namesakes(h), codec.Encode(&shardpb.Namesakes{Items: append(c.findNamesakes(h), name)}))
	c.shard.filed.add(0, h)
}

// siftNamesakes takes what follows the table in a key.
func siftNamesakes(s *sieve, key []byte) {
	if len(key) == len(keyHash{}) {
		s.add(0, keyHash(key))
	}
}

// supersedeNamesakes makes a write close the open items that it repeats.
func (c *change) supersedeNamesakes(e *shardpb.Entry) {
	if c.state.StrandedOpen == 0 || e.IdempotencyKey == "" {
		return
	}
	for _, name := range c.findNamesakes(hashKey(e.Tenant, e.IdempotencyKey)) {
		var item shardpb.Item
		if !resolves(e.Resolutions, name) && c.load(c.item(name), &item) && item.State == open && item.Write.Fingerprint == e.Fingerprint {
			e.Resolutions = append(e.Resolutions, &shardpb.Resolution{Item: name, State: superseded, RemadeBy: e.Seq})
		}
	}
}
