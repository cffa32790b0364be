package rules

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	NoConflict      = pb.StrandedConflict_STRANDED_CONFLICT_UNSPECIFIED
	ConflictWritten = pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN
	ConflictUnknown = pb.StrandedConflict_STRANDED_CONFLICT_UNKNOWN
	ConflictEarlier = pb.StrandedConflict_STRANDED_CONFLICT_EARLIER
	ConflictKey     = pb.StrandedConflict_STRANDED_CONFLICT_KEY
	ConflictTenant  = pb.StrandedConflict_STRANDED_CONFLICT_TENANT
	ConflictQuota   = pb.StrandedConflict_STRANDED_CONFLICT_QUOTA
	ConflictGuard   = pb.StrandedConflict_STRANDED_CONFLICT_GUARD
)

// Verdict is what a replay of an open item would meet now.
type Verdict struct {
	Conflict pb.StrandedConflict
	// record is the key that the conflict is about, if it is about one.
	record string
	// Made says that the item's write has been made again, so a replay would only close it. If the item is a
	// write, madeBy is the seq of that retry or replay, and replaced is as in its entry.
	Made             bool
	MadeBy, Replaced uint64
}

// Superseding returns what closes an item that has been made again.
func (v Verdict) Superseding(item []byte, actor string) *shardpb.Resolution {
	return &shardpb.Resolution{Item: item, State: ledger.Superseded, Actor: actor, RemadeBy: v.MadeBy, Replaced: v.Replaced}
}

// present is what a verdict needs beyond the store. The loop has it in memory, and a reader does not.
type present interface {
	WholeState() *shardpb.State
	// FindIdempotencyRecord returns the idempotency record of a tenant's idempotency key, or nil.
	FindIdempotencyRecord(tenant, key string) *keyspace.IdempotencyRecord
	// IdempotencyRecordUnder is the same, given the hash of the two.
	IdempotencyRecordUnder(h keyspace.KeyHash) *keyspace.IdempotencyRecord
	StoredRow(tenant string) *keyspace.Row
	Logs() *ownership.ShardState
	// DefaultQuota is the most bytes that a tenant with no quota of its own may hold, or zero for no limit.
	DefaultQuota() uint64
	HasDisplaced() bool
}

// itemRules judge the items of one kind of entry.
type itemRules interface {
	// judgeRetry says whether an item has since been made again, or something else has taken its key or its name.
	judgeRetry(s *Source, item *shardpb.Item, now present) Verdict
	// judge says what else a replay would meet.
	judge(s *Source, item *shardpb.Item, now present) Verdict
}

type writeRules struct{}

type creationRules struct{}

// rulesOf fails the source if this binary would not have filed such an item.
func (s *Source) rulesOf(item *shardpb.Item) itemRules {
	switch kind := item.Write.GetKind(); kind {
	case shardpb.Kind_KIND_WRITE:
		return writeRules{}
	case shardpb.Kind_KIND_CREATION:
		return creationRules{}
	default:
		s.Check(keyspace.UnknownKind(kind))
		return writeRules{}
	}
}

// Judge decides whether an open item may be replayed without force. Replays and the ledger's listing both ask it. The
// listing then rehearses what force would meet (reads/ledger_forecast.go).
func (s *Source) Judge(item *shardpb.Item, now present) Verdict {
	if v := s.JudgeRetry(item, now); v != (Verdict{}) {
		return v
	}
	return s.rulesOf(item).judge(s, item, now)
}

func (s *Source) JudgeRetry(item *shardpb.Item, now present) Verdict {
	return s.rulesOf(item).judgeRetry(s, item, now)
}

func (s *Source) judgeWrite(item *shardpb.Item, now present) Verdict {
	w := item.Write
	watch, tenant := s.WatchOf(w.Tenant), now.StoredRow(w.Tenant)
	if conflict := s.JudgeTenant(item, watch, tenant); conflict != NoConflict {
		return Verdict{Conflict: conflict}
	}
	s.LoadParts(item)
	if w.Undo == nil || len(w.Undo.Before) != len(w.Ops) { // it was salvaged without its undo
		return Verdict{Conflict: ConflictUnknown}
	}
	var v Verdict
	made := Outcome{Ops: w.Ops}
	if w.Asked != nil {
		v, made = s.Judging(item, watch).judgeAsked(now)
	} else {
		v, made.Before = s.judgeRecords(item, watch)
	}
	if v.Conflict == NoConflict {
		if key, undoes := s.Judging(item, watch).undoesGuardedAdd(made.Before); undoes {
			return Verdict{Conflict: ConflictWritten, record: key}
		}
	}
	// This leaves out the indexes, and the write judges the quota again.
	if v.Conflict == NoConflict && !s.judgesAs(release.QuotaAfterConflicts) &&
		!tenant.HasRoomFor(Growth(made.Ops, made.Before).Bytes, now.DefaultQuota()) {
		v.Conflict = ConflictQuota
	}
	return v
}

