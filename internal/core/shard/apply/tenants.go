package apply

import (
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// current returns a tenant's row as the batch under way sees it, which must not be changed.
func (c *Change) current(name string) *keyspace.Row {
	t, r := c.entryOf(name)
	if t != nil && t.Draft != nil {
		r = t.Draft
	}
	if c.isLeftover(r) {
		return cache.Absent
	}
	return r
}

// entryOf is cache.Tenants.Fetch. A write asks for its tenant about ten times, so the last entry is tried first.
func (c *Change) entryOf(name string) (t *cache.TenantEntry, r *keyspace.Row) {
	if t = c.lastTenant; t != nil && c.lastTenantIn == c.Tenants && t.Name == name {
		r = t.Behind.Load() // It is nil if the entry has been evicted.
	}
	if r == nil {
		t, r = c.Tenants.Fetch(c.Keyspace(), name)
		c.lastTenant, c.lastTenantIn = t, c.Tenants
	}
	return t, r
}

// isLeftover reports whether a row is one that the store does not have. What an undone tenant has left in it lasts only
// until an eviction or a restart, so no command may see that.
func (c *Change) isLeftover(r *keyspace.Row) bool { return !r.Exists() && !c.BeforeThirdRelease }

// Edit returns a tenant's row, to be changed.
func (c *Change) Edit(name string) *keyspace.Row {
	t, _ := c.entryOf(name)
	if t == nil || t.Draft == nil {
		var stored *keyspace.Row
		t, stored = c.Tenants.Pin(c.Keyspace(), name)
		t.Draft, c.Drafts = new(*stored), append(c.Drafts, t)
	}
	if c.isLeftover(t.Draft) {
		*t.Draft = keyspace.Row{}
	}
	c.noteEdited(t)
	return t.Draft
}

// authority returns the row that says who may write a name: the tenant's, or that of the uncreated tenants.
func (c *Change) authority(name string) *keyspace.Row {
	if r := c.current(name); r.Exists() {
		return r
	}
	return c.current(keyspace.Uncreated)
}

func (c *Change) rowsOf(names ...string) (tenants []keyspace.NamedRow) {
	for _, name := range names {
		tenants = append(tenants, keyspace.NamedRow{Name: name, Row: c.current(name)})
	}
	return tenants
}

// AllTenants is for a shard that has few, and for the entries of release 0.1.0.
func (c *Change) AllTenants() []keyspace.NamedRow {
	tenants, _ := c.tenantsFrom(keyspace.Uncreated, 0)
	return tenants
}

// tenantsFrom returns the tenants that exist from a name on, in order, with the uncreated tenants first. It returns at
// most limit, unless that is zero, and the name of the next if there is one. It leaves the cache as it is.
func (c *Change) tenantsFrom(first string, limit int) (tenants []keyspace.NamedRow, next *string) {
	c.storeRows()
	if first == keyspace.Uncreated {
		tenants = c.rowsOf(keyspace.Uncreated) // That row need not be stored.
	}
	_, end := c.Table(schema.Tenants)
	c.Scan(c.Named(schema.Tenants, first), end, func(key, value []byte) bool {
		switch name := string(c.Rest(key)); {
		case name == keyspace.Uncreated:
		case limit > 0 && len(tenants) == limit:
			next = new(name)
		default:
			tenants = append(tenants, keyspace.NamedRow{Name: name, Row: keyspace.ParseRow(value)})
		}
		return next == nil
	})
	return tenants, next
}

// loadTenants counts the tenants that are stored, and caches as many as fit.
func (c *Change) loadTenants() {
	c.Tenants, c.Census, c.HandoverBytes = cache.NewTenants(c.Keys, c.Shard.TenantMemory, c.Shard.M.Self().BootID), cache.Census{}, 0
	start, end := c.Table(schema.Tenants)
	c.Scan(start, end, func(key, value []byte) bool {
		name, r := string(c.Rest(key)), keyspace.ParseRow(value)
		c.Tenants.Offer(name, r)
		if c.Census.Add(name, r, c.Here, 1); name != keyspace.Uncreated {
			c.HandoverBytes += HandoverBytes(name)
		}
		return true
	})
	if c.Tenants.Find(keyspace.Uncreated) == nil {
		c.Tenants.Offer(keyspace.Uncreated, cache.FirstUncreated(c.Shard.ID))
	}
}

func NameRequest(tenant, idempotencyKey string) uint64 {
	h := keyspace.HashKey(tenant, idempotencyKey)
	return binary.LittleEndian.Uint64(h[:]) | 1
}

// outOfScope judges the scope of the command that is being applied.
func (c *Change) outOfScope(name string) *pb.Error {
	return c.JudgeScope(c.Scope, name, c.current(name), c)
}
