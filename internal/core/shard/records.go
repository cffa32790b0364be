package shard

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// The cache never holds a record that the store has replaced. A change moves its tenants' rows ahead,
// then takes its records out of the cache, and only then reaches the store. A reader puts a record in
// only if its tenant's row has not moved since before it read, and checks that under the cache's lock:
// so either the change sees what the reader put, or the reader sees the change. Whatever replaces
// records in any other way counts as an interruption, which changes the realm.

func (s *Shard) realm(v *view) realm { return realm(uint64(s.copy)<<32 + v.interruptions) }

// storedRecord returns a record that is no older than the row shown, or nil.
func (r *reading) storedRecord(key []byte, t *tenant, shown *row) []byte {
	in := r.shard.realm(r.view)
	spot := r.shard.cache.open(in, key)
	stored := spot.get()
	if spot.close(); stored != nil {
		return stored
	}
	if stored = r.get(key); stored != nil {
		spot = r.shard.cache.open(in, key)
		defer spot.close()
		if t.ahead.Load() == shown {
			spot.put(stored)
		}
	}
	return stored
}

// storedRecord returns a record as the batch has left it, or nil.
func (c *change) storedRecord(tenant, name string) []byte {
	key := c.record(tenant, name)
	if t := c.tenants.find(tenant); t != nil && t.draft == nil && !c.interrupted {
		spot := c.shard.cache.open(c.realm, key)
		stored := spot.get()
		if spot.close(); stored != nil {
			return stored
		}
	}
	return c.get(key)
}

// replaced is a record that a change has set or deleted.
type replaced struct {
	key, stored []byte
	cached      bool
}

// setRecord stores a record, which it keeps, or deletes it if stored is empty.
func (c *change) setRecord(tenant, name string, stored []byte) {
	key := c.record(tenant, name)
	if len(stored) == 0 {
		c.delete(key)
	} else {
		c.set(key, stored)
	}
	c.replaced = append(c.replaced, replaced{key: key, stored: stored})
}

// uncache runs once the rows are ahead. It goes backward, so that a record's last value is the one noted.
//
// Until the cache has filled, a record displaces nothing, so it goes in before any reader asks. That
// is only done where a reader could have put it in.
func (c *change) uncache() {
	warms, noted := !c.interrupted && c.shard.behind.Load().readable(), map[uint64]bool{}
	for i, r := range slices.Backward(c.replaced) {
		spot := c.shard.cache.open(c.realm, r.key)
		c.replaced[i].cached = spot.remove()
		if warms && spot.filling() {
			h := xxh3.Hash(r.key)
			c.replaced[i].cached, noted[h] = !noted[h], true
		}
		spot.close()
	}
}

// recache puts back the records that were noted, once the store has them.
func (c *change) recache() {
	for _, r := range c.replaced {
		if r.cached && len(r.stored) > 0 {
			spot := c.shard.cache.open(c.realm, r.key)
			spot.put(r.stored)
			spot.close()
		}
	}
}
