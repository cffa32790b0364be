package shard

import (
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/core/storage/cpucache"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A scout reaches a tenant's entry and then its row, which names its dictionary. The way to a record is no longer.
const tenantSteps = 2

// Scouts go ahead of some gets, of any shards (package cpucache). The zero value is ready.
type Scouts struct {
	lines cpucache.Lines
	keys  []byte
	all   []scout
}

type scout struct {
	record  storage.Scout
	slots   slots
	hash    uint64
	tenant  *tenant
	row     *row
	library *compression.Library
}

// Add begins with a get. Safe from any goroutine.
func (ss *Scouts) Add(s *Shard, get *pb.GetRequest) {
	v := s.behind.Load()
	if !v.ready {
		return
	}
	tenants := s.tenants.Load()
	ss.all = append(ss.all, scout{slots: *tenants.slots.Load(), hash: tenants.hash(get.Tenant), library: v.dictionaries.library})
	sc, start := &ss.all[len(ss.all)-1], len(ss.keys)
	ss.keys = v.keys.appendRecord(ss.keys, get.Tenant, get.Key)
	sc.record.Begin(s.group.Store(), ss.keys[start:], &ss.lines)
	cpucache.Want(&ss.lines, sc.slots.at(sc.hash))
}

// Run takes all the steps, and leaves the scouts ready for other gets.
func (ss *Scouts) Run() {
	ss.lines.Load()
	for step := range tenantSteps + compression.ScoutSteps {
		for i := range ss.all {
			ss.all[i].record.Step(&ss.lines)
			ss.all[i].towardDictionary(step, &ss.lines)
		}
		ss.lines.Load()
	}
	clear(ss.all)
	ss.all, ss.keys = ss.all[:0], ss.keys[:0]
}

func (sc *scout) towardDictionary(step int, lines *cpucache.Lines) {
	switch {
	case step == 0:
		for t := range sc.slots.withHash(sc.hash) {
			sc.tenant = t
			break
		}
		cpucache.Want(lines, sc.tenant)
	case sc.tenant == nil:
	case step == 1:
		sc.row = sc.tenant.behind.Load()
		cpucache.Want(lines, sc.row)
		cpucache.WantText(lines, sc.tenant.name)
	case sc.row != nil && sc.row.dictionary.id != 0:
		sc.library.Scout(sc.row.dictionary.id, step-tenantSteps, lines)
	}
}
