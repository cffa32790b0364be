package shard

import (
	"errors"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/edit"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	errExists    = errors.New("already exists")
	errOtherETag = errors.New("has changed; read it again and retry with its new ETag")
)

// needsRecord reports whether an operation cannot be judged if its record is lost.
func needsRecord(op *pb.Op) bool { return op.GetIfMatch() != "" || op.IfAbsent || op.WorkedOut() }

// unmet judges what an operation asks of its record's existence and ETag.
func unmet(logs *ownership.ShardState, op *pb.Op, stored []byte) error {
	return unmetBy(op, stored != nil, func() string { return etagOf(logs, stored) })
}

func unmetBy(op *pb.Op, exists bool, etag func() string) error {
	switch {
	case op.IfAbsent && exists:
		return errExists
	case !exists && (op.GetIfMatch() != "" || op.Check && !op.IfAbsent):
		return edit.ErrAbsent
	case namesETag(op) && op.GetIfMatch() != etag():
		return errOtherETag
	}
	return nil
}

func namesETag(op *pb.Op) bool { return op.GetIfMatch() != "" && op.GetIfMatch() != "*" }

// etagOf returns nothing for an absent record.
func etagOf(logs *ownership.ShardState, stored []byte) string {
	if stored == nil {
		return ""
	}
	r := keyspace.ParseRecord(stored)
	return logs.Position(r.Origin, r.Offset).ETag()
}

// failures gathers the operations that their records do not allow. The refusal lists all, and explains the first.
type failures struct{ refusal *pb.Error }

func (f *failures) add(logs *ownership.ShardState, op int, key string, stored []byte, why error) {
	if f.refusal == nil {
		f.refusal = pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "record %q %v", key, why)
	}
	// The key lies in its command, which the answer outlives.
	failed := &pb.FailedOp{Op: uint32(op), Key: strings.Clone(key), Etag: etagOf(logs, stored)}
	f.refusal.Failed = append(f.refusal.Failed, failed)
}
