package keyspace

import (
	"errors"
	"fmt"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ErrUnknownKind says that a later binary wrote an entry or a command.
var ErrUnknownKind = errors.New("newer than this binary")

func UnknownKind(k shardpb.Kind) error { return fmt.Errorf("its kind, %d, is %w", k, ErrUnknownKind) }

// LooseEntry decodes as much as it can. The result shares the bytes.
func LooseEntry(raw []byte) *shardpb.Entry {
	e := &shardpb.Entry{}
	_ = e.UnmarshalVTUnsafe(raw) // the checksum judges whatever comes of it
	return e
}

// WritesIn visits the writes that a log has from an offset on.
func (s *Source) WritesIn(origin pb.Region, first uint64, visit func(offset uint64, e *shardpb.Entry)) {
	s.Runs(s.Log(origin), first, func(in Run) bool {
		for i, raw := range in.Items {
			if in.First+uint64(i) < first { // It may have been trimmed, and must then not show: see runs.go.
				continue
			}
			var e shardpb.Entry
			s.Check(e.UnmarshalVTUnsafe(raw))
			if s.HasSeq(&e) {
				visit(in.First+uint64(i), &e)
			}
		}
		return s.Err == nil
	})
}

// Stamped returns the position of an entry that was given its stamp.
func Stamped(origin pb.Region, offset uint64, e *shardpb.Entry) ownership.Position {
	return ownership.Position{
		Origin: origin, Incarnation: e.Incarnation, Offset: offset, Term: ownership.Term(e.Term),
		Key: ownership.KeyOf(e.TokenKey),
	}
}

// HasSeq reports whether an entry has a place in its tenant's order, and with that operations and an undo.
// It fails the source if the entry's kind is unknown.
func (s *Source) HasSeq(e *shardpb.Entry) bool {
	if e.Kind == shardpb.Kind_KIND_WRITE {
		return true
	}
	if _, known := shardpb.Kind_name[int32(e.Kind)]; !known {
		s.Check(UnknownKind(e.Kind))
	}
	return false
}

func Erasure(name string, r *shardpb.Removal) *shardpb.Entry {
	return &shardpb.Entry{Kind: shardpb.Kind_KIND_ERASURE, Tenant: name, Removal: r}
}
