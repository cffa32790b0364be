package client

import (
	"cmp"
	"math"

	"google.golang.org/protobuf/proto"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// contradicted marks an option that was given two different values. To keep either would drop the other's guard. It is
// not UTF-8, so no valid request has it.
const contradicted = "\xfe"

// In a request the epoch zero means any, so another that no tenant has is sent in its place.
const (
	noEpoch           = math.MaxUint64
	contradictedEpoch = noEpoch - 1
)

// guard returns what a field holds once an option has given it a value.
func guard(had *string, given string) *string {
	if had != nil && *had != given {
		return new(contradicted)
	}
	return &given
}

// conditionsOf returns an operation's `if` in the form of the other guards.
func conditionsOf(op *pb.Op) *string {
	if op.GetIf() == nil {
		return nil
	}
	return new(string(op.If))
}

// A WriteOption changes a Put, Delete, Add, Merge or Commit. One that is given nothing, or two different values, makes
// the write fail with [ErrInvalid]; it is never taken for no option.
type WriteOption func(*pb.CommitRequest)

// IfMatch writes only if the record has this ETag. In a Commit it holds for every operation;
// to give each its own condition, set it in the operation. If the two differ, the write fails with [ErrInvalid].
func IfMatch(etag string) WriteOption {
	return eachOp(func(op *pb.Op) { op.IfMatch = guard(op.IfMatch, etag) })
}

// IfAbsent writes only if the record does not exist. In a Commit it holds for every operation.
func IfAbsent() WriteOption { return eachOp(func(op *pb.Op) { op.IfAbsent = true }) }

// If writes only if the record holds each value at its JSON Pointer. It takes a JSON object, such as {"/status":
// "open"}. In a Commit it holds for every operation. If one has other conditions already, the write fails with
// [ErrInvalid].
func If(conditions string) WriteOption {
	return eachOp(func(op *pb.Op) { op.If = []byte(*guard(conditionsOf(op), conditions)) })
}

func eachOp(change func(*pb.Op)) WriteOption {
	return func(r *pb.CommitRequest) {
		ops := make([]*pb.Op, len(r.Ops))
		for i, op := range r.Ops {
			ops[i] = op.CloneVT()
			change(ops[i])
		}
		r.Ops = ops
	}
}

// IdempotencyKey names the write, so that it is applied once even if another call or another
// program repeats it. Without it the client picks a key for its own retries.
func IdempotencyKey(key string) WriteOption {
	return func(r *pb.CommitRequest) { r.IdempotencyKey = guard(r.IdempotencyKey, key) }
}

// Epoch writes only while the tenant has this epoch, and otherwise fails with [ErrStaleEpoch].
// No tenant has the epoch zero.
func Epoch(epoch uint64) WriteOption {
	epoch = cmp.Or(epoch, noEpoch)
	return func(r *pb.CommitRequest) {
		if r.Epoch != 0 && r.Epoch != epoch {
			r.Epoch = contradictedEpoch
			return
		}
		r.Epoch = epoch
	}
}

// Safe answers only once no automatic failover can strand the write: both regions have it, or it is the survivor's
// after a takeover. It is off by default, since the write then waits for a round trip between the regions, and cannot
// be acknowledged in a cut. Use it for writes that must not wait in the ledger. See journal/decisions/safe-writes.md.
func Safe() WriteOption { return func(r *pb.CommitRequest) { r.Safe = true } }

// Both answers only once both regions have the write, so that it outlasts the loss of either's disks. It is off by
// default, since it costs what [Safe] does, and also fails for as long as one region is dead.
func Both() WriteOption { return func(r *pb.CommitRequest) { r.Both = true } }

// A ReadOption changes a Get, a GetMany or a Snapshot.
type ReadOption func(*pb.GetRequest)

// After reads at or after a token, in place of the one that the client carries. An empty token, or two different
// ones, make the read fail with [ErrInvalid].
func After(token string) ReadOption {
	return func(r *pb.GetRequest) { r.After = guard(r.After, token) }
}

// Latest reflects every write that anybody had acknowledged before the read began. It is off by default, since the read
// then needs a quorum of the owner's region, and fails where that cannot be reached. Use it in a worker that has no
// token. See journal/decisions/latest-and-snapshot-reads.md.
func Latest() ReadOption { return func(r *pb.GetRequest) { r.Latest = true } }

func applyReadOptions(r *pb.GetRequest, options []ReadOption) error {
	for _, option := range options {
		option(r)
	}
	return checkGuard("After", r.After)
}

func applyWriteOptions(r *pb.CommitRequest, options []WriteOption) error {
	for _, option := range options {
		option(r)
	}
	if r.Epoch == contradictedEpoch {
		return checkGuard("Epoch", new(contradicted))
	}
	err := checkGuard("IdempotencyKey", r.IdempotencyKey)
	for _, op := range r.Ops {
		if op != nil {
			err = cmp.Or(err, checkGuard("IfMatch", op.IfMatch), checkGuard("If", conditionsOf(op)))
		}
	}
	for _, id := range r.Resolves {
		err = cmp.Or(err, checkGuard("Resolves", &id))
	}
	return err
}

// onlyKey returns the idempotency key among the options, and refuses any other.
func onlyKey(options []WriteOption) (string, error) {
	chosen := &pb.CommitRequest{Ops: []*pb.Op{{}}}
	err := applyWriteOptions(chosen, options)
	if !proto.Equal(chosen, &pb.CommitRequest{Ops: []*pb.Op{{}}, IdempotencyKey: chosen.IdempotencyKey}) {
		err = pb.Errorf(pb.Code_CODE_INVALID, "this call takes no option but IdempotencyKey")
	}
	return chosen.GetIdempotencyKey(), err
}

func checkGuard(option string, value *string) error {
	if value == nil {
		return nil
	}
	switch *value {
	case "":
		return pb.Errorf(pb.Code_CODE_INVALID, "the option %s is empty; give it a value or leave it out", option)
	case contradicted:
		return pb.Errorf(pb.Code_CODE_INVALID, "the option %s differs from one already given; give only one", option)
	}
	return nil
}
