package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
)

// Items are filed in the order of a log, and replayed in that of their tenants. So in a ledger that outgrows memory
// each replay would wait for the disk three times: for its item, its record and its key. The other region would wait
// once. The worker that waits is the one that applies clients' writes.

// ItemsPrefetched is as many as the store fetches of one range.
const ItemsPrefetched = 128

// prefetch waits for the disk once, for all that add names. It does nothing while reads find what they need in memory.
func (c *Change) prefetch(add func(*storage.Space, *storage.Prefetch)) {
	space := c.Shard.Group.Store()
	if p := space.Store().NewPrefetch(); p != nil {
		p.Urgent = c.Trial == nil
		add(space, p)
		p.Run()
	}
}

// scanPrefetching is scan for a caller that expects to visit so many keys.
func (c *Change) scanPrefetching(start, end []byte, expected int, visit func(key, value []byte) bool) {
	for start != nil && c.Err == nil {
		from, left := start, ItemsPrefetched
		if expected > 0 {
			left = min(left, expected)
		}
		expected -= left
		c.prefetch(func(space *storage.Space, p *storage.Prefetch) { space.PrefetchRange(p, from, end, left, false) })
		start = nil
		c.Scan(from, end, func(key, value []byte) bool {
			more := visit(key, value)
			left--
			if more && left == 0 {
				start = slices.Concat(key, []byte{0})
			}
			return more && left > 0
		})
	}
}

// prefetchRecordsOf is for those that some items write, and for their lists of same-key items.
// It leaves any error for their replays to meet.
func (c *Change) prefetchRecordsOf(names [][]byte) {
	c.prefetch(func(space *storage.Space, p *storage.Prefetch) {
		s := c.Apart()
		for _, name := range names {
			var item shardpb.Item
			if s.Load(s.Item(name), &item) && item.Write != nil {
				space.PrefetchKey(p, c.SameKeyItems(keyspace.HashKey(item.Write.Tenant, rules.ReplayKey(&item))))
			}
			for _, op := range item.Write.GetOps() {
				space.PrefetchKey(p, c.Record(item.Write.Tenant, op.Key))
			}
		}
	})
}

// prefetchResolved is for the items that some entries of the other region close.
func (c *Change) prefetchResolved(entries [][]byte) {
	c.prefetch(func(space *storage.Space, p *storage.Prefetch) {
		for _, raw := range entries {
			var e shardpb.Entry
			_ = e.UnmarshalVTUnsafe(raw) // The inbox will say what is wrong.
			for _, r := range e.Resolutions {
				space.PrefetchKey(p, c.Item(r.Item))
			}
		}
	})
}

// undosPrefetched leaves room for several generations of each key, which a filter lets through until it has been rebuilt.
const undosPrefetched = 64

// prefetchUndone is for the idempotency records of some entries of the outbox, which an undo is about to drop. They lie
// in the order of their hashes, and nothing has read them since they were written. It leaves any error for the undo to meet.
func (c *Change) prefetchUndone(first, last uint64) {
	c.prefetch(func(space *storage.Space, p *storage.Prefetch) {
		s, bytes := c.Apart(), 0
		s.Runs(c.Log(c.Here), first, func(r keyspace.Run) bool {
			for offset := max(first, r.First); offset <= last && r.Holds(offset); offset++ {
				raw := r.From(offset)[0]
				bytes += len(raw)
				tenant, key := codec.BytesField(raw, entryFields.tenant), codec.BytesField(raw, entryFields.idempotencyKey)
				h := keyspace.HashKey(lentString(tenant), lentString(key))
				for generation := range c.BloomFilter.GenerationsWith(h, c.State) {
					space.PrefetchKey(p, c.IdempotencyRecord(generation, h))
				}
			}
			return r.First+uint64(len(r.Items)) <= last && bytes < keyspace.ReadBackBytes
		})
	})
}
