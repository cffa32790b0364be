package shard

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A write's undo has the records that it overwrote. In a cut most of those were themselves written
// during the cut, and their documents are in the outbox. Such a record is kept without its document,
// as a reference to the entry that it names anyway.
//
// That entry may be delivered while the one that refers to it is not, and is then stranded. So the
// outbox is trimmed only behind what any undo may still refer to.
//
// If both are stranded together, the reference is never followed here. It goes into the ledger as it
// is, where the earlier write is an item too, in both regions and for ever.
const (
	// farthestReference, in entries, lets a long backlog free its disk as it drains.
	farthestReference = 1 << 16
	// A reference is followed by reading a whole entry, so a larger commit keeps replicas.
	mostReferences = 16
)

// reference reports whether a record of an undo has been kept without its document.
func reference(stored []byte) (keyspace.Record, bool) {
	r := keyspace.ParseRecord(stored)
	return r, len(stored) > 0 && len(r.Compressed) == 0
}

// abridge returns an overwritten record as the undo keeps it: as a reference, if it may be one.
func (u *waitingUndo) abridge(here pb.Region, stored []byte) []byte {
	r := keyspace.ParseRecord(stored)
	if r.Origin == here && r.Offset > u.floor && u.offset-r.Offset <= farthestReference && len(u.before) <= mostReferences {
		return stored[:len(stored)-len(r.Compressed)]
	}
	return stored
}

// dropUndos removes the stored ones that the floor has passed.
func (ul *undoLog) dropUndos(c *change) {
	a, state := c.shardState, c.state
	if a.UndoFloor > state.UndosDropped {
		ul.logs.drop(c, c.Undos(), state.UndosDropped, a.UndoFloor)
		state.UndosDropped = a.UndoFloor
	}
	// An undo refers only above the floor at its write. So once all that were made before some
	// moment are dropped, nothing refers to what was then delivered.
	if a.UndoFloor >= state.NotedEnd {
		state.Unreferenced, state.NotedFloor, state.NotedEnd = state.NotedFloor, a.UndoFloor, a.Outbox.End
	}
	if a.UndoFloor >= a.Outbox.End || c.Allows(release.Rolling) && deliversStranded(a) {
		state.Unreferenced = a.UndoFloor
	}
}

// deliversStranded reports whether the entry above the undo floor is one that this term's rejoin has undone. Those
// refer to nothing in the outbox, and the shard is given no tenant to write until the survivor has them all. So the
// rejoin can free each entry as it is delivered.
func deliversStranded(a *ownership.ShardState) bool {
	by, _ := a.Outbox.StrandedBy(a.UndoFloor + 1)
	return by != 0 && by == ownership.Term(a.Term) && by.Survivor() != a.Region && a.Phase == ownership.Phase_PHASE_SOUND
}

// forLedger returns what the ledger keeps of an undo. The ledger shows no overwritten document of a write that has more than
// limits.StrandedContextBytes of them, and needs them only to tell whether a record is unchanged. Hashes do for that, and spare every
// replica of both regions an entry of up to 24 MiB, in its log and again in its ledger.
func (s *source) forLedger(tenant string, undo *shardpb.Undo) *shardpb.Undo {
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

// undoReader reads what undoes the entries of an outbox.
type undoReader struct {
	*source
	undo, referred keyspace.Cursor
	followed       int // bytes of the entries that were referred to
}

func (s *source) undoReader(here pb.Region) undoReader {
	return undoReader{source: s, undo: keyspace.Cursor{Series: s.Undos()}, referred: keyspace.Cursor{Series: s.Log(here)}}
}

// undoOf returns what undoes the write at an offset, or nil if that is gone. It follows the
// references to entries before the first that is stranded with it.
func (r *undoReader) undoOf(offset uint64, write *shardpb.Entry, firstStranded uint64) *shardpb.Undo {
	undo := &shardpb.Undo{}
	if r.Check(undo.UnmarshalVTUnsafe(r.ItemAt(&r.undo, offset))); len(undo.Before) != len(write.Ops) {
		return nil
	}
	return r.follow(undo, write, firstStranded)
}

// follow gives an undo the documents that it refers to in entries before an offset, and returns it, or nil if one is gone.
func (r *undoReader) follow(undo *shardpb.Undo, write *shardpb.Entry, firstStranded uint64) *shardpb.Undo {
	for i, stored := range undo.Before {
		if before, refers := reference(stored); refers && hashBefore(write, i) == 0 && before.Offset < firstStranded {
			if before.Compressed = r.written(before.Offset, write.Ops[i].Key); before.Compressed == nil {
				return nil
			}
			undo.Before[i] = slices.Concat(stored, before.Compressed)
		}
	}
	return undo
}

// written returns the document that an entry of the outbox left under a key.
func (r *undoReader) written(offset uint64, key string) []byte {
	e, raw := &shardpb.Entry{}, r.ItemAt(&r.referred, offset)
	r.Check(e.UnmarshalVTUnsafe(raw))
	r.followed += len(raw)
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

// unwinding goes back through the outbox, and leaves each write carrying its tenant and what it overwrote, for the
// other region's ledger. It must be closed before the outbox is added to.
type unwinding struct {
	undoReader
	c      *change
	logs   *logStore
	outbox keyspace.Cursor
}

func (ul *undoLog) unwind(c *change) *unwinding {
	ul.logs.storeRuns(c)
	u := &unwinding{undoReader: c.undoReader(c.here), c: c, logs: ul.logs, outbox: keyspace.Cursor{Series: c.Log(c.here), Backward: true}}
	u.undo.Backward = true
	return u
}

// take returns an entry with its undo, what the ledger is to keep of that, and how many bytes it took. If it fails, so has the change.
func (u *unwinding) take(in *ownership.Stranding, offset uint64) (e *shardpb.Entry, kept *shardpb.Undo, size int) {
	if !u.outbox.Holds(offset) {
		u.close()
	}
	e, raw := &shardpb.Entry{}, u.ItemAt(&u.outbox, offset)
	u.Check(e.UnmarshalVTUnsafe(raw))
	if u.HasSeq(e) {
		if e.Undo = u.undoOf(offset, e, in.First); raw == nil || e.Undo == nil {
			u.Check(fmt.Errorf("entry %d is above the undo floor, %d, and cannot be undone", offset, u.c.shardState.UndoFloor))
			return nil, nil, 0
		}
		if !u.c.beforeThirdRelease {
			u.c.current(e.Tenant).Identify(e)
		}
		whole := e.Undo
		if kept = u.forLedger(e.Tenant, whole); kept != whole {
			u.followed += whole.SizeVT()
		}
		e.Undo = kept
		raw = u.rewrite(offset, e)
		e.Undo = whole
	}
	marked := u.c.markCondemned(e)
	if marked {
		raw = u.rewrite(offset, e)
	}
	size, u.followed = len(raw)+u.followed, 0
	return e, kept, size
}

func (u *unwinding) rewrite(offset uint64, e *shardpb.Entry) []byte {
	raw := codec.Encode(e)
	u.outbox.From(offset)[0] = raw
	u.c.noteLogged(offset, raw)
	return raw
}

// close stores the run that was being gone through. It has grown, and may now make several.
func (u *unwinding) close() {
	t := &u.logs.tails.outbox
	first := max(u.outbox.First, u.c.shardState.Outbox.Trimmed+1)
	for i, raw := range u.outbox.From(first) {
		u.logs.add(u.c, t, first+uint64(i), raw)
	}
	u.logs.storeRun(u.c, t)
}
