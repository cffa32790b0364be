package shard

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// From the leader's proposal on, a document is compressed wherever a shard keeps or sends it, and both regions keep the
// same bytes. Only a write that leaves its place in a log, to be salvaged or rescued, is loosened: it is made readable
// without a dictionary.

// compress returns a tenant's document as an operation that is about to be written holds it. Every replica gets the
// same bytes. They may be the document's own.
func (c *change) compress(tenant string, document []byte) []byte {
	return compression.Compress(c.dictionary(tenant, c.sharedDictionary(tenant)), document)
}

// decompress returns a tenant's document in memory of its own.
func (s *source) decompress(tenant string, compressed []byte) []byte {
	return s.appendDecompressed(nil, tenant, compressed)
}

func (s *source) appendDecompressed(to []byte, tenant string, compressed []byte) []byte {
	id := compression.Needs(compressed)
	d := s.dictionary(tenant, id)
	if d == nil && id != 0 {
		return to
	}
	to, err := compression.Decompress(to, d, compressed)
	s.check(err)
	return to
}

// sameDocument allows for one that was loosened. It is false if a dictionary that would tell is missing.
func (s *source) sameDocument(tenant string, a, b []byte) bool {
	if compression.Needs(a) == compression.Needs(b) {
		return bytes.Equal(a, b)
	}
	if compression.Size(a) != compression.Size(b) || s.lacksDictionary(tenant, a) || s.lacksDictionary(tenant, b) {
		return false
	}
	return bytes.Equal(s.decompress(tenant, a), s.decompress(tenant, b)) && s.err == nil
}

// hasPuts reports whether some operations of a tenant include all of some others.
func (s *source) hasPuts(tenant string, ops, puts []*pb.Op) bool {
	return !slices.ContainsFunc(puts, func(put *pb.Op) bool {
		return !slices.ContainsFunc(ops, func(op *pb.Op) bool {
			return op.Key == put.Key && s.sameDocument(tenant, op.Value, put.Value)
		})
	})
}

// loosen makes an entry readable without any other entry. If a hole has taken the tenant's dictionary, the documents
// stay as they are, since the other region has it or the entry carries it.
func (s *source) loosen(e *shardpb.Entry) {
	inHole := func(compressed []byte) bool { return s.lacksDictionary(e.Tenant, compressed) }
	for _, op := range e.Ops {
		if !inHole(op.Value) {
			op.Value = compression.Compress(nil, s.decompress(e.Tenant, op.Value))
		}
	}
	for i, stored := range e.Undo.GetBefore() {
		if len(stored) == 0 || hashBefore(e, i) != 0 {
			continue
		}
		before, found := s.compressedBefore(e, i)
		if !found || inHole(before) {
			e.Undo = nil
			return
		}
		r := parseRecord(stored)
		r.compressed = compression.Compress(nil, s.decompress(e.Tenant, before))
		e.Undo.Before[i] = r.appendTo(nil)
	}
}

// loosenWith loosens the documents that need one dictionary, which may be nil.
func (s *source) loosenWith(d *compression.Dictionary, ops []*pb.Op) {
	for _, op := range ops {
		if d != nil && compression.Needs(op.Value) == d.ID() {
			document, err := compression.Decompress(nil, d, op.Value)
			s.check(err)
			op.Value = compression.Compress(nil, document)
		}
	}
}

// loosenOffered is loosenWith for the dictionary that a commit has brought, if any.
func (s *source) loosenOffered(stored []byte, ops []*pb.Op) {
	if stored != nil {
		d, err := compression.Parse(stored)
		s.check(err)
		s.loosenWith(d, ops)
	}
}

// decompressor returns a function that loosens an item's documents, as far as find has the dictionaries that they need.
func (s *source) decompressor(find func(tenant string, id compression.ID) []byte) func(*shardpb.Item) {
	parsed := newDictionaries(&compression.Library{})
	return func(item *shardpb.Item) {
		w := item.Write
		for _, id := range dictionariesNeeded(w.Ops, 0) {
			d := parsed.cached(w.Tenant, id)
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
