package history

import (
	"bytes"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// checkReplay requires a replay that was not forced to have found the records as its write did, and to
// have undone no later write.
func (t *tenant) checkReplay(w, replay *write) {
	if w.intent.forced() || len(w.intent.writes) > 2 {
		return
	}
	for _, op := range w.item.Ops {
		if t.mayFollowEarlierBranch(w, op.Key, replay.seq-1) {
			continue
		}
		before, _ := w.line.at(op.Key, w.seq-1)
		if v, sure := t.trunk.at(op.Key, replay.seq-1); sure && !bytes.Equal(v.value, op.Before) && !bytes.Equal(v.value, before.value) {
			t.violate(ruleResolution, "a replay without force overwrote a change to "+op.Key, w, replay, v)
		} else if later := t.laterWrite(w, op.Key, replay.seq-1); later != nil {
			t.violate(ruleResolution, "a replay without force undid a later write to "+op.Key, w, replay, later)
		}
	}
}

// laterWrite returns the last write to a record up to a position of the trunk, if a replay of w there
// would surely undo it. That is any write since w's branch left the trunk, whatever document it left,
// except the replay or the retry of an earlier write of that branch.
func (t *tenant) laterWrite(w *write, key string, seq uint64) *write {
	last, sure := t.trunk.at(key, seq)
	if !sure || last.seq() <= w.line.fork {
		return nil
	}
	if slices.ContainsFunc(w.line.writes[:w.seq-w.line.fork-1], last.write.mayRepeat) || t.doubtful(w.line) {
		return nil
	}
	return last.write
}

// mayRepeat reports whether two writes may be of one intent.
func (w *write) mayRepeat(other *write) bool {
	return contentOf(w.ops) == contentOf(other.ops) && (w.intent == nil || other.intent == nil || w.intent == other.intent)
}

// mayFollowEarlierBranch reports whether the last write to a record, up to a position of the trunk, may be an operator's
// replay of a write from an earlier branch than w's. Unless w's own branch made that write again after w, w comes after it.
func (t *tenant) mayFollowEarlierBranch(w *write, key string, seq uint64) bool {
	last, sure := t.trunk.at(key, seq)
	return slices.ContainsFunc(t.writes, func(earlier *write) bool {
		if earlier.item == nil || earlier.line == w.line || earlier.epoch >= w.epoch {
			return false
		}
		wasReplayed := func(other *write) bool {
			return other.item.GetState() == pb.StrandedState_STRANDED_STATE_REPLAYED && other.mayRepeat(earlier)
		}
		madeAgain := func(later *write) bool { return later.intent != nil && later.intent == earlier.intent }
		return slices.ContainsFunc(earlier.ops, func(op *pb.Op) bool { return op.Key == key }) &&
			(!sure || last.seq() > w.line.fork && last.write.mayRepeat(earlier)) &&
			slices.ContainsFunc(t.writes, wasReplayed) && !slices.ContainsFunc(w.line.writes[w.seq-w.line.fork:], madeAgain)
	})
}

// replaysEarlierEpoch reports whether a surviving write is surely an operator's replay of a write from before w's epoch, and of no other.
func (t *tenant) replaysEarlierEpoch(survivor, w *write) bool {
	items := t.itemsLike(survivor)
	return len(items) == 1 && survivor.intent != nil && items[0].intent == survivor.intent && items[0].epoch < w.epoch &&
		items[0].item.State == pb.StrandedState_STRANDED_STATE_REPLAYED
}

// replacesNothingLater reports whether a surviving write is surely a replay of a write from before w's epoch, and
// so is every write that it replaced since w's branch left the trunk, and every write that those replaced. A forced one
// must have replaced nothing since, because it may have been made out of order, or over a delete that only the winner of two rivals saw.
func (t *tenant) replacesNothingLater(survivor, w *write) bool {
	for pending, seen := []*write{survivor}, map[*write]bool{}; len(pending) > 0; pending = pending[1:] {
		next := pending[0]
		if !t.replaysEarlierEpoch(next, w) {
			return false
		}
		for _, op := range next.ops {
			replaced, sure := t.trunk.at(op.Key, next.seq-1)
			if !sure || next.intent.forced() && (replaced.seq() > w.line.fork || t.rivalMayFollow(0)) {
				return false
			}
			if replaced.seq() > w.line.fork && !seen[replaced.write] {
				pending, seen[replaced.write] = append(pending, replaced.write), true
			}
		}
	}
	return true
}

// checkConflict judges what the final ledger says a replay of an item would meet.
func (t *tenant) checkConflict(w *write) {
	says := w.item.Conflict
	if w.item.State != pb.StrandedState_STRANDED_STATE_OPEN {
		if says != 0 {
			t.violate(ruleConflict, "an item that is closed has a conflict", w.item)
		}
		return
	}
	for _, op := range w.item.Ops {
		if t.mayFollowEarlierBranch(w, op.Key, t.trunk.end()) {
			continue
		}
		later := t.laterWrite(w, op.Key, t.trunk.end())
		if later != nil && (says == 0 || says == pb.StrandedConflict_STRANDED_CONFLICT_EARLIER && w.item.ConflictKey != "") {
			t.violate(ruleConflict, "an item does not say that "+op.Key+" has been written since", w.item, later)
		} else if says == 0 && !bytes.Equal(op.Before, op.Current) {
			t.violate(ruleConflict, "an item has no conflict, though "+op.Key+" is not as it found it", w.item)
		}
	}
	if says == 0 && t.info == nil {
		t.violate(ruleConflict, "an item has no conflict, though its tenant does not exist", w.item)
	}
	// A stranded replay has the conflicts of the item that was replayed, as well as its own.
	original := func(of *write) bool {
		return of.item != nil && of.epoch < w.epoch && len(t.resolves[of.item.Id]) > 0 && of.mayRepeat(w) && t.mayConflict(of, says, w.item.ConflictKey)
	}
	if !t.mayConflict(w, says, w.item.ConflictKey) && !slices.ContainsFunc(t.writes, original) {
		t.violate(ruleConflict, "an item has a conflict that nothing accounts for", w.item)
	}
}

// mayConflict reports whether the history has a reason for a conflict of a stranded write's.
func (t *tenant) mayConflict(w *write, conflict pb.StrandedConflict, key string) bool {
	if t.disksLostSince(0) {
		return true
	}
	switch conflict {
	case pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN:
		last, sure := t.trunk.at(key, t.trunk.end())
		return !sure || last.seq() > w.line.fork && !t.replacesNothingLater(last.write, w)
	case pb.StrandedConflict_STRANDED_CONFLICT_EARLIER:
		found, _ := w.line.at(key, w.seq-1)
		return found.seq() > w.line.fork || key == "" && t.hasCreation(pb.StrandedState_STRANDED_STATE_OPEN)
	case pb.StrandedConflict_STRANDED_CONFLICT_TENANT:
		return t.hasCreation(pb.StrandedState_STRANDED_STATE_DISCARDED)
	case pb.StrandedConflict_STRANDED_CONFLICT_UNKNOWN:
		return t.rivalMayFollow(0)
	case pb.StrandedConflict_STRANDED_CONFLICT_KEY:
		return slices.ContainsFunc(t.intents, func(in *intent) bool { return in != w.intent && in.key == w.item.IdempotencyKey })
	}
	return true
}
