package shard

import (
	"cmp"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (s *shared) describeTenant(name string, r *keyspace.Row) *pb.Tenant {
	return &pb.Tenant{
		Name: name, Home: r.Home, FirstHome: r.FirstHome, Creation: r.Creation, FirstEpoch: r.OriginalEpoch(),
		Owner: r.Owner, Epoch: r.Epoch, Seq: r.Seq, Shard: s.ID,
		Records: uint64(r.Size.Records), Bytes: uint64(r.Size.Bytes), MaxBytes: r.Quota.OrDefault(s.DefaultMaxBytes).MaxBytes(),
		OwnQuota: r.Quota != 0,
	}
}

var absent = &keyspace.Row{}

// census counts a shard's tenants, and their bytes.
type census struct {
	all, owned int
	// Those that are foreign have their home in the other region, and are away if they are owned here.
	foreign, away int
	bytes         int64
}

func (c *census) add(name string, r *keyspace.Row, here pb.Region, n int) {
	if name == keyspace.Uncreated || !r.Live() {
		return
	}
	c.all += n
	c.bytes += int64(n) * r.Size.Bytes
	if r.Home != here {
		c.foreign += n
	}
	if r.Owner == here {
		c.owned += n
		if r.Home != here {
			c.away += n
		}
	}
}

// Owner returns the region that may write a tenant, or create it, and the tenant's epoch, which is zero if
// it does not exist. It never reads the store, so if the tenant is not cached it says only that.
func (s *shared) Owner(tenant string) (owner pb.Region, epoch uint64, cached bool) {
	claimant, cache := s.behind.Load().GetClaimant(), s.tenants.Load()
	switch _, t := cache.cached(tenant); {
	case t == nil:
		return 0, 0, false
	case t.Deleted: // Either region can refuse its writes, since the name is not used again until both have purged it.
		return s.region, t.Epoch, true
	case t.Exists():
		return cmp.Or(claimant, t.Owner), t.Epoch, true
	}
	if _, t := cache.cached(keyspace.Uncreated); t != nil {
		owner = cmp.Or(claimant, t.Owner)
	}
	return owner, 0, true
}

// UnwrittenCreation returns the entry that created a tenant, if that has had no write. Otherwise its offset is zero.
// Like Owner, it never reads the store.
func (s *Shard) UnwrittenCreation(tenant string) (creation ownership.Position, exists, cached bool) {
	_, t := s.tenants.Load().cached(tenant)
	if t == nil {
		return creation, false, false
	}
	if t.Live() && t.Seq == 0 {
		creation = s.ShardState().Position(t.LastOrigin, t.LastOffset)
	}
	return creation, t.Exists(), true
}

// FetchTenant brings a tenant into the cache, and reports whether the store could be read. It blocks, and is safe from any goroutine.
func (s *readable) FetchTenant(name string) bool {
	return s.look(func(r *reading) { s.tenants.Load().fetch(r.Keyspace(), name) })
}

// current returns a tenant's row as the batch under way sees it, which must not be changed.
func (c *change) current(name string) *keyspace.Row {
	t, r := c.tenants.fetch(c.Keyspace(), name)
	if t != nil && t.draft != nil {
		r = t.draft
	}
	if c.isLeftover(r) {
		return absent
	}
	return r
}

// isLeftover reports whether a row is one that the store does not have. What an undone tenant has left in it lasts only
// until an eviction or a restart, so no command may see that.
func (c *change) isLeftover(r *keyspace.Row) bool { return !r.Exists() && !c.beforeThirdRelease }

// edit returns a tenant's row, to be changed.
func (c *change) edit(name string) *keyspace.Row {
	t := c.tenants.find(name)
	if t == nil || t.draft == nil {
		var stored *keyspace.Row
		t, stored = c.tenants.pin(c.Keyspace(), name)
		t.draft, c.drafts = new(*stored), append(c.drafts, t)
	}
	if c.isLeftover(t.draft) {
		*t.draft = keyspace.Row{}
	}
	c.noteEdited(t)
	return t.draft
}

// authority returns the row that says who may write a name: the tenant's, or that of the uncreated tenants.
func (c *change) authority(name string) *keyspace.Row {
	if r := c.current(name); r.Exists() {
		return r
	}
	return c.current(keyspace.Uncreated)
}

func (c *change) rowsOf(names ...string) (tenants []keyspace.NamedRow) {
	for _, name := range names {
		tenants = append(tenants, keyspace.NamedRow{Name: name, Row: c.current(name)})
	}
	return tenants
}

// allTenants is for a shard that has few, and for the entries of release 0.1.0.
func (c *change) allTenants() []keyspace.NamedRow {
	tenants, _ := c.tenantsFrom(keyspace.Uncreated, 0)
	return tenants
}

// tenantsFrom returns the tenants that exist from a name on, in order, with the uncreated tenants first. It returns at
// most limit, unless that is zero, and the name of the next if there is one. It leaves the cache as it is.
func (c *change) tenantsFrom(first string, limit int) (tenants []keyspace.NamedRow, next *string) {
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
func (c *change) loadTenants() {
	c.tenants, c.census, c.handoverBytes = newTenantCache(c.Keys, c.shard.tenantMemory, c.shard.m.Self().BootID), census{}, 0
	start, end := c.Table(schema.Tenants)
	c.Scan(start, end, func(key, value []byte) bool {
		name, r := string(c.Rest(key)), keyspace.ParseRow(value)
		c.tenants.offer(name, r)
		if c.census.add(name, r, c.here, 1); name != keyspace.Uncreated {
			c.handoverBytes += HandoverBytes(name)
		}
		return true
	})
	if c.tenants.find(keyspace.Uncreated) == nil {
		c.tenants.offer(keyspace.Uncreated, firstUncreated(c.shard.ID))
	}
}

// firstUncreated gives half the shards to each region.
func firstUncreated(shard uint32) *keyspace.Row {
	owner := pb.East + pb.Region(shard%2)
	return &keyspace.Row{Home: owner, Owner: owner, Epoch: ownership.NextEpoch(0, owner)}
}
