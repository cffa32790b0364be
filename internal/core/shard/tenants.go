package shard

import (
	"cmp"
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// uncreated is the name under which a shard keeps the owner of the tenants that do not exist yet. It
// is handed over like any tenant, so the two sides of a cut cannot both create one name.
const uncreated = ""

// row is a tenant at one point of its order. A tenant that does not exist has epoch zero.
type row struct {
	home, owner pb.Region
	firstHome   pb.Region
	creation    uint64
	epoch, seq  uint64
	// The epoch that it was created with, and its creator's count of epoch bumps at the time.
	firstEpoch, firstEpochBumps uint64
	// importedEpochs is how far it has been raised since, only to pass where a stranded import began.
	importedEpochs uint64
	// Its last write, or its creation.
	lastOrigin pb.Region
	lastOffset uint64
	size       size
	quota      quota
	// largest is the size of the largest document that was ever written to it here. An undo does not lower it,
	// so the regions may differ in it. It only tells admission what a write may cost (MayRead).
	largest    uint64
	dictionary tenantDictionary
	// deleted says that the row is only a tombstone, which is handed over like any row until it is purged.
	deleted bool
	// predecessor is where the logs ended when the last tenant of its name was purged, or zeros.
	predecessor logEnds
}

func (r *row) exists() bool { return r.epoch != 0 }

// live reports whether clients have the tenant.
func (r *row) live() bool { return r.exists() && !r.deleted }

func (r *row) appendTo(b []byte) []byte {
	b = append(b, byte(r.home), byte(r.owner), byte(r.firstHome), byte(r.lastOrigin))
	for _, n := range [...]uint64{r.epoch, r.seq, r.lastOffset, r.firstEpoch, r.firstEpochBumps, uint64(r.size.records), uint64(r.size.bytes), uint64(r.quota), r.largest} {
		b = binary.AppendUvarint(b, n)
	}
	tellsOfDeletion := r.deleted || r.predecessor != logEnds{}
	hasDictionary := r.dictionary.count != 0 || tellsOfDeletion
	if r.creation != 0 || r.importedEpochs != 0 || hasDictionary {
		b = binary.AppendUvarint(b, r.creation)
	}
	if r.importedEpochs != 0 || hasDictionary {
		b = binary.AppendUvarint(b, r.importedEpochs)
	}
	if hasDictionary {
		b = r.dictionary.appendTo(b)
	}
	if tellsOfDeletion {
		b = binary.AppendUvarint(binary.AppendUvarint(b, r.predecessor.east), r.predecessor.west)
	}
	if r.deleted {
		b = append(b, 1)
	}
	return b
}

func parseRow(b []byte) *row {
	r := &row{}
	if len(b) > 4 {
		r.home, r.owner, r.firstHome, r.lastOrigin = pb.Region(b[0]), pb.Region(b[1]), pb.Region(b[2]), pb.Region(b[3])
		var records, bytes uint64
		rest := uvarints(b[4:], &r.epoch, &r.seq, &r.lastOffset, &r.firstEpoch, &r.firstEpochBumps, &records, &bytes,
			(*uint64)(&r.quota), &r.largest, &r.creation, &r.importedEpochs)
		r.dictionary, rest = parseTenantDictionary(rest)
		r.deleted = len(uvarints(rest, &r.predecessor.east, &r.predecessor.west)) > 0
		r.size = size{int64(records), int64(bytes)}
	}
	return r
}

func (s *Shard) describeTenant(name string, r *row) *pb.Tenant {
	return &pb.Tenant{
		Name: name, Home: r.home, FirstHome: r.firstHome, Creation: r.creation, Owner: r.owner, Epoch: r.epoch, Seq: r.seq, Shard: s.ID,
		Records: uint64(r.size.records), Bytes: uint64(r.size.bytes), MaxBytes: r.quota.orDefault(s.DefaultMaxBytes).maxBytes(),
		OwnQuota: r.quota != 0,
	}
}

var absent = &row{}

// census counts a shard's tenants, and their bytes.
type census struct {
	all, owned int
	// Those that are foreign have their home in the other region, and are away if they are owned here.
	foreign, away int
	bytes         int64
}

func (c *census) add(name string, r *row, here pb.Region, n int) {
	if name == uncreated || !r.live() {
		return
	}
	c.all += n
	c.bytes += int64(n) * r.size.bytes
	if r.home != here {
		c.foreign += n
	}
	if r.owner == here {
		c.owned += n
		if r.home != here {
			c.away += n
		}
	}
}

// Owner returns the region that may write a tenant, or create it, and the tenant's epoch, which is zero if
// it does not exist. It never reads the store, so if the tenant is not cached it says only that.
func (s *Shard) Owner(tenant string) (owner pb.Region, epoch uint64, cached bool) {
	claimant, cache := s.behind.Load().GetClaimant(), s.tenants.Load()
	switch _, t := cache.cached(tenant); {
	case t == nil:
		return 0, 0, false
	case t.deleted: // Either region can refuse its writes, since the name is not used again until both have purged it.
		return s.region, t.epoch, true
	case t.exists():
		return cmp.Or(claimant, t.owner), t.epoch, true
	}
	if _, t := cache.cached(uncreated); t != nil {
		owner = cmp.Or(claimant, t.owner)
	}
	return owner, 0, true
}

// FetchTenant brings a tenant into the cache, and reports whether the store could be read. It blocks, and is safe from any goroutine.
func (s *Shard) FetchTenant(name string) bool {
	return s.look(func(r *reading) { s.tenants.Load().fetch(&r.source, name) })
}

// current returns a tenant's row as the batch under way sees it, which must not be changed.
func (c *change) current(name string) *row {
	t, r := c.tenants.fetch(&c.source, name)
	if t != nil && t.draft != nil {
		return t.draft
	}
	return r
}

// edit returns a tenant's row, to be changed.
func (c *change) edit(name string) *row {
	t := c.tenants.find(name)
	if t == nil || t.draft == nil {
		var stored *row
		t, stored = c.tenants.pin(&c.source, name)
		t.draft, c.drafts = new(*stored), append(c.drafts, t)
	}
	return t.draft
}

// authority returns the row that says who may write a name: the tenant's, or that of the uncreated tenants.
func (c *change) authority(name string) *row {
	if r := c.current(name); r.exists() {
		return r
	}
	return c.current(uncreated)
}

// namedRow is a tenant as the batch under way sees it.
type namedRow struct {
	name string
	*row
}

func (c *change) rowsOf(names ...string) (tenants []namedRow) {
	for _, name := range names {
		tenants = append(tenants, namedRow{name, c.current(name)})
	}
	return tenants
}

// allTenants is for a shard that has few, and for the entries of release 0.1.0.
func (c *change) allTenants() []namedRow {
	tenants, _ := c.tenantsFrom(uncreated, 0)
	return tenants
}

// tenantsFrom returns the tenants that exist from a name on, in order, with the uncreated tenants first. It returns at
// most limit, unless that is zero, and the name of the next if there is one. It leaves the cache as it is.
func (c *change) tenantsFrom(first string, limit int) (tenants []namedRow, next *string) {
	c.storeRows()
	if first == uncreated {
		tenants = c.rowsOf(uncreated) // That row need not be stored.
	}
	_, end := c.table(schema.Tenants)
	c.scan(c.named(schema.Tenants, first), end, func(key, value []byte) bool {
		switch name := string(c.rest(key)); {
		case name == uncreated:
		case limit > 0 && len(tenants) == limit:
			next = new(name)
		default:
			tenants = append(tenants, namedRow{name, parseRow(value)})
		}
		return next == nil
	})
	return tenants, next
}

// loadTenants counts the tenants that are stored, and caches as many as fit.
func (c *change) loadTenants() {
	c.tenants, c.census, c.handoverBytes = newTenantCache(c.keys, c.shard.tenantMemory, c.shard.m.Self().BootID), census{}, 0
	start, end := c.table(schema.Tenants)
	c.scan(start, end, func(key, value []byte) bool {
		name, r := string(c.rest(key)), parseRow(value)
		c.tenants.offer(name, r)
		if c.census.add(name, r, c.here, 1); name != uncreated {
			c.handoverBytes += HandoverBytes(name)
		}
		return true
	})
	if c.tenants.find(uncreated) == nil {
		c.tenants.offer(uncreated, c.firstUncreated(c.shard.ID))
	}
}

// firstUncreated gives half the shards to each region, so that either can create tenants during a cut.
// A child goes by the founded shard that it descends from.
func (s *source) firstUncreated(shard uint32) *row {
	owner := pb.East + pb.Region(s.descent.GetLayout().AncestorOf(shard, 0)%2)
	return &row{home: owner, owner: owner, epoch: ownership.NextEpoch(0, owner)}
}
