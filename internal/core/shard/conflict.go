package shard

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	noConflict      = pb.StrandedConflict_STRANDED_CONFLICT_UNSPECIFIED
	conflictWritten = pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN
	conflictUnknown = pb.StrandedConflict_STRANDED_CONFLICT_UNKNOWN
	conflictEarlier = pb.StrandedConflict_STRANDED_CONFLICT_EARLIER
	conflictKey     = pb.StrandedConflict_STRANDED_CONFLICT_KEY
	conflictTenant  = pb.StrandedConflict_STRANDED_CONFLICT_TENANT
	conflictQuota   = pb.StrandedConflict_STRANDED_CONFLICT_QUOTA
	conflictGuard   = pb.StrandedConflict_STRANDED_CONFLICT_GUARD
)

// verdict is what a replay of an open item would meet now.
type verdict struct {
	conflict pb.StrandedConflict
	// record is the key that the conflict is about, if it is about one.
	record string
	// made says that the item's write has been made again, so a replay would only close it. If the item is a
	// write, madeBy is the seq of that retry or replay, and replaced is as in its entry.
	made             bool
	madeBy, replaced uint64
}

// superseding returns what closes an item that has been made again.
func (v verdict) superseding(item []byte, actor string) *shardpb.Resolution {
	return &shardpb.Resolution{Item: item, State: ledger.Superseded, Actor: actor, RemadeBy: v.madeBy, Replaced: v.replaced}
}

// present is what a verdict needs beyond the store. The loop has it in memory, and a reader does not.
type present interface {
	wholeState() *shardpb.State
	// findIdempotencyRecord returns the idempotency record of a tenant's idempotency key, or nil.
	findIdempotencyRecord(tenant, key string) *keyspace.IdempotencyRecord
	// idempotencyRecordUnder is the same, given the hash of the two.
	idempotencyRecordUnder(h keyspace.KeyHash) *keyspace.IdempotencyRecord
	storedRow(tenant string) *keyspace.Row
	logs() *ownership.ShardState
	// defaultQuota is the most bytes that a tenant with no quota of its own may hold, or zero for no limit.
	defaultQuota() uint64
	hasDisplaced() bool
}

// storedRow returns a tenant's row as this batch will store it.
func (c *change) storedRow(tenant string) *keyspace.Row { return c.current(tenant) }

func (c *change) logs() *ownership.ShardState  { return c.shardState }
func (r *reading) logs() *ownership.ShardState { return r.view.ShardState }

func (c *change) defaultQuota() uint64  { return c.defaultMaxBytes }
func (r *reading) defaultQuota() uint64 { return r.shard.DefaultMaxBytes }

// itemRules judge the items of one kind of entry.
type itemRules interface {
	// judgeRetry says whether an item has since been made again, or something else has taken its key or its name.
	judgeRetry(s *source, item *shardpb.Item, now present) verdict
	// judge says what else a replay would meet.
	judge(s *source, item *shardpb.Item, now present) verdict
}

type writeRules struct{}

type creationRules struct{}

