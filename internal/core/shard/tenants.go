package shard

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/ownership"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// unborn is the name under which a shard keeps the owner of the tenants that do not exist yet. It
// is handed over like any tenant, so the two sides of a cut cannot both create one name.
const unborn = ""

// row is a tenant at one point of its order. A tenant that does not exist has epoch zero.
type row struct {
	home, owner pb.Region
	firstHome   pb.Region
	epoch, seq  uint64
	// The epoch that it was created with, and its creator's count of doubts at the time.
	firstEpoch, firstDoubts uint64
	// Its last write, or its creation.
	lastOrigin pb.Region
	lastOffset uint64
	size       size
	quota      quota
	// largest is the size of the largest document that was ever written to it here. An undo does not lower it,
	// so the regions may differ in it. It only tells admission what a write may cost (MayRead).
	largest uint64
}

func (r *row) exists() bool { return r.epoch != 0 }

func (r *row) appendTo(b []byte) []byte {
	b = append(b, byte(r.home), byte(r.owner), byte(r.firstHome), byte(r.lastOrigin))
	for _, n := range [...]uint64{r.epoch, r.seq, r.lastOffset, r.firstEpoch, r.firstDoubts, uint64(r.size.records), uint64(r.size.bytes), uint64(r.quota), r.largest} {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func parseRow(b []byte) *row {
	r := &row{}
	if len(b) > 4 {
		r.home, r.owner, r.firstHome, r.lastOrigin = pb.Region(b[0]), pb.Region(b[1]), pb.Region(b[2]), pb.Region(b[3])
		var records, bytes uint64
		uvarints(b[4:], &r.epoch, &r.seq, &r.lastOffset, &r.firstEpoch, &r.firstDoubts, &records, &bytes, (*uint64)(&r.quota), &r.largest)
		r.size = size{int64(records), int64(bytes)}
	}
	return r
}

func (s *Shard) describeTenant(name string, r *row) *pb.Tenant {
	return &pb.Tenant{
		Name: name, Home: r.home, Owner: r.owner, Epoch: r.epoch, Seq: r.seq, Shard: s.ID,
		Records: uint64(r.size.records), Bytes: uint64(r.size.bytes), MaxBytes: r.quota.orDefault(s.DefaultMaxBytes).maxBytes(),
	}
}

// tenant brackets what the store holds between two rows, so that readers need no lock: ahead is
// published before a batch becomes visible, and behind after.
type tenant struct {
	name          string
	behind, ahead atomic.Pointer[row]
	// draft is the row as the batch being applied has changed it.
	draft *row
}

var absent = &row{}

// tenants has every tenant of a shard in memory.
type tenants struct {
	nameIndex
	census
}

func newTenants(seed uint64) *tenants {
	ts := &tenants{nameIndex: nameIndex{seed: seed}}
	ts.slots.Store(new(make(slots, 8)))
	return ts
}

// shownTenants is the tenants as the loop and the readers see them. A tenant that the batch under way
// has added is in the index already, with a row that says that it does not exist.
type shownTenants struct {
	index atomic.Pointer[tenants]
	census
}

func (s *shownTenants) show(ts *tenants) {
	if s.census = ts.census; s.index.Load() != ts {
		s.index.Store(ts)
	}
}

// find returns nil if there is no such tenant. Safe from any goroutine, as is row.
func (s *shownTenants) find(name string) *tenant { return s.index.Load().find(name) }

func (s *shownTenants) row(name string) *row {
	if t := s.find(name); t != nil {
		return t.behind.Load()
	}
	return absent
}

// census counts a shard's tenants.
type census struct{ all, owned, away, bytes int }

// TenantWeight returns the memory that a tenant takes: its name, its row, and its places in the two indexes.
func TenantWeight(name string) int { return len(name) + 224 }

// TenantBytes returns the memory that the shard's tenants take.
func (s *Shard) TenantBytes() int { return s.tenants.bytes }

func (c *census) add(name string, r *row, here pb.Region, n int) {
	if name == unborn || !r.exists() {
		return
	}
	c.all, c.bytes = c.all+n, c.bytes+n*TenantWeight(name)
	if r.owner == here {
		c.owned += n
		if r.home != here {
			c.away += n
		}
	}
}

func (ts *tenants) insert(name string, r *row) *tenant {
	t := &tenant{name: strings.Clone(name)}
	t.behind.Store(r)
	t.ahead.Store(r)
	ts.put(t)
	return t
}

// current returns a tenant's row as the batch under way sees it, which must not be changed.
func (ts *tenants) current(name string) *row {
	switch t := ts.find(name); {
	case t == nil:
		return absent
	case t.draft != nil:
		return t.draft
	default:
		return t.ahead.Load()
	}
}

// authority returns the row that says who may write a name: the tenant's, or that of the unborn.
func (ts *tenants) authority(name string) *row {
	if r := ts.current(name); r.exists() {
		return r
	}
	return ts.current(unborn)
}

// names returns the tenants that exist, the unborn included, in order.
func (ts *tenants) names() (names []string) {
	for t := range ts.each() {
		if ts.current(t.name).exists() {
			names = append(names, t.name)
		}
	}
	slices.Sort(names)
	return names
}

// load reads the tenants that are stored.
func (ts *tenants) load(src *source, shard uint32, here pb.Region) {
	start, end := src.table(tableTenants)
	src.scan(start, end, func(key, value []byte) bool {
		t := ts.insert(string(src.rest(key)), parseRow(value))
		ts.add(t.name, t.ahead.Load(), here, 1)
		return true
	})
	if ts.find(unborn) == nil {
		ts.insert(unborn, firstUnborn(shard))
	}
}

// firstUnborn gives half the shards to each region, so that either can create tenants during a cut.
func firstUnborn(shard uint32) *row {
	owner := pb.East + pb.Region(shard%2)
	return &row{home: owner, owner: owner, epoch: ownership.NextEpoch(0, owner)}
}
