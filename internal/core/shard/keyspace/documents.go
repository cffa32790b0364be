package keyspace

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Decompress returns a tenant's document in memory of its own.
func (s *Source) Decompress(tenant string, compressed []byte) []byte {
	return s.AppendDecompressed(nil, tenant, compressed)
}

func (s *Source) AppendDecompressed(to []byte, tenant string, compressed []byte) []byte {
	id := compression.Needs(compressed)
	d := s.Dictionary(tenant, id)
	if d == nil && id != 0 {
		return to
	}
	to, err := compression.Decompress(to, d, compressed)
	s.Check(err)
	return to
}

// SameDocument allows for one that was loosened. It is false if a dictionary that would tell is missing.
func (s *Source) SameDocument(tenant string, a, b []byte) bool {
	if compression.Needs(a) == compression.Needs(b) {
		return bytes.Equal(a, b)
	}
	if compression.Size(a) != compression.Size(b) || s.LacksDictionary(tenant, a) || s.LacksDictionary(tenant, b) {
		return false
	}
	return bytes.Equal(s.Decompress(tenant, a), s.Decompress(tenant, b)) && s.Err == nil
}

// HasPuts reports whether some operations of a tenant include all of some others.
func (s *Source) HasPuts(tenant string, ops, puts []*pb.Op) bool {
	return !slices.ContainsFunc(puts, func(put *pb.Op) bool {
		return !slices.ContainsFunc(ops, func(op *pb.Op) bool {
			return op.Key == put.Key && s.SameDocument(tenant, op.Value, put.Value)
		})
	})
}

// loosenWith loosens the documents that need one dictionary, which may be nil.
func (s *Source) loosenWith(d *compression.Dictionary, ops []*pb.Op) {
	for _, op := range ops {
		if d != nil && compression.Needs(op.Value) == d.ID() {
			document, err := compression.Decompress(nil, d, op.Value)
			s.Check(err)
			op.Value = compression.Compress(nil, document)
		}
	}
}

// LoosenOffered is loosenWith for the dictionary that a commit has brought, if any.
func (s *Source) LoosenOffered(stored []byte, ops []*pb.Op) {
	if stored != nil {
		d, err := compression.Parse(stored)
		s.Check(err)
		s.loosenWith(d, ops)
	}
}

// Decompressor returns a function that loosens an item's documents, as far as find has the dictionaries that they need.
func (s *Source) Decompressor(find func(tenant string, id compression.ID) []byte) func(*shardpb.Item) {
	parsed := NewDictionaries(&compression.Library{})
	return func(item *shardpb.Item) {
		w := item.Write
		for _, id := range DictionariesNeeded(w.Ops, 0) {
			d := parsed.Cached(w.Tenant, id)
			if d == nil {
				d, _ = compression.Parse(find(w.Tenant, id)) // it is nil if the dictionary is missing
			}
			if d != nil {
				parsed.library.Add(parsed.name(w.Tenant, id), d)
				s.loosenWith(d, w.Ops)
			}
		}
	}
}
