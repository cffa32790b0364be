package client

import (
	"cmp"
	"math"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// empty marks an option that was given as "". In a request "" means no option at all, so the ETag
// of a read that failed would turn a conditional write into a blind one. It is not UTF-8, so no
// valid request has it.
const empty = "\xff"

// contradicted marks, in the same way, an operation that was given two different ETags. To keep either would drop the
// other's guard.
const contradicted = "\xfe"

// A WriteOption changes a Put, Delete, Add, Merge or Commit. One that is given an empty string makes the write
// fail with [ErrInvalid]; it is never taken for no option.
type WriteOption func(*pb.CommitRequest)

// IfMatch writes only if the record has this ETag. In a Commit it holds for every operation;
// to give each its own condition, set it in the operation. If the two differ, the write fails with [ErrInvalid].
func IfMatch(etag string) WriteOption {
	return eachOp(func(op *pb.Op) {
		if op.IfMatch != "" && op.IfMatch != etag {
			op.IfMatch = contradicted
			return
		}
		op.IfMatch = cmp.Or(etag, empty)
	})
}

// IfAbsent writes only if the record does not exist. In a Commit it holds for every operation.
func IfAbsent() WriteOption { return eachOp(func(op *pb.Op) { op.IfAbsent = true }) }

// If writes only if the record holds each value at its JSON Pointer. It takes a JSON object, such as {"/status":
// "open"}. In a Commit it holds for every operation. If one has other conditions already, the write fails with
// [ErrInvalid].
func If(conditions string) WriteOption {
	return eachOp(func(op *pb.Op) {
		if len(op.If) > 0 && string(op.If) != conditions {
			op.If = []byte(contradicted)
			return
		}
		op.If = []byte(cmp.Or(conditions, empty))
	})
}

func eachOp(change func(*pb.Op)) WriteOption {
	return func(r *pb.CommitRequest) {
		ops := make([]*pb.Op, len(r.Ops))
		for i, op := range r.Ops {
			ops[i] = &pb.Op{
				Key: op.Key, Value: op.Value, Check: op.Check, Merge: op.Merge, Add: op.Add,
				IfMatch: op.IfMatch, IfAbsent: op.IfAbsent, If: op.If,
			}
			change(ops[i])
		}
		r.Ops = ops
	}
}

// IdempotencyKey names the write, so that it is applied once even if another call or another
// program repeats it. Without it the client picks a key for its own retries.
func IdempotencyKey(key string) WriteOption {
	return func(r *pb.CommitRequest) { r.IdempotencyKey = cmp.Or(key, empty) }
}

// Epoch writes only while the tenant has this epoch, and otherwise fails with [ErrStaleEpoch].
// No tenant has the epoch zero.
func Epoch(epoch uint64) WriteOption {
	// In a request zero would mean any epoch, so another that no tenant has is sent in its place.
	return func(r *pb.CommitRequest) { r.Epoch = cmp.Or(epoch, math.MaxUint64) }
}

// Both answers only once both regions have the write, so that no failover can strand it. It is off by default, since
// the write then waits for a round trip between the regions, and cannot be acknowledged in a cut. Use it for writes
// that must not wait in the ledger. The gain was not measured, and no journal entry is about it;
// journal/decisions/stranded-entries-stay-in-place.md has what happens without it.
func Both() WriteOption { return func(r *pb.CommitRequest) { r.Both = true } }

// A ReadOption changes a Get or a GetMany.
type ReadOption func(*pb.GetRequest)

// After reads at or after a token, in place of the one that the client carries. An empty token
// makes the read fail with [ErrInvalid].
func After(token string) ReadOption {
	return func(r *pb.GetRequest) { r.After = cmp.Or(token, empty) }
}

func applyReadOptions(r *pb.GetRequest, options []ReadOption) error {
	for _, option := range options {
		option(r)
	}
	if r.After == empty {
		return errEmpty("After")
	}
	return nil
}

func checkWriteOptions(r *pb.CommitRequest) error {
	if slices.ContainsFunc(r.Ops, func(op *pb.Op) bool { return op.GetIfMatch() == empty }) {
		return errEmpty("IfMatch")
	}
	if slices.ContainsFunc(r.Ops, func(op *pb.Op) bool { return op.GetIfMatch() == contradicted }) {
		return pb.Errorf(pb.Code_CODE_INVALID,
			"the option IfMatch differs from an ETag that an operation already has; give only one")
	}
	if slices.ContainsFunc(r.Ops, func(op *pb.Op) bool { return string(op.GetIf()) == empty }) {
		return errEmpty("If")
	}
	if slices.ContainsFunc(r.Ops, func(op *pb.Op) bool { return string(op.GetIf()) == contradicted }) {
		return pb.Errorf(pb.Code_CODE_INVALID, "the option If differs from one that an operation already has; join them")
	}
	if r.IdempotencyKey == empty {
		return errEmpty("IdempotencyKey")
	}
	return nil
}

func errEmpty(option string) error {
	return pb.Errorf(pb.Code_CODE_INVALID, "the option %s is empty; give it a value or leave it out", option)
}
