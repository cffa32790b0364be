package cache

import (
	"iter"
	"math/bits"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
)

// Every tenant's row is in the store. A shard caches as many as fit its share of the node's memory for tenants, which
// in most clusters is all of them. Readers and the worker that applies entries fetch a missing row themselves.
// The loop never does: it is told that the row is not cached, and has a worker fetch it.

// TenantMemory is the memory that a node's shards have for caching tenants. Each shard has an equal share.
type TenantMemory struct {
	// Bytes never changes. Zero means that there is no bound.
	Bytes  int
	Shards atomic.Int64
}

func (m *TenantMemory) exceedsShare(bytes int64) bool {
	return m.Bytes > 0 && bytes*m.Shards.Load() > int64(m.Bytes)
}

// TenantEntry is an entry of the cache. It brackets what the store holds between two rows, so that readers need no lock:
// ahead is published before a batch becomes visible, and behind after. Both are nil until the row has been fetched,
// and again once the entry is evicted, so a reader that still holds the entry sees that it has changed.
type TenantEntry struct {
	Name          string
	Behind, Ahead atomic.Pointer[keyspace.Row]
	// Draft is the row as the batch being applied has changed it. The entry is pinned for as long as it has one.
	Draft        *keyspace.Row
	Edited       bool // it is listed in the effects of the Raft entry that is being applied
	pinned, used atomic.Bool
	evicted      bool // under the cache's lock
}

// CachedBytes is the memory that a cached tenant takes: its name, its entry, its row and its slots.
func CachedBytes(name string) int64 { return int64(len(name)) + 224 }

func (t *TenantEntry) setRow(r *keyspace.Row) {
	t.Ahead.Store(r)
	t.Behind.Store(r)
}

// Tenants holds rows of one bank of a shard. Finding one takes no lock. It is an open hash table, which
// costs a miss of the processor's cache where a sync.Map costs five.
type Tenants struct {
	keys   keyspace.Keys
	memory *TenantMemory
	seed   uint64 // random, so that nobody can choose names that collide

	// At most half of the slots are taken, and none is ever emptied. To grow or to evict is to replace them all.
	slots atomic.Pointer[slots]
	// Partial is set before the first eviction. Until then, a tenant that is not cached does not exist.
	Partial atomic.Bool
	// bytes leaves out the entries that are pinned, which count as part of their batch.
	bytes atomic.Int64

	// mu is held to add, fill, pin or evict an entry. The loop never takes it, and nobody holds it while reading the
	// store.
	mu    sync.Mutex
	Count int
}

func NewTenants(k keyspace.Keys, memory *TenantMemory, seed uint64) *Tenants {
	x := &Tenants{keys: k, memory: memory, seed: seed}
	x.slots.Store(new(make(slots, 8)))
	return x
}

// Cached returns a row that the store has reached, or nil if that is not in memory. The entry is nil
// for a tenant that does not exist, unless that had to be fetched.
func (x *Tenants) Cached(name string) (*TenantEntry, *keyspace.Row) {
	switch t := x.Find(name); {
	case t != nil:
		if !t.used.Load() {
			t.used.Store(true)
		}
		return t, t.Behind.Load()
	case x.Partial.Load():
		return nil, nil
	default:
		return nil, Absent
	}
}

// Fetch is like cached, but reads the store if it must. If that fails, the source has the error.
//
// The entry is added before the store is read. Say it were added afterwards: a reader reads acme's row at seq 4, a
// batch then writes seq 5, its entry is evicted, and the reader caches seq 4 for good. As it is, that batch finds the
// reader's entry and fills it first, or else the entry has been evicted and stays empty.
func (x *Tenants) Fetch(src *keyspace.Source, name string) (*TenantEntry, *keyspace.Row) {
	t, r := x.Cached(name)
	if r != nil {
		return t, r
	}
	x.mu.Lock()
	t = x.entry(name)
	x.mu.Unlock()
	return t, x.fill(src, t)
}

