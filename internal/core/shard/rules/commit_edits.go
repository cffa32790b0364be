package rules

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A commit with an add, a merge, a next, a check or an `if` is worked out where it is applied, by each replica of the owner.
// Nothing can come between reading a record and writing it, so writers never race, wherever they are.
//
// Its entry has the outcome: one put or delete for each record that it changed, and none if it only checked. So the
// other region, an undo and the readers of a log treat it as any other write. The entry also carries what was asked,
// which is read only if the write is stranded (ledger_rework.go).

// Admission has a tenant pay for the bytes that its writes read, and a page of the ledger ends by them. But a megabyte
// may be stored in a hundred bytes. So a document counts at its full size, and the other work as so many bytes more.
const (
	ChargePerByteLeft = 2
	chargePerMember   = 64
	chargePerField    = 1024
)

func (s *Source) Charge(bytes int) {
	s.Fetched += bytes
	s.Charged += bytes
}

// Outcome is what a commit that its records allow would write.
type Outcome struct {
	Ops     []*pb.Op
	Before  [][]byte               // the stored record that each replaces
	Asked   *shardpb.Asked         // nil unless it was worked out
	Numbers *shardpb.NumbersChange // nil unless it took any
}

// Working is a commit that is being worked out on its tenant's records.
type Working struct {
	*Source
	*edit.Commit
	Tenant string
	Logs   *ownership.ShardState
	// Read returns a stored record, and unmet judges all that an operation asks of it but for its document.
	Read  func(*edit.Record) []byte
	Unmet func(op *edit.Op, stored []byte) error

	Stored   map[string][]byte
	Obstacle string // the key that a refusal is about
	// The bytes of documents so far.
	found, inspected, Left int
}

// WorkOut returns an outcome whose documents are not yet compressed.
func (w *Working) WorkOut() (made Outcome, _ *pb.Error) {
	w.Charge(w.Fields * chargePerField)
	w.Stored = make(map[string][]byte, len(w.Records))
	for _, r := range w.Records {
		stored := w.Read(r)
		w.Stored[r.Key] = stored
		document, refusal := w.apply(r, stored)
		if refusal != nil {
			w.Obstacle = r.Key
			return Outcome{}, refusal
		}
		if r.LastChange() != nil {
			made.Ops = append(made.Ops, &pb.Op{Key: r.Key, Value: document})
			made.Before = append(made.Before, stored)
		}
	}
	var failed Failures
	for _, op := range w.Ops {
		if op.Failure != nil {
			failed.Add(w.Logs, op.Index, op.Key, w.Stored[op.Key], op.Failure)
			w.Obstacle = cmp.Or(w.Obstacle, op.Key)
		}
	}
	return made, failed.Refusal
}

// CheckedSeqs returns those of Asked, for a commit that has been worked out.
func (w *Working) CheckedSeqs() (seqs []uint64) {
	for _, key := range keysOnlyChecked(w.Commit) {
		seqs = append(seqs, keyspace.ParseRecord(w.Stored[key]).Seq)
	}
	return seqs
}

func keysOnlyChecked(commit *edit.Commit) (keys []string) {
	for _, r := range commit.Records {
		if r.LastChange() == nil {
			keys = append(keys, r.Key)
		}
	}
	return keys
}

// apply checks each bound before it does the work that the bound is on.
func (w *Working) apply(r *edit.Record, stored []byte) (document []byte, _ *pb.Error) {
	if keyspace.IsStandIn(stored) && slices.ContainsFunc(r.Ops, func(op *edit.Op) bool { return NeedsRecord(op.Op) }) {
		return nil, DamagedRecord(r.Key)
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
		document = w.Decompress(w.Tenant, compressed)
		if len(document) != size { // Its dictionary is lost.
			return nil, DamagedRecord(r.Key)
		}
		w.Charge(size)
	}
	for _, op := range r.Ops {
		op.Failure = cmp.Or(op.Failure, w.Unmet(op, stored))
	}
	document = r.Apply(document)
	w.Charge(r.Visited * chargePerMember)
	if r.LastChange() != nil {
		w.Left += len(document)
	}
	switch {
	case len(document) > limits.RecordBytes:
		return nil, pb.Errorf(pb.Code_CODE_TOO_LARGE,
			"the document of %q would have %d bytes, and a record may have %d",
			r.Key, len(document), limits.RecordBytes)
	case w.Left > limits.CommitBytes:
		return nil, tooMuch("leave", limits.CommitBytes)
	}
	return document, nil
}

func tooMuch(verb string, most int) *pb.Error {
	return pb.Errorf(pb.Code_CODE_TOO_LARGE, "one commit may %s at most %d MiB of documents; split it", verb, most>>20)
}
