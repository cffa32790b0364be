package reads

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/storage/compression"
)

func (r *Reading) BetterDictionary(of apply.Review) *compression.Dictionary {
	_, t := r.shard.Tenants.Load().Fetch(r.Keyspace(), of.Tenant)
	first, end := r.OfTenant(schema.Records, of.Tenant)
	middle := r.Record(of.Tenant, of.Key)
	records := slices.Concat(r.smallRecords(r.From.Scan, middle, end), r.smallRecords(r.From.ScanBackward, first, middle))
	slices.SortStableFunc(records, func(a, b keyspace.Record) int { return cmp.Compare(b.Seq, a.Seq) })
	var documents [][]byte
	for _, rec := range records[:min(len(records), compression.MostSamples)] {
		documents = append(documents, r.Decompress(of.Tenant, rec.Compressed))
	}
	return compression.Improve(r.Dictionary(of.Tenant, t.Dictionary.Id), documents, r.shard.NameDictionary)
}

// smallRecords returns the first few that a scan comes to.
func (r *Reading) smallRecords(scan func(_, _ []byte, _ func(_, _ []byte) bool) error, start, end []byte) []keyspace.Record {
	var records []keyspace.Record
	size := 0
	r.Check(scan(start, end, func(_, stored []byte) bool {
		if !keyspace.IsStandIn(stored) && compression.Size(keyspace.ParseRecord(stored).Compressed) < compression.LargeBytes {
			records = append(records, keyspace.ParseRecord(slices.Clone(stored)))
		}
		size += len(stored)
		return len(records) < compression.MostSamples && size < apply.ReviewBytes
	}))
	return records
}
