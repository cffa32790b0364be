package rules

import (
	"bytes"
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Refusal returns nil if a replay may go on. A quota or a guard refuses it later, even if it is forced.
func (v Verdict) Refusal(r *pb.ResolveRequest) *pb.Error {
	if v.Conflict == NoConflict || v.Conflict == ConflictQuota || v.Conflict == ConflictGuard || r.Force {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "%s", v.Conflict.Explain(v.record))
}

// Overtaken names a record of an item whose state may be that of a later item, given its operations' stored records.
//
// Say a=1 and a=2 are forced in order, and a quota refuses a=1, or a takeover strands its replay. It is then open behind a=2,
// which is closed. To force it now would end on the older write.
func (s *Source) Overtaken(item *shardpb.Item, records [][]byte) (key string, overtaken bool) {
	w, first := item.Write, s.Original(item)
	isEarlier := func(other *shardpb.Item) bool { return ComesNoLater(s.Original(other), first) }
	// One write may have made several items of one key again. It stands where the first of them does.
	mayBeLater := func(remade []*shardpb.Item) bool { return len(remade) > 0 && !slices.ContainsFunc(remade, isEarlier) }
	// Only a takeover keeps tombstones, and a rescued item may arrive long after they have gone.
	deletesKnown := !ledger.IsRescued(first) && s.Judging(first, s.WatchOf(w.Tenant)).deletesKnown
	isLater := func(seq uint64) bool { return mayBeLater(s.remadeBy(w.Tenant, seq)) }
	edited := s.EditedBy(w)
	for i, op := range w.Ops {
		last := s.LastWrite(w.Tenant, op.Key, records[i], deletesKnown)
		if records[i] == nil && !deletesKnown && slices.ContainsFunc(s.remadeDeletes(w.Tenant, op.Key), mayBeLater) ||
			slices.ContainsFunc(s.writesMet(w.Tenant, op.Key, last, edited[op.Key]), isLater) {
			return op.Key, true
		}
	}
	return "", false
}

// remadeDeletes returns the items that delete a record and have been made again, grouped by the write that did so.
func (s *Source) remadeDeletes(tenant, key string) (groups [][]*shardpb.Item) {
	groupOf := map[uint64]int{}
	s.DeletesOf(tenant, key, func(item *shardpb.Item) {
		if item.State != ledger.Replayed && item.State != ledger.Superseded {
			return
		}
		if _, found := groupOf[item.RemadeBy]; !found {
			groupOf[item.RemadeBy], groups = len(groups), append(groups, nil)
		}
		groups[groupOf[item.RemadeBy]] = append(groups[groupOf[item.RemadeBy]], item)
	})
	return groups
}

// ComesNoLater reports whether a is known to have been written no later than b. If neither is known to come first, an operator must
// compare them. Add no guess here: a log that goes on from old disks uses its offsets again, an imported tenant begins at any epoch,
// and the ledger lists a rescued item under the epoch of its filing.
func ComesNoLater(a, b *shardpb.Item) bool {
	epochA, epochB, atA, atB := writtenEpoch(a), writtenEpoch(b), ledger.EntryOf(a), ledger.EntryOf(b)
	listed, bothEpochs := bytes.Compare(ledger.NameOf(a), ledger.NameOf(b)), epochA != 0 && epochB != 0
	switch {
	case !ledger.IsRescued(a) && !ledger.IsRescued(b):
		return listed <= 0
	case isRaftCommand(a) || isRaftCommand(b):
		// Write.Incarnation has the order in the Raft log. Two histories may share that, so the clocks must agree with it.
		return isRaftCommand(a) && isRaftCommand(b) && a.Origin == b.Origin &&
			a.Write.Incarnation <= b.Write.Incarnation && a.Write.UnixMs <= b.Write.UnixMs
	case bothEpochs && epochA != epochB:
		return epochA < epochB
	default: // Only one incarnation is sure to have used each offset once. Zero stands for an unknown one.
		sameIncarnation := a.Origin == b.Origin && atA.Incarnation == atB.Incarnation && (atA.Incarnation != 0 || bothEpochs)
		return sameIncarnation && cmp.Or(cmp.Compare(atA.Offset, atB.Offset), listed) <= 0
	}
}

// writtenEpoch returns the epoch that an item was written under, or zero if that is not known.
func writtenEpoch(item *shardpb.Item) uint64 {
	if ledger.IsRescued(item) {
		return item.WrittenEpoch
	}
	return item.Write.Epoch
}

// isRaftCommand reports whether an item is a request from a Raft log. If it has a place, that is not its own (auditCommands).
// A lost delete has no epoch either, but it has a place, and is incomplete.
func isRaftCommand(item *shardpb.Item) bool {
	return writtenEpoch(item) == 0 && (!ledger.IsPlaced(item) || !item.Write.Incomplete)
}