// fill reads an entry's row from the store. That does not count in source.fetched, which must be the same on every
// replica.
func (x *Tenants) fill(src *keyspace.Source, t *TenantEntry) *keyspace.Row {
	stored, err := src.From.Get(x.keys.Named(schema.Tenants, t.Name))
	src.Check(err)
	if err != nil {
		return Absent
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if r := t.Behind.Load(); r != nil {
		return r
	}
	r := keyspace.ParseRow(stored)
	if !t.evicted {
		t.setRow(r)
	}
	return r
}

// Pin is like fetch, but always returns an entry, and keeps it cached until unpin.
func (x *Tenants) Pin(src *keyspace.Source, name string) (*TenantEntry, *keyspace.Row) {
	x.mu.Lock()
	t := x.entry(name)
	t.pinned.Store(true)
	x.bytes.Add(-CachedBytes(name))
	x.mu.Unlock()
	if r := t.Behind.Load(); r != nil {
		return t, r
	}
	return t, x.fill(src, t)
}

func (x *Tenants) Unpin(t *TenantEntry) {
	x.bytes.Add(CachedBytes(t.Name))
	t.pinned.Store(false)
}

// Offer caches a row if there is room. It is for loading, when nobody else has the cache yet.
func (x *Tenants) Offer(name string, r *keyspace.Row) {
	if name != keyspace.Uncreated && x.memory.exceedsShare(x.bytes.Load()+CachedBytes(name)) {
		x.Partial.Store(true)
	} else {
		x.add(name, r)
	}
}

// entry finds or adds a tenant's entry. The lock is held.
func (x *Tenants) entry(name string) *TenantEntry {
	if t := x.Find(name); t != nil {
		return t
	}
	x.evictExcess()
	if x.Partial.Load() {
		return x.add(name, nil)
	}
	return x.add(name, Absent)
}

func (x *Tenants) add(name string, r *keyspace.Row) *TenantEntry {
	x.Count++
	if 2*x.Count > len(*x.slots.Load()) {
		x.rebuild()
	}
	t := &TenantEntry{Name: strings.Clone(name)}
	t.setRow(r)
	x.slots.Load().put(x.hash(name), t)
	x.bytes.Add(CachedBytes(name))
	return t
}

// Overfull reports whether there is anything for trim to do.
func (x *Tenants) Overfull() bool {
	return x.memory.exceedsShare(x.bytes.Load() - CachedBytes(keyspace.Uncreated))
}

func (x *Tenants) Trim() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.evictExcess()
}

// evictExcess frees a quarter of the share if the cache exceeds it, first from the entries that nobody has used
// since the last time. The uncreated tenants stay, since the loop needs their row for every creation. The lock is held.
func (x *Tenants) evictExcess() {
	if !x.Overfull() {
		return
	}
	x.Partial.Store(true)
	for range 2 {
		for t := range x.slots.Load().each() {
			idle := !t.used.Swap(false) && !t.pinned.Load() && t.Name != keyspace.Uncreated
			if idle && !t.evicted && x.memory.exceedsShare(x.bytes.Load()*4/3) {
				t.setRow(nil)
				t.evicted, x.Count = true, x.Count-1
				x.bytes.Add(-CachedBytes(t.Name))
			}
		}
	}
	x.rebuild()
}

// rebuild replaces the slots with as many as the count needs, and leaves out the entries that were evicted.
func (x *Tenants) rebuild() {
	rebuilt := make(slots, 2<<bits.Len(uint(x.Count)))
	for t := range x.slots.Load().each() {
		if !t.evicted {
			rebuilt.put(x.hash(t.Name), t)
		}
	}
	x.slots.Store(&rebuilt)
}

func (x *Tenants) hash(name string) uint64 { return max(1, xxh3.HashStringSeed(name, x.seed)) }

// Find returns nil if the tenant has no entry.
func (x *Tenants) Find(name string) *TenantEntry {
	all, hash := *x.slots.Load(), x.hash(name)
	for i := hash; ; i++ {
		s := all.at(i)
		if held := s.hash.Load(); held == 0 {
			return nil
		} else if held == hash && s.tenant.Name == name {
			return s.tenant
		}
	}
}

type slots []slot

// A slot's tenant is stored before its hash, which is zero until then.
type slot struct {
	hash   atomic.Uint64
	tenant *TenantEntry
}

func (all slots) at(i uint64) *slot { return &all[i&uint64(len(all)-1)] }

func (all slots) put(hash uint64, t *TenantEntry) {
	i := hash
	for all.at(i).tenant != nil {
		i++
	}
	all.at(i).tenant = t
	all.at(i).hash.Store(hash)
}

func (all slots) each() iter.Seq[*TenantEntry] {
	return func(yield func(*TenantEntry) bool) {
		for i := range all {
			if t := all[i].tenant; t != nil && !yield(t) {
				return
			}
		}
	}
}