// judgeRecords prefers a conflict that replaying earlier items would not end. If there is none, it returns every
// operation's stored record.
func (s *Source) judgeRecords(item *shardpb.Item, watch *shardpb.Watch) (v Verdict, records [][]byte) {
	w, j := item.Write, s.Judging(item, watch)
	read := 0
	for i, op := range w.Ops {
		stored := s.Get(s.Record(w.Tenant, op.Key))
		s.CountRecord(stored)
		switch conflict := j.judgeRecord(i, stored); {
		case conflict == ConflictWritten || conflict == ConflictUnknown:
			return Verdict{Conflict: conflict, record: op.Key}, nil
		case conflict == ConflictEarlier && v.Conflict == NoConflict:
			v = Verdict{Conflict: conflict, record: op.Key}
		}
		// Records that are as the write found them are within this bound, as the write itself was.
		read += len(stored)
		if read > limits.OverwrittenBytes && v.Conflict != NoConflict {
			break
		}
		records = append(records, stored)
	}
	return v, records
}

// Judging is a stranded write, with what is known of its tenant since the write's branch left its order.
type Judging struct {
	*Source
	item         *shardpb.Item
	fork         uint64
	deletesKnown bool
	// noting says that each region works the outcome out for itself, to keep it in an item.
	noting bool
}

func (s *Source) Judging(item *shardpb.Item, watch *shardpb.Watch) Judging {
	j := Judging{Source: s, item: item}
	j.fork, j.deletesKnown = forkOf(watch, item)
	return j
}

// judgeRecord looks at which write last touched an operation's record. To compare documents is not
// enough: after a stranded A→B and a later A→C→A, the replay would undo the client's return to A.
func (j Judging) judgeRecord(op int, stored []byte) pb.StrandedConflict {
	w := j.item.Write
	found, current := keyspace.ParseRecord(w.Undo.Before[op]), keyspace.ParseRecord(stored)
	foundNone := len(w.Undo.Before[op]) == 0
	lastSeq := current.Seq
	switch {
	case stored == nil && !j.deletesKnown, keyspace.IsStandIn(stored):
		return ConflictUnknown
	case stored == nil:
		lastSeq = j.lastDelete(w.Tenant, w.Ops[op].Key)
	case foundNone:
	case current.Place() == found.Place() && j.foundDocument(op, current.Compressed):
		return NoConflict
	}
	var remade []*shardpb.Item
	if lastSeq > j.fork {
		if remade = j.remadeBy(w.Tenant, lastSeq); !j.mayFollow(remade) || j.replacedBy(remade) > j.fork {
			return ConflictWritten
		}
		if j.beneathEdits(w.Ops[op].Key, lastSeq) > j.fork {
			return ConflictWritten
		}
	}
	switch {
	case slices.ContainsFunc(remade, func(r *shardpb.Item) bool { return !foundNone && ledger.PlaceOf(r) == found.Place() }):
		return NoConflict
	case len(remade) > 0 && !slices.ContainsFunc(remade, j.earlierInBranch),
		len(remade) > 0 && j.OwnMark(w.Tenant, w.Ops[op].Key, lastSeq).Base != lastSeq:
		// The record was left by the replay of an earlier branch, or by edits, which may have been replayed in any
		// order.
		if j.AwaitsReplay(w.Tenant, found.Place()) {
			return ConflictEarlier
		}
		return NoConflict
	case stored == nil && foundNone, j.foundWasRetried(op, remade):
		return NoConflict
	default:
		// Nothing but its own branch has written the record, so what it found was left by an earlier stranded write.
		return ConflictEarlier
	}
}

// foundDocument reports whether an operation overwrote this document. It decompresses only if the two are stored
// differently.
func (j Judging) foundDocument(op int, compressed []byte) bool {
	w := j.item.Write
	if hash := hashBefore(w, op); hash != 0 {
		return hash == hashDocument(j.Decompress(w.Tenant, compressed))
	}
	if bytes.Equal(compressed, keyspace.ParseRecord(w.Undo.Before[op]).Compressed) {
		return true
	}
	before, found := j.compressedBefore(w, op)
	return found && (bytes.Equal(compressed, before) || bytes.Equal(j.Decompress(w.Tenant, compressed), j.Decompress(w.Tenant, before)))
}

func (writeRules) judgeRetry(s *Source, item *shardpb.Item, now present) Verdict {
	return s.judgeRetryOfWrite(item, now)
}

// judge lets a stranded replay do nothing that its original may not, since it is no new word of its client's. Say a=1
// and then a=2 are stranded, the replay of a=1 is stranded too, and a=2 is replayed. That replay of a=1 has the later
// epoch, and is the older write.
func (writeRules) judge(s *Source, item *shardpb.Item, now present) Verdict {
	if s.ExcludedByResolves(item, now) {
		return Verdict{Conflict: ConflictGuard}
	}
	if s.AwaitsRejoinToGoByName(item, now) {
		return Verdict{Conflict: ConflictTenant}
	}
	v := s.judgeWrite(item, now)
	if original := s.Original(item); v.Conflict == NoConflict && original != item {
		return s.judgeWrite(original, now)
	}
	return v
}

func (creationRules) judgeRetry(_ *Source, item *shardpb.Item, now present) Verdict {
	return JudgeCreation(item, now.StoredRow(item.Write.Tenant))
}

func (creationRules) judge(*Source, *shardpb.Item, present) Verdict { return Verdict{} }

// refusesStrictly reports whether those writes are refused.
func (s *Source) refusesStrictly() bool { return s.Rehearsing || s.Allows(release.Rolling) }
