package reads

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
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
	region, tables := &pb.DigestResponse{}, map[string]sum{}
	for i, s := range shards {
		region.Tenants += s.GetTenants()
		region.Records += s.GetRecords()
		for _, t := range s.GetTables() {
			total := tables[t.Table]
			total.add(fmt.Append(nil, i), []byte(t.Digest))
			tables[t.Table] = total
		}
	}
	setTables(region, tables)
	return region
}

func describeTables(tables map[string]sum) (described []*pb.TableDigest) {
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		described = append(described, &pb.TableDigest{Table: name, Digest: tables[name].String()})
	}
	return described
}

func setTables(digest *pb.DigestResponse, tables map[string]sum) {
	var all sum
	digest.Tables = describeTables(tables)
	for _, part := range digest.Tables {
		all.add([]byte(part.Table), []byte(part.Digest))
	}
	digest.Digest = all.String()
}

// Digest scans every shared table at one moment, and trusts nothing that is kept in memory.
func (r *Reading) Digest(byTenant bool) *pb.Response {
	r.preferLeader()
	digest, tables, tenants := &pb.DigestResponse{}, map[string]sum{}, tenantDigests{}
	r.atOneMoment(func() {
		for t := range schema.Tables(schema.Shared) {
			var total sum
			r.ScanShared(r.shard.ID, t, func(key, value []byte) bool {
				total.add(key, value)
				if t == schema.Records {
					digest.Records++
				}
				if t == schema.Tenants && string(key) != keyspace.Uncreated {
					digest.Tenants++
				}
				if byTenant && t.ByTenant() {
					tenants.add(t, key, value)
				}
				return r.shard.Ahead.Load().Interruptions == r.View.Interruptions
			})
			if total != (sum{}) || !slices.Contains(schema.AfterThirdRelease, t) {
				tables[t.String()] = total
			}
		}
	})
	setTables(digest, tables)
	digest.ByTenant = tenants.describe(r.shard)
	return &pb.Response{Body: &pb.Response_Digest{Digest: digest}}
}

type tenantDigest struct {
	row             *keyspace.Row
	count           uint64
	records, ledger sum
	others          map[string]sum // by the table's name
}

type tenantDigests map[string]*tenantDigest

func (all tenantDigests) add(in schema.Table, key, value []byte) {
	name, _, _ := bytes.Cut(key, []byte{0})
	if string(name) == keyspace.Uncreated || in == schema.Condemned || in == schema.Deletions {
		return
	}
	t := all[string(name)]
	if t == nil {
		t = &tenantDigest{row: cache.Absent, others: map[string]sum{}}
		all[string(name)] = t
	}
	if in == schema.Tenants {
		t.row = keyspace.ParseRow(value)
	}
	switch in {
	case schema.Records:
		t.count++
		t.records.add(key, value)
	case schema.Ledger, schema.ItemParts:
		t.ledger.add(key, value)
	default:
		total := t.others[in.String()]
		total.add(key, value)
		t.others[in.String()] = total
	}
}

func (all tenantDigests) describe(s *Replica) (described []*pb.TenantDigest) {
	for _, name := range slices.Sorted(maps.Keys(all)) {
		t := all[name]
		described = append(described, &pb.TenantDigest{
			Tenant:        s.DescribeTenant(name, t.row),
			Records:       t.count,
			RecordsDigest: t.records.String(),
			LedgerDigest:  t.ledger.String(),
			Tables:        describeTables(t.others),
		})
	}
	return described
}