// rulesOf fails the source if this binary would not have filed such an item.
func (s *source) rulesOf(item *shardpb.Item) itemRules {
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

// judge decides whether an open item may be replayed without force. Replays and the ledger's listing both ask it. The
// listing then rehearses what force would meet (forecast.go).
func (s *source) judge(item *shardpb.Item, now present) verdict {
	if v := s.judgeRetry(item, now); v != (verdict{}) {
		return v
	}
	return s.rulesOf(item).judge(s, item, now)
}

func (s *source) judgeRetry(item *shardpb.Item, now present) verdict {
	return s.rulesOf(item).judgeRetry(s, item, now)
}

func (s *source) judgeWrite(item *shardpb.Item, now present) verdict {
	w := item.Write
	watch, tenant := s.WatchOf(w.Tenant), now.storedRow(w.Tenant)
	if conflict := s.judgeTenant(item, watch, tenant); conflict != noConflict {
		return verdict{conflict: conflict}
	}
	s.LoadParts(item)
	if w.Undo == nil || len(w.Undo.Before) != len(w.Ops) { // it was salvaged without its undo
		return verdict{conflict: conflictUnknown}
	}
	var v verdict
	made := outcome{ops: w.Ops}
	if w.Asked != nil {
		v, made = s.judging(item, watch).judgeAsked(now)
	} else {
		v, made.before = s.judgeRecords(item, watch)
	}
	if v.conflict == noConflict && !tenant.HasRoomFor(growth(made.ops, made.before), now.defaultQuota()) {
		v.conflict = conflictQuota
	}
	return v
}

// judgeRecords prefers a conflict that replaying earlier items would not end. If there is none, it returns every
// operation's stored record.
func (s *source) judgeRecords(item *shardpb.Item, watch *shardpb.Watch) (v verdict, records [][]byte) {
	w, j := item.Write, s.judging(item, watch)
	read := 0
	for i, op := range w.Ops {
		stored := s.Get(s.Record(w.Tenant, op.Key))
		s.countRecord(stored)
		switch conflict := j.judgeRecord(i, stored); {
		case conflict == conflictWritten || conflict == conflictUnknown:
			return verdict{conflict: conflict, record: op.Key}, nil
		case conflict == conflictEarlier && v.conflict == noConflict:
			v = verdict{conflict: conflict, record: op.Key}
		}
		// Records that are as the write found them are within this bound, as the write itself was.
		read += len(stored)
		if read > limits.OverwrittenBytes && v.conflict != noConflict {
			break
		}
		records = append(records, stored)
	}
	return v, records
}

// judging is a stranded write, with what is known of its tenant since the write's branch left its order.
type judging struct {
	*source
	item         *shardpb.Item
	fork         uint64
	deletesKnown bool
	// noting says that each region works the outcome out for itself, to keep it in an item.
	noting bool
}

func (s *source) judging(item *shardpb.Item, watch *shardpb.Watch) judging {
	j := judging{source: s, item: item}
	j.fork, j.deletesKnown = forkOf(watch, item)
	return j
}

// judgeRecord looks at which write last touched an operation's record. To compare documents is not
// enough: after a stranded A→B and a later A→C→A, the replay would undo the client's return to A.
func (j judging) judgeRecord(op int, stored []byte) pb.StrandedConflict {
	w := j.item.Write
	found, current := keyspace.ParseRecord(w.Undo.Before[op]), keyspace.ParseRecord(stored)
	foundNone := len(w.Undo.Before[op]) == 0
	lastSeq := current.Seq
	switch {
	case stored == nil && !j.deletesKnown, keyspace.IsStandIn(stored):
		return conflictUnknown
	case stored == nil:
		lastSeq = j.lastDelete(w.Tenant, w.Ops[op].Key)
	case foundNone:
	case current.Place() == found.Place() && j.foundDocument(op, current.Compressed):
		return noConflict
	}
	var remade []*shardpb.Item
	if lastSeq > j.fork {
		if remade = j.remadeBy(w.Tenant, lastSeq); !j.mayFollow(remade) || j.replacedBy(remade) > j.fork {
			return conflictWritten
		}
		if j.beneathEdits(w.Ops[op].Key, lastSeq) > j.fork {
			return conflictWritten
		}
	}
	switch {
	case slices.ContainsFunc(remade, func(r *shardpb.Item) bool { return !foundNone && ledger.PlaceOf(r) == found.Place() }):
		return noConflict
	case len(remade) > 0 && !slices.ContainsFunc(remade, j.earlierInBranch),
		len(remade) > 0 && j.ownMark(w.Tenant, w.Ops[op].Key, lastSeq).Base != lastSeq:
		// The record was left by the replay of an earlier branch, or by edits, which may have been replayed in any
		// order.
		if j.AwaitsReplay(w.Tenant, found.Place()) {
			return conflictEarlier
		}
		return noConflict
	case stored == nil && foundNone, j.foundWasRetried(op, remade):
		return noConflict
	default:
		// Nothing but its own branch has written the record, so what it found was left by an earlier stranded write.
		return conflictEarlier
	}
}

// foundDocument reports whether an operation overwrote this document. It decompresses only if the two are stored
// differently.
func (j judging) foundDocument(op int, compressed []byte) bool {
	w := j.item.Write
	if hash := hashBefore(w, op); hash != 0 {
		return hash == hashDocument(j.Decompress(w.Tenant, compressed))
	}
	if bytes.Equal(compressed, keyspace.ParseRecord(w.Undo.Before[op]).Compressed) {
		return true
	}
	before, found := j.documentBefore(w, op)
	return found && bytes.Equal(j.Decompress(w.Tenant, compressed), before)
}
