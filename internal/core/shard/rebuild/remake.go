package rebuild

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A document is compressed once, and the same bytes then lie in many values: the Raft proposal, the record, a run of
// the log, perhaps a run of the undo or an item of the ledger. Each value has its own checksum, so one may be damaged
// on every replica while another has the document whole. What is left of the damaged one says which documents it had,
// and where. A dictionary lies whole in a proposal too, and counts here as a document that names no record.
//
// A zeroed sector leaves nothing of a record to go by. But its key is in the index, and the rest of it is only its
// document and its write's place in the order. So it is made again from any entry that has the key, or from a command
// and its idempotency record.

// wantedRecord returns the place in the damage of a record that is yet to be made whole.
func (r *rebuilding) wantedRecord(tenant, key string) (place int, wanted bool) {
	place, wanted = r.places[string(r.Portable(r.Record(tenant, key)))]
	return place, wanted && r.whole[place] == nil
}

// remake takes each record that an entry wrote, if it has the checksum of a damaged one.
func (r *rebuilding) remake(origin pb.Region, offset uint64, e *shardpb.Entry) {
	for _, op := range e.Ops {
		if place, wanted := r.wantedRecord(e.Tenant, op.Key); wanted {
			if stored := (keyspace.Record{Origin: origin, Offset: offset, Epoch: e.Epoch, Seq: e.Seq, Compressed: op.Value}).AppendTo(nil); engine.ChecksumOf(stored) == r.damage[place].Checksum {
				r.whole[place] = stored
			}
		}
	}
}

// remakeFromCommit does not ask the state which generations of idempotency records there are, since the state may be
// damaged too.
func (r *rebuilding) remakeFromCommit(commit *pb.CommitRequest) {
	wanted := func(op *pb.Op) bool { _, wanted := r.wantedRecord(commit.Tenant, op.Key); return wanted }
	if commit.GetIdempotencyKey() == "" || !slices.ContainsFunc(commit.Ops, wanted) {
		return
	}
	for _, src := range r.banks() {
		start, end := src.Table(schema.IdempotencyRecords)
		for {
			generation, found := uint32(0), false
			src.Scan(start, end, func(key, _ []byte) bool {
				generation, found = binary.BigEndian.Uint32(src.Rest(key)), true
				return false
			})
			start = src.IdempotencyRecord(generation+1, keyspace.KeyHash{})
			if !found || generation == math.MaxUint32 {
				break
			}
			if answer := keyspace.ParseIdempotencyRecord(src.Get(src.IdempotencyRecord(generation, keyspace.HashKey(commit.Tenant, commit.GetIdempotencyKey())))); answer != nil {
				r.remake(answer.Origin, answer.Offset, &shardpb.Entry{
					Tenant: commit.Tenant, Ops: commit.Ops, Epoch: answer.Epoch, Seq: answer.Seq,
				})
			}
		}
	}
}

// takeOverwritten takes each record that an entry of the outbox overwrote, if it has the checksum of a damaged one.
// When a takeover has stranded that entry, the record is still in force in the other region, and here only the undo has
// it.
func (r *rebuilding) takeOverwritten(src *keyspace.Source, offset uint64, e *shardpb.Entry) {
	for i, op := range e.Ops {
		if place, wanted := r.wantedRecord(e.Tenant, op.Key); wanted {
			before := looseUndo(src.ItemAt(&keyspace.Cursor{Series: src.Undos()}, offset)).Before
			if i < len(before) && engine.ChecksumOf(before[i]) == r.damage[place].Checksum {
				r.whole[place] = bytes.Clone(before[i])
			}
		}
	}
}

// remakeFromLogs reads the outbox with its undo, and the inbox, for as long as some record is still damaged.
func (r *rebuilding) remakeFromLogs() {
	var records []int
	for portable, place := range r.places {
		if keyspace.TableOf([]byte(portable)) == schema.Records {
			records = append(records, place)
		}
	}
	wanted := func() bool {
		return slices.ContainsFunc(records, func(place int) bool { return r.whole[place] == nil })
	}
	for _, src := range r.banks() {
		for _, origin := range []pb.Region{pb.East, pb.West} {
			if !wanted() {
				return
			}
			src.Runs(src.Log(origin), 0, func(in keyspace.Run) bool {
				for i, raw := range in.Items {
					e := keyspace.LooseEntry(raw)
					r.remake(origin, in.First+uint64(i), e)
					r.takeOverwritten(src, in.First+uint64(i), e)
				}
				return wanted()
			})
		}
	}
}
