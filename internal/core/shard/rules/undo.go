package rules

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Reference reports whether a record of an undo has been kept without its document.
func Reference(stored []byte) (keyspace.Record, bool) {
	r := keyspace.ParseRecord(stored)
	return r, len(stored) > 0 && len(r.Compressed) == 0
}

// ForLedger returns what the ledger keeps of an undo. The ledger shows no overwritten document of a write that has more than
// limits.StrandedContextBytes of them, and needs them only to tell whether a record is unchanged. Hashes do for that, and spare every
// replica of both regions an entry of up to 24 MiB, in its log and again in its ledger.
func (s *Source) ForLedger(tenant string, undo *shardpb.Undo) *shardpb.Undo {
	size := 0
	for _, stored := range undo.GetBefore() {
		if !keyspace.IsStandIn(stored) {
			size += compression.Size(keyspace.ParseRecord(stored).Compressed)
		}
	}
	if size <= limits.StrandedContextBytes {
		return undo
	}
	short := &shardpb.Undo{LastOrigin: undo.LastOrigin, LastOffset: undo.LastOffset, DocumentHashes: make([]uint64, len(undo.Before))}
	var document []byte
	for i, stored := range undo.Before {
		compressed := keyspace.ParseRecord(stored).Compressed
		if len(compressed) > 0 && !keyspace.IsStandIn(stored) && !s.LacksDictionary(tenant, compressed) {
			document = s.AppendDecompressed(document[:0], tenant, compressed)
			short.DocumentHashes[i], stored = hashDocument(document), stored[:len(stored)-len(compressed)]
		}
		short.Before = append(short.Before, bytes.Clone(stored))
	}
	return short
}

// hashDocument is never zero.
func hashDocument(document []byte) uint64 { return xxh3.Hash(document) | 1 }

// hashBefore returns the hash of what an operation overwrote, if that is all that is left of it, and otherwise zero.
func hashBefore(w *shardpb.Entry, op int) uint64 {
	if hashes := w.GetUndo().GetDocumentHashes(); op < len(hashes) {
		return hashes[op]
	}
	return 0
}

// UndoReader reads what undoes the entries of an outbox.
type UndoReader struct {
	*Source
	Undo, referred keyspace.Cursor
	Followed       int // bytes of the entries that were referred to
}

func (s *Source) UndoReader(here pb.Region) UndoReader {
	return UndoReader{Source: s, Undo: keyspace.Cursor{Series: s.Undos()}, referred: keyspace.Cursor{Series: s.Log(here)}}
}

// UndoOf returns what undoes the write at an offset, or nil if that is gone. It follows the
// references to entries before the first that is stranded with it.
func (r *UndoReader) UndoOf(offset uint64, write *shardpb.Entry, firstStranded uint64) *shardpb.Undo {
	undo := &shardpb.Undo{}
	if r.Check(undo.UnmarshalVTUnsafe(r.ItemAt(&r.Undo, offset))); len(undo.Before) != len(write.Ops) {
		return nil
	}
	return r.Follow(undo, write, firstStranded)
}

// Follow gives an undo the documents that it refers to in entries before an offset, and returns it, or nil if one is gone.
func (r *UndoReader) Follow(undo *shardpb.Undo, write *shardpb.Entry, firstStranded uint64) *shardpb.Undo {
	for i, stored := range undo.Before {
		if before, refers := Reference(stored); refers && hashBefore(write, i) == 0 && before.Offset < firstStranded {
			if before.Compressed = r.written(before.Offset, write.Ops[i].Key); before.Compressed == nil {
				return nil
			}
			undo.Before[i] = slices.Concat(stored, before.Compressed)
		}
	}
	return undo
}

// written returns the document that an entry of the outbox left under a key.
func (r *UndoReader) written(offset uint64, key string) []byte {
	e, raw := &shardpb.Entry{}, r.ItemAt(&r.referred, offset)
	r.Check(e.UnmarshalVTUnsafe(raw))
	r.Followed += len(raw)
	return documentLeft(e, key)
}

func documentLeft(e *shardpb.Entry, key string) []byte {
	for _, op := range slices.Backward(e.Ops) {
		if op.Key == key {
			return op.Value
		}
	}
	return nil
}

// HasReferred reports whether the ledger has every write that an entry's undo refers to.
func (s *Source) HasReferred(e *shardpb.Entry) bool {
	for i, stored := range e.Undo.GetBefore() {
		before, refers := Reference(stored)
		p := ownership.Position{Incarnation: e.Incarnation, Offset: before.Offset}
		if refers && hashBefore(e, i) == 0 && s.Get(s.Item(ledger.Name(p, &shardpb.Entry{Tenant: e.Tenant, Epoch: before.Epoch, Seq: before.Seq}))) == nil {
			return false
		}
	}
	return true
}
