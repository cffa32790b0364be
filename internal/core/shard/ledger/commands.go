package ledger

import (
	"math"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// NumberedUnknown stands in Asked.NumberedFrom or Asked.NumberedAt for what damage has destroyed.
const NumberedUnknown = math.MaxUint64

// TakeCommand gives an entry the operations of a commit of which only the command is left. What an add or a merge
// left in a record is then not known, and an empty merge stands for it.
func TakeCommand(e *shardpb.Entry, r *pb.CommitRequest) error {
	e.Tenant = r.Tenant
	e.IdempotencyKey, e.Resolves = r.GetIdempotencyKey(), r.Resolves
	if !r.WorkedOut() {
		e.Ops = r.Ops
		return nil
	}
	commit, refusal := edit.Parse(r.Ops)
	if refusal != nil {
		return refusal
	}
	e.Asked = &shardpb.Asked{Ops: KeptOps(commit)}
	for _, record := range commit.Records {
		switch last := record.LastChange(); {
		case last == nil:
		case last.Replaces():
			e.Ops = append(e.Ops, &pb.Op{Key: record.Key, Value: last.Value})
		default:
			e.Ops = append(e.Ops, &pb.Op{Key: record.Key, Value: []byte("{}"), Merge: true})
		}
	}
	return nil
}

// KeptOps encodes a commit's operations without the documents that its entry has anyway.
func KeptOps(commit *edit.Commit) []byte {
	ops := make([]*pb.Op, len(commit.Ops))
	for i, op := range commit.Ops {
		ops[i] = op.Op
	}
	for _, r := range commit.Records {
		if last := r.LastChange(); last != nil && last.Replaces() {
			ops[last.Index] = WithValue(last.Op, nil)
		}
	}
	return codec.Encode(&shardpb.Entry{Ops: ops})
}

func WithValue(put *pb.Op, document []byte) *pb.Op {
	return &pb.Op{Key: put.Key, Value: document, IfMatch: put.IfMatch, IfAbsent: put.IfAbsent, If: put.If}
}

// RequestOf returns a hash of what a command and the entry that it made have in common.
func RequestOf(e *shardpb.Entry) uint64 {
	return xxh3.HashStringSeed(e.Tenant, xxh3.HashStringSeed(e.IdempotencyKey, e.Fingerprint^uint64(e.UnixMs)))
}
