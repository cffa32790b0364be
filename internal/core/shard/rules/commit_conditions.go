package rules

import (
	"strings"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/edit"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	errExists    = edit.Failf(pb.ReasonETag, "already exists")
	errOtherETag = edit.Failf(pb.ReasonETag, "has changed; read it again and retry with its new ETag")
)

// NeedsRecord reports whether an operation cannot be judged if its record is lost.
func NeedsRecord(op *pb.Op) bool { return op.GetIfMatch() != "" || op.IfAbsent || op.WorkedOut() }

// Unmet judges what an operation asks of its record's existence and ETag.
func Unmet(logs *ownership.ShardState, op *pb.Op, stored []byte) error {
	return UnmetBy(op, stored != nil, func() string { return etagOf(logs, stored) })
}

func UnmetBy(op *pb.Op, exists bool, etag func() string) error {
	switch {
	case op.IfAbsent && exists:
		return errExists
	case !exists && (op.GetIfMatch() != "" || op.Check && !op.IfAbsent):
		return edit.ErrAbsent
	case NamesETag(op) && op.GetIfMatch() != etag():
		return errOtherETag
	}
	return nil
}

func NamesETag(op *pb.Op) bool { return op.GetIfMatch() != "" && op.GetIfMatch() != "*" }

// etagOf returns nothing for an absent record.
func etagOf(logs *ownership.ShardState, stored []byte) string {
	if stored == nil {
		return ""
	}
	r := keyspace.ParseRecord(stored)
	return logs.Position(r.Origin, r.Offset).ETag()
}

// Failures gathers the operations that their records do not allow. The refusal lists all, and explains the first.
type Failures struct{ Refusal *pb.Error }

func (f *Failures) Add(logs *ownership.ShardState, op int, key string, stored []byte, why error) {
	if f.Refusal == nil {
		f.Refusal = pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "record %q %v", key, why)
	}
	// The key lies in its command, which the answer outlives.
	failed := &pb.FailedOp{Op: uint32(op), Key: strings.Clone(key), Etag: etagOf(logs, stored), Reason: edit.ReasonOf(why)}
	f.Refusal.Failed = append(f.Refusal.Failed, failed)
}
