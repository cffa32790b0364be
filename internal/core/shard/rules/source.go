package rules

import (
	"bytes"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Source is what the shard's own reads hang on. It reads keys as a keyspace.Source does, and items as a ledger.Reader.
type Source struct {
	ledger.Reader
	LedgerMemo *memo
	Charged    int // the part of the fetched bytes that stands for working commits out (commit_edits.go)
	// RecordBytes is the full size of the records that writes were judged by, or have replaced.
	RecordBytes int
	// BeforeThirdRelease says that the reads are for a command of release 0.1.0 or 0.2.0, whose rules then hold.
	BeforeThirdRelease bool
	// Rehearsing says that the reads are for no command (reads/ledger_rehearsal.go).
	Rehearsing bool
}

func SourceOf(from keyspace.Source) Source { return Source{Reader: ledger.Reader{Source: from}} }

// judgesAs reports whether a rule of some feature level is to be followed. Below that level only a command does
// without it. A listing and a rehearsal follow it, and a leader proposes no replay that it refuses.
func (s *Source) judgesAs(level release.Level) bool {
	return s.Allows(level) || s.Rehearsing || s.Applying == nil
}

// Keyspace returns the part that reads keys.
func (s *Source) Keyspace() *keyspace.Source { return &s.Source }

// From the leader's proposal on, a document is compressed wherever a shard keeps or sends it, and both regions keep the
// same bytes. Only a write that leaves its place in a log, to be salvaged or rescued, is loosened: it is made readable
// without a dictionary.

// Loosen makes an entry readable without any other entry. If a hole has taken the tenant's dictionary, the documents
// stay as they are, since the other region has it or the entry carries it.
func (s *Source) Loosen(e *shardpb.Entry) {
	inHole := func(compressed []byte) bool { return s.LacksDictionary(e.Tenant, compressed) }
	for _, op := range e.Ops {
		if !inHole(op.Value) {
			op.Value = compression.Compress(nil, s.Decompress(e.Tenant, op.Value))
		}
	}
	for i, stored := range e.Undo.GetBefore() {
		if len(stored) == 0 || hashBefore(e, i) != 0 {
			continue
		}
		before, found := s.compressedBefore(e, i)
		if !found || inHole(before) {
			e.Undo = nil
			return
		}
		r := keyspace.ParseRecord(stored)
		r.Compressed = compression.Compress(nil, s.Decompress(e.Tenant, before))
		e.Undo.Before[i] = r.AppendTo(nil)
	}
}

// ScanShared visits a table without the few things in which regions that have the same entries may still differ, since
// they mean nothing. Each key is without its table.
func (s *Source) ScanShared(shard uint32, t schema.Table, visit func(key, value []byte) bool) {
	start, end := s.Table(t)
	s.Scan(start, end, func(key, value []byte) bool {
		key = s.Rest(key)
		switch t {
		case schema.Tenants:
			tenant := keyspace.ParseRow(value)
			if string(key) == keyspace.Uncreated && *tenant == *cache.FirstUncreated(shard) {
				return true // This row is stored only where a handover of it was undone.
			}
			tenant.Largest, tenant.Dictionary = 0, keyspace.TenantDictionary{}
			value = tenant.AppendTo(nil)
		case schema.History:
			value = codec.Encode(&pb.Tenant{History: s.EpochChanges(string(key))})
			if len(value) == 0 {
				return true // It is stored only where the creation was undone.
			}
		case schema.SameKeyItems: // They are in the order of filing.
			var sameKey shardpb.SameKeyItems
			s.Check(sameKey.UnmarshalVTUnsafe(value))
			slices.SortFunc(sameKey.Items, bytes.Compare)
			if s.Allows(release.Rolling) { // Release 0.2.0 could list an erased item twice, in one region.
				sameKey.Items = slices.CompactFunc(sameKey.Items, bytes.Equal)
			}
			value = codec.Encode(&sameKey)
		}
		return visit(key, value)
	})
}

// CountRecord adds a stored record to RecordBytes, and returns the size of its document.
func (s *Source) CountRecord(stored []byte) int {
	size := compression.Size(keyspace.ParseRecord(stored).Compressed)
	s.RecordBytes += size
	return size
}

func (s *Source) HasKeys(start, end []byte) (found bool) {
	s.Scan(start, end, func(_, _ []byte) bool { found = true; return false })
	return found
}

func DamagedRecord(key string) *pb.Error {
	e := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "record %q is damaged on disk, and no replica within reach has supplied it; "+
		"try again, or replace it with a put or a delete that has no condition", key)
	e.DamagedKey = strings.Clone(key)
	return e
}
