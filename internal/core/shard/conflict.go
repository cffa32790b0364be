package shard

import (
	"bytes"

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
)

// verdict is what a replay of an open item would meet now.
type verdict struct {
	conflict pb.StrandedConflict
	// record is the key that the conflict is about, if it is about one.
	record string
	// made says that a client has made the item again, so a replay would only close it. If the item is a
	// write, madeBy is the seq of that retry.
	made   bool
	madeBy uint64
}

// present is what a verdict needs beyond the store. The loop has it in memory, and a reader does not.
type present interface {
	// findIdempotencyRecord returns the idempotency record of a tenant's idempotency key, or nil.
	findIdempotencyRecord(tenant, key string) *idempotencyRecord
	storedRow(tenant string) *row
}

// storedRow returns a tenant's row as this batch will store it.
func (c *change) storedRow(tenant string) *row { return c.current(tenant) }

// judge decides whether an open item may be replayed without force. Replays and the ledger's listing
// both ask it, so what an operator is shown is what a replay does.
func (s *source) judge(item *shardpb.Item, now present) verdict {
	if v := judgeRetry(item, now); v != (verdict{}) || isCreation(item) {
		return v
	}
	w, watch := item.Write, s.watchOf(item.Write.Tenant)
	if conflict := s.judgeTenant(item, watch, now.storedRow(w.Tenant)); conflict != noConflict {
		return verdict{conflict: conflict}
	}
	if s.loadParts(item); len(w.GetUndo().GetBefore()) != len(w.Ops) { // it was salvaged without its undo
		return verdict{conflict: conflictUnknown}
	}
	return s.judgeRecords(item, watch)
}

// judgeRetry says whether an item has since been made again, or something else has taken its idempotency
// key or its tenant's name. Only idempotency records are asked, and not its namesakes' states, since they expire with the key.
func judgeRetry(item *shardpb.Item, now present) verdict {
	w := item.Write
	if isCreation(item) {
		return judgeCreation(item, now.storedRow(w.Tenant))
	}
	retry := now.findIdempotencyRecord(w.Tenant, replayKey(item))
	if retry == nil {
		return verdict{}
	}
	if retry.fingerprint != w.Fingerprint {
		if retry = now.findIdempotencyRecord(w.Tenant, spareKey(replayKey(item), w.Fingerprint)); retry == nil {
			return verdict{conflict: conflictKey}
		}
	}
	return verdict{made: true, madeBy: retry.seq}
}

// judgeRecords prefers a conflict that replaying earlier items would not end.
func (s *source) judgeRecords(item *shardpb.Item, watch *shardpb.Watch) (v verdict) {
	w, j := item.Write, judging{source: s, item: item}
	j.fork, j.deletesKnown = forkOf(watch, item)
	read := 0
	for i, op := range w.Ops {
		stored := s.get(s.record(w.Tenant, op.Key))
		switch conflict := j.judgeRecord(i, stored); {
		case conflict == conflictWritten || conflict == conflictUnknown:
			return verdict{conflict: conflict, record: op.Key}
		case conflict == conflictEarlier && v.conflict == noConflict:
			v = verdict{conflict: conflict, record: op.Key}
		}
		// Records that are as the write found them are within this bound, as the write itself was.
		if read += len(stored); read > limits.OverwrittenBytes && v.conflict != noConflict {
			break
		}
	}
	return v
}

// judging is a stranded write, with what is known of its tenant since the write's branch left its order.
type judging struct {
	*source
	item         *shardpb.Item
	fork         uint64
	deletesKnown bool
}

// judgeRecord looks at which write last touched an operation's record. To compare documents is not
// enough: after a stranded A→B and a later A→C→A, the replay would undo the client's return to A.
func (j judging) judgeRecord(op int, stored []byte) pb.StrandedConflict {
	w := j.item.Write
	found, current := parseRecord(w.Undo.Before[op]), parseRecord(stored)
	foundNone := len(w.Undo.Before[op]) == 0
	lastSeq := current.seq
	switch {
	case stored == nil && !j.deletesKnown, isStandIn(stored):
		return conflictUnknown
	case stored == nil:
		lastSeq = j.lastDelete(w.Tenant, w.Ops[op].Key)
	case foundNone:
	case current.place() == found.place() && j.foundDocument(op, current.compressed):
		return noConflict
	case j.remakes(w.Tenant, lastSeq, func(p itemPlace, _ []byte) bool { return p == found.place() }):
		return noConflict
	}
	earlierInBranch := func(p itemPlace, branch []byte) bool {
		return comesBefore(p.seq, w.Seq) && (p.epoch == w.Epoch || bytes.Equal(branch, branchOf(j.item)))
	}
	switch {
	case lastSeq > j.fork && !j.remakes(w.Tenant, lastSeq, earlierInBranch):
		return j.judgeOtherBranch(lastSeq, found)
	case stored == nil && foundNone:
		return noConflict
	default:
		// Nothing but its own branch has written the record, so what it found was left by an earlier stranded write.
		return conflictEarlier
	}
}

// judgeOtherBranch judges a record that was last written, at that seq, by something other than the item's own branch.
//
// One takeover strands East's put of a record, and the next strands West's delete of it. The put's replay comes after
// the delete in the tenant's order, but it stands for a write that came before, so the delete may follow it.
// That does not hold if the put was also made after the delete: if its client retried it, or if West replayed it
// over the delete. A replay that some other branch lost never saw the delete, and says nothing of their order.
// Nor does that of a rescued item, which belongs to no branch and has the epoch in which it was filed.
func (j judging) judgeOtherBranch(seq uint64, found record) pb.StrandedConflict {
	w, byOperator := j.item.Write, false
	for _, remade := range j.remadeBy(w.Tenant, seq) {
		earlier := remade.Write.Epoch < w.Epoch || remade.Write.Epoch == w.Epoch && comesBefore(remade.Write.Seq, w.Seq)
		if !earlier && (len(remade.ReplayOf) == 0 || bytes.Equal(branchOf(remade), branchOf(j.item))) {
			return conflictWritten
		}
		byOperator = byOperator || remade.State == replayed && !isRescued(remade)
	}
	switch {
	case !byOperator:
		return conflictWritten
	case j.awaitsReplay(w.Tenant, found.place()):
		return conflictEarlier
	default:
		return noConflict
	}
}

// comesBefore reports whether one item of a branch is known to precede another. A rescued item has no seq, and may stand for any
// write: if it counted as the first, the retry of a later write would pass for that of an earlier one, and a replay could undo it.
func comesBefore(seq, other uint64) bool { return seq != 0 && seq < other }

// foundDocument reports whether an operation overwrote this document. It decompresses only if the two are stored differently.
func (j judging) foundDocument(op int, compressed []byte) bool {
	w := j.item.Write
	return bytes.Equal(compressed, parseRecord(w.Undo.Before[op]).compressed) || bytes.Equal(j.decompress(compressed), j.documentBefore(w, op))
}

func (r record) place() itemPlace { return itemPlace{r.epoch, r.seq, r.offset} }
