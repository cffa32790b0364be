package shard

import (
	"cmp"
	"os"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A tenant gets a dictionary in one of two ways. A large commit is its own sample, and brings one (compress.go). For a
// tenant that writes a record at a time, the leader now and then holds a review: it reads the newest records around the
// one that was just written, and proposes a dictionary if that would be clearly better for them. The tenant's seq says
// when, so nothing is kept in memory for a tenant, and a new leader has nothing to catch up on.

const (
	// Reviews come at each power of two from firstReview, and then every reviewGap writes.
	firstReview  = 16
	firstRenewal = 64
	reviewGap    = 1024
	// reviewBytes bounds what a review reads on either side of the record.
	reviewBytes = 128 << 10
)

var noTraining = os.Getenv("HP_NO_TRAINING") != ""

// review names the record around which a tenant's documents are to be looked at.
type review struct{ tenant, key string }

// noteReview follows each write that this region accepts. It changes nothing that replicas must agree on.
func (c *change) noteReview(e *shardpb.Entry) {
	due := e.Seq >= firstReview && (e.Seq&(e.Seq-1) == 0 || e.Seq%reviewGap == 0)
	if noTraining || !due || !c.leading || len(e.Ops) == 0 {
		return
	}
	t := c.current(e.Tenant)
	tooSmall := t.Size.Records < compression.FewestSamples || t.Size.Bytes < compression.FewestSampleBytes
	if tooSmall || !t.MayRenewDictionary() {
		return
	}
	if id := t.Dictionary.Id; id == 0 || e.Seq >= firstRenewal && !suits(c.Dictionaries.Cached(e.Tenant, id), e.Ops) {
		c.reviews = append(c.reviews, review{strings.Clone(e.Tenant), strings.Clone(e.Ops[0].Key)})
	}
}

// suits reports whether a dictionary, which may be nil, has compressed some operations about as well as its samples.
func suits(d *compression.Dictionary, ops []*pb.Op) bool {
	compressed, plain := smallBytes(ops)
	return d != nil && d.Suits(compressed, plain)
}

// smallBytes adds up the documents that a dictionary could compress.
func smallBytes(ops []*pb.Op) (compressed, plain int) {
	for _, op := range ops {
		if size := compression.Size(op.Value); size < compression.LargeBytes {
			compressed += len(op.Value)
			plain += size
		}
	}
	return compressed, plain
}

// mostWaitingReviews bounds a shard's queue. A tenant whose review is dropped has another later.
const mostWaitingReviews = 16

// queueReviews runs on the loop. A shard holds one review at a time.
func (s *Shard) queueReviews(reviews []review) {
	idle := len(s.reviews) == 0
	s.reviews = append(s.reviews, reviews[:min(len(reviews), mostWaitingReviews-len(s.reviews))]...)
	if idle {
		s.holdReview()
	}
}

func (s *Shard) holdReview() {
	if len(s.reviews) == 0 {
		return
	}
	of := s.reviews[0]
	var better *compression.Dictionary
	var read bool
	s.m.Go(func() {
		read = s.look(func(r *reading) { better = r.betterDictionary(of) })
	}, func() {
		if read && better != nil && s.status.Leading && !s.DiskFull() {
			d := &shardpb.TenantDictionary{Tenant: of.tenant, Stored: better.Bytes()}
			s.Propose(&shardpb.Command{Body: &shardpb.Command_TenantDictionary{TenantDictionary: d}}, func(Result) {})
		}
		s.reviews = slices.Delete(s.reviews, 0, 1)
		s.holdReview()
	})
}

func (r *reading) betterDictionary(of review) *compression.Dictionary {
	_, t := r.shard.tenants.Load().fetch(&r.Source, of.tenant)
	first, end := r.OfTenant(schema.Records, of.tenant)
	middle := r.Record(of.tenant, of.key)
	records := slices.Concat(r.smallRecords(r.From.Scan, middle, end), r.smallRecords(r.From.ScanBackward, first, middle))
	slices.SortStableFunc(records, func(a, b keyspace.Record) int { return cmp.Compare(b.Seq, a.Seq) })
	var documents [][]byte
	for _, rec := range records[:min(len(records), compression.MostSamples)] {
		documents = append(documents, r.Decompress(of.tenant, rec.Compressed))
	}
	return compression.Improve(r.Dictionary(of.tenant, t.Dictionary.Id), documents, r.shard.nameDictionary)
}

// smallRecords returns the first few that a scan comes to.
func (r *reading) smallRecords(scan func(_, _ []byte, _ func(_, _ []byte) bool) error, start, end []byte) []keyspace.Record {
	var records []keyspace.Record
	size := 0
	r.Check(scan(start, end, func(_, stored []byte) bool {
		if !keyspace.IsStandIn(stored) && compression.Size(keyspace.ParseRecord(stored).Compressed) < compression.LargeBytes {
			records = append(records, keyspace.ParseRecord(slices.Clone(stored)))
		}
		size += len(stored)
		return len(records) < compression.MostSamples && size < reviewBytes
	}))
	return records
}

// nameDictionary counts on from a random number, so that no caller can choose a name. Safe from any goroutine.
func (s *Shard) nameDictionary() uint64 { return s.lastDictionary.Add(1) }
