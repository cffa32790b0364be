package shard

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A commit with an add, a merge, a check or an `if` is worked out where it is applied, by each replica of the owner.
// Nothing can come between reading a record and writing it, so writers never race, wherever they are.
//
// Its entry has the outcome: one put or delete for each record that it changed, and none if it only checked. So the
// other region, an undo and the readers of a log treat it as any other write. The entry also carries what was asked,
// which is read only if the write is stranded (rework.go).

// Admission has a tenant pay for the bytes that its writes read, and a page of the ledger ends by them. But a megabyte
// may be stored in a hundred bytes. So a document counts at its full size, and the other work as so many bytes more.
const (
	chargePerByteLeft = 2
	chargePerMember   = 64
	chargePerField    = 1024
)

func (s *source) charge(bytes int) {
	s.Fetched += bytes
	s.charged += bytes
}

// outcome is what a commit that its records allow would write.
type outcome struct {
	ops    []*pb.Op
	before [][]byte       // the stored record that each replaces
	asked  *shardpb.Asked // nil unless it was worked out
}

// working is a commit that is being worked out on its tenant's records.
type working struct {
	*source
	*edit.Commit
	tenant string
	logs   *ownership.ShardState
	// read returns a stored record, and unmet judges all that an operation asks of it but for its document.
	read  func(*edit.Record) []byte
	unmet func(op *edit.Op, stored []byte) error

	stored   map[string][]byte
	obstacle string // the key that a refusal is about
	// The bytes of documents so far.
	found, inspected, left int
}

// workOut returns an outcome whose documents are not yet compressed.
func (w *working) workOut() (made outcome, _ *pb.Error) {
	w.charge(w.Fields * chargePerField)
	w.stored = make(map[string][]byte, len(w.Records))
	for _, r := range w.Records {
		stored := w.read(r)
		w.stored[r.Key] = stored
		document, refusal := w.apply(r, stored)
		if refusal != nil {
			w.obstacle = r.Key
			return outcome{}, refusal
		}
		if r.LastChange() != nil {
			made.ops = append(made.ops, &pb.Op{Key: r.Key, Value: document})
			made.before = append(made.before, stored)
		}
	}
	var failed failures
	for _, op := range w.Ops {
		if op.Failure != nil {
			failed.add(w.logs, op.Index, op.Key, w.stored[op.Key], op.Failure)
			w.obstacle = cmp.Or(w.obstacle, op.Key)
		}
	}
	return made, failed.refusal
}

// apply checks each bound before it does the work that the bound is on.
func (w *working) apply(r *edit.Record, stored []byte) (document []byte, _ *pb.Error) {
	if keyspace.IsStandIn(stored) && slices.ContainsFunc(r.Ops, func(op *edit.Op) bool { return needsRecord(op.Op) }) {
		return nil, damagedRecord(r.Key)
	}
	compressed := keyspace.ParseRecord(stored).Compressed
	size := compression.Size(compressed)
	w.found += size
	if w.found > limits.OverwrittenBytes {
		return nil, tooMuch("name", limits.OverwrittenBytes)
	}
	if r.NeedsDocument() {
		w.inspected += size
		if w.inspected > limits.InspectedBytes {
			return nil, tooMuch("look into", limits.InspectedBytes)
		}
		document = w.Decompress(w.tenant, compressed)
		if len(document) != size { // Its dictionary is lost.
			return nil, damagedRecord(r.Key)
		}
		w.charge(size)
	}
	for _, op := range r.Ops {
		op.Failure = w.unmet(op, stored)
	}
	document = r.Apply(document)
	w.charge(r.Visited * chargePerMember)
	if r.LastChange() != nil {
		w.left += len(document)
	}
	switch {
	case len(document) > limits.RecordBytes:
		return nil, pb.Errorf(pb.Code_CODE_TOO_LARGE,
			"the document of %q would have %d bytes, and a record may have %d",
			r.Key, len(document), limits.RecordBytes)
	case w.left > limits.CommitBytes:
		return nil, tooMuch("leave", limits.CommitBytes)
	}
	return document, nil
}

func tooMuch(verb string, most int) *pb.Error {
	return pb.Errorf(pb.Code_CODE_TOO_LARGE, "one commit may %s at most %d MiB of documents; split it", verb, most>>20)
}

// workOut is for a client's commit.
func (cm *committer) workOut(c *change, r *pb.CommitRequest, lost []*shardpb.LostRecord) (outcome, *pb.Error) {
	commit, refusal := edit.Parse(r.Ops)
	if refusal != nil {
		return outcome{}, refusal
	}
	w := working{
		source: &c.source, Commit: commit, tenant: r.Tenant, logs: c.shardState,
		read: func(of *edit.Record) []byte {
			return cm.replaced(c, c.Record(r.Tenant, of.Key), of.Ops[0].Index, lost)
		},
		unmet: func(op *edit.Op, stored []byte) error { return unmet(c.shardState, op.Op, stored) },
	}
	made, refusal := w.workOut()
	if refusal == nil {
		return c.forEntry(&w, made), nil
	}
	if keyspace.IsStandIn(w.stored[w.obstacle]) {
		c.stopReplay(c.shardState.Outbox.End)
	}
	return outcome{}, refusal
}

// forEntry compresses an outcome's documents, and adds what was asked.
func (c *change) forEntry(w *working, made outcome) outcome {
	c.charge(w.left * chargePerByteLeft)
	for _, op := range made.ops {
		op.Value = c.compress(w.tenant, op.Value)
	}
	made.asked = &shardpb.Asked{Ops: ledger.KeptOps(w.Commit), Results: encodeResults(w.Ops)}
	return made
}

// encodeResults gives the number of operations, and then the index and the sum of each add.
func encodeResults(ops []edit.Op) []byte {
	b := binary.AppendUvarint(nil, uint64(len(ops)))
	for _, op := range ops {
		if op.Sum != nil {
			b = binary.AppendUvarint(b, uint64(op.Index))
			b = binary.AppendUvarint(b, uint64(*op.Sum))
		}
	}
	return b
}

func decodeResults(encoded string) []*pb.OpResult {
	if encoded == "" {
		return nil
	}
	var count uint64
	rest := keyspace.Uvarints([]byte(encoded), &count)
	results := make([]*pb.OpResult, min(count, limits.CommitOps))
	for i := range results {
		results[i] = &pb.OpResult{}
	}
	for len(rest) > 0 {
		var index, sum uint64
		rest = keyspace.Uvarints(rest, &index, &sum)
		if index < uint64(len(results)) {
			results[index].Value = new(int64(sum))
		}
	}
	return results
}
