package shard

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/schema"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// sum is a hash of a set of keys and values, whatever their order.
type sum struct{ hi, lo uint64 }

func (s *sum) add(key, value []byte) {
	h := xxh3.Hash128Seed(value, xxh3.Hash(key))
	s.hi, s.lo = s.hi+h.Hi, s.lo+h.Lo
}

func (s sum) String() string { return fmt.Sprintf("%016x%016x", s.hi, s.lo) }

// CombineDigests returns the digest of a region from those of its shards, in order.
func CombineDigests(shards []*pb.DigestResponse) *pb.DigestResponse {
	var all sum
	region := &pb.DigestResponse{}
	for i, s := range shards {
		all.add(fmt.Append(nil, i), []byte(s.GetDigest()))
		region.Tenants += s.GetTenants()
		region.Records += s.GetRecords()
	}
	region.Digest = all.String()
	return region
}

type tenantDigest struct {
	row             *row
	count           uint64
	records, ledger sum
}

// digestPageTenants is how many tenants a digest has in memory at a time.
const digestPageTenants = 1000

// digest scans what is stored, and trusts nothing that is kept in memory.
func (r *reading) digest(byTenant bool) *pb.Response {
	r.preferLeader()
	var all sum
	digest := &pb.DigestResponse{}
	r.eachTenantDigest(func(name string, t *tenantDigest) {
		all.add([]byte(name), fmt.Append(t.row.appendTo(nil), t.records, t.ledger))
		if name == uncreated {
			return
		}
		if digest.Records += t.count; t.row.exists() {
			digest.Tenants++
		}
		if byTenant {
			digest.ByTenant = append(digest.ByTenant, &pb.TenantDigest{
				Tenant: r.shard.describeTenant(name, t.row), Records: t.count, RecordsDigest: t.records.String(), LedgerDigest: t.ledger.String(),
			})
		}
	})
	digest.Digest = all.String()
	return &pb.Response{Body: &pb.Response_Digest{Digest: digest}}
}

// eachTenantDigest visits the tenants in order, as they are at one moment.
func (r *reading) eachTenantDigest(visit func(name string, t *tenantDigest)) {
	r.atOneMoment(func() {
		// The row of the uncreated tenants is stored only once it has been handed over.
		tenants := map[string]*tenantDigest{uncreated: {row: firstUncreated(r.shard.ID)}}
		for from := ""; ; clear(tenants) {
			from = r.digestPage(tenants, from)
			for _, name := range slices.Sorted(maps.Keys(tenants)) {
				visit(name, tenants[name])
			}
			if from == "" {
				return
			}
		}
	})
}

// digestPage adds up the next tenants from a name on. It returns the name that follows them, if there is one.
func (r *reading) digestPage(tenants map[string]*tenantDigest, from string) (next string) {
	scan := func(in schema.Table, add func(t *tenantDigest, key, value []byte)) {
		_, end := r.table(in)
		if next != "" {
			end = r.named(in, next)
		}
		r.scan(r.named(in, from), end, func(key, value []byte) bool {
			name, _, _ := bytes.Cut(r.rest(key), []byte{0})
			if in == schema.Tenants && len(tenants) == digestPageTenants {
				next = string(name)
				return false
			}
			if tenants[string(name)] == nil {
				tenants[string(name)] = &tenantDigest{row: absent}
			}
			add(tenants[string(name)], r.rest(key), value)
			return r.shard.ahead.Load().interruptions == r.view.interruptions
		})
	}
	scan(schema.Tenants, func(t *tenantDigest, _, value []byte) {
		t.row = parseRow(value)
		t.row.largest = 0 // regions with the same records may differ in it
	})
	scan(schema.Records, func(t *tenantDigest, key, value []byte) {
		t.count++
		t.records.add(key, value)
	})
	for _, in := range []schema.Table{schema.Ledger, schema.ItemParts} {
		scan(in, func(t *tenantDigest, key, value []byte) { t.ledger.add(key, value) })
	}
	return next
}
