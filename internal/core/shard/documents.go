package shard

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
)

// From the leader's proposal on, a document is compressed wherever a shard keeps or sends it, and both regions keep the
// same bytes. Only a write that leaves its place in a log, to be salvaged or rescued, is loosened: it is made readable
// without a dictionary.

// compress returns a tenant's document as an operation that is about to be written holds it. Every replica gets the
// same bytes. They may be the document's own.
func (c *change) compress(tenant string, document []byte) []byte {
	return compression.Compress(c.Dictionary(tenant, c.sharedDictionary(tenant)), document)
}

// loosen makes an entry readable without any other entry. If a hole has taken the tenant's dictionary, the documents
// stay as they are, since the other region has it or the entry carries it.
func (s *source) loosen(e *shardpb.Entry) {
	inHole := func(compressed []byte) bool { return s.LacksDictionary(e.Tenant, compressed) }
	for _, op := range e.Ops {
		if !inHole(op.Value) {
			op.Value = compression.Compress(nil, s.Decompress(e.Tenant, op.Value))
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
		r := keyspace.ParseRecord(stored)
		r.Compressed = compression.Compress(nil, s.Decompress(e.Tenant, before))
		e.Undo.Before[i] = r.AppendTo(nil)
	}
}
