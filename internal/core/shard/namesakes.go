package shard

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Namesakes are the ledger's items that carry one idempotency key. Every item that is filed asks
// for them, and so does every write for as long as any item is open, which may be weeks. Nearly
// always there are none, and a sieve says so without the store. They never expire, so it has one generation.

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

// madeAgain reports whether a stranded write has since been made here: under its key, or, if another
// write had taken that, by the forced replay of a namesake. Only receipts say so, since they expire with the key.
func (c *change) madeAgain(w *shardpb.Entry) bool {
	first := c.findReceipt(w.Tenant, w.IdempotencyKey)
	if first == nil {
		return false
	}
	return first.fingerprint == w.Fingerprint || slices.ContainsFunc(c.findNamesakes(hashKey(w.Tenant, w.IdempotencyKey)), func(name []byte) bool {
		var item shardpb.Item
		if !c.load(c.item(name), &item) {
			return false
		}
		forced := c.findReceipt(w.Tenant, ownKey(&item))
		return forced != nil && forced.fingerprint == w.Fingerprint
	})
}

// supersedeNamesakes makes a write close the open items of a key that it is a retry of.
func (c *change) supersedeNamesakes(e *shardpb.Entry, key string) {
	if c.state.StrandedOpen == 0 || key == "" {
		return
	}
	for _, name := range c.findNamesakes(hashKey(e.Tenant, key)) {
		var item shardpb.Item
		resolved := slices.ContainsFunc(e.Resolutions, func(r *shardpb.Resolution) bool { return bytes.Equal(r.Item, name) })
		if !resolved && c.load(c.item(name), &item) && item.State == open && item.Write.Fingerprint == e.Fingerprint {
			e.Resolutions = append(e.Resolutions, &shardpb.Resolution{Item: name, State: superseded})
		}
	}
}
