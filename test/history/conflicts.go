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
		if isStock(op.Key) { // See stock.go.
			continue
		}
		if later := t.writeUnderReplays(w, op.Key, replay.seq-1); later != nil {
			t.violate(ruleResolution, "a replay without force followed one that had replaced a later write to "+op.Key, w, replay, later)
		}
		if t.mayFollowEarlierBranch(w, op.Key, replay.seq-1) {
			continue
		}
		before, _ := w.line.at(op.Key, w.seq-1)
		v, sure := t.trunk.at(op.Key, replay.seq-1)
		changed := !bytes.Equal(v.value, op.Before) && !bytes.Equal(v.value, before.value)
		if sure && changed && !t.mayBeRetriedOutOfOrder(w, op.Key, replay.seq-1) {
			t.violate(ruleResolution, "a replay without force overwrote a change to "+op.Key, w, replay, v)
		} else if later := t.laterWrite(w, op.Key, replay.seq-1); later != nil {
			t.violate(ruleResolution, "a replay without force undid a later write to "+op.Key, w, replay, later)
		}
	}
}

// mayBeRetriedOutOfOrder reports whether, up to a position of the trunk, the stranded write that w found in a record
// may have been made again, and only earlier writes of w's branch have since been made again over it.
func (t *tenant) mayBeRetriedOutOfOrder(w *write, key string, seq uint64) bool {
	found, _ := w.line.at(key, w.seq-1)
	for found.seq() > w.line.fork {
		last, _ := t.trunk.at(key, seq)
		switch {
		case last.seq() <= w.line.fork:
			return false
		case t.mayRemakeAny(last.write, []*write{found.write}):
			return true
		case !t.mayRemakeAny(last.write, w.line.writes[:found.seq()-w.line.fork-1]):
			return false
		}
		seq = last.seq() - 1
	}
	return false
}

// laterWrite returns the last write to a record up to a position of the trunk, if a replay of w there
// would surely undo it. That is any write since w's branch left the trunk, whatever document it left,
// except the replay or the retry of an earlier write of that branch.
func (t *tenant) laterWrite(w *write, key string, seq uint64) *write {
	last, sure := t.trunk.at(key, seq)
	if !sure || last.seq() <= w.line.fork {
		return nil
	}
	if t.mayRemakeAny(last.write, w.line.writes[:w.seq-w.line.fork-1]) || t.mayRemakeUnplaced(last.write, w) {
		return nil
	}
	return last.write
}

// writeUnderReplays returns a client's write to a record since w's branch left the trunk, if only replays have
// replaced it up to a position of the trunk. Whoever forced those has not looked at w.
func (t *tenant) writeUnderReplays(w *write, key string, seq uint64) *write {
	for underReplay := false; ; underReplay = true {
		last, sure := t.trunk.at(key, seq)
		switch {
		case !sure || last.seq() <= w.line.fork:
			return nil
		case t.replayedItem(last.write) != nil:
			seq = last.seq() - 1
		case underReplay && !t.mayRemakeAny(last.write, t.itemsLike(last.write)) && !t.mayRemakeUnplaced(last.write, w):
			return last.write
		default:
			return nil
		}
	}
}

// mayRemakeAny reports whether a surviving write may be the replay or the retry of one of those. Like content is not
// enough: some call of that one's must be able to account for it.
func (t *tenant) mayRemakeAny(survivor *write, those []*write) bool {
	return slices.ContainsFunc(those, func(w *write) bool {
		return survivor.mayRepeat(w) && (survivor.intent != nil || w.intent == nil || t.mayHaveUnnamedWrite(w.intent))
	})
}

// mayRemakeUnplaced reports whether a surviving write may remake an earlier write of w's branch that is not on w's line.
// Lost disks can break a branch into several lines, and leave of a write only a request or some records in the ledger.
func (t *tenant) mayRemakeUnplaced(survivor, w *write) bool {
	if !t.doubtful(w.line) {
		return false
	}
	elsewhere := slices.DeleteFunc(t.itemsLike(survivor), func(other *write) bool { return other.line == w.line })
	isRemnant := func(item *pb.StrandedWrite) bool {
		return (item.Incomplete || item.OutcomeUnknown) && contentOf(opsOf(item)) == contentOf(survivor.ops)
	}
	return t.mayRemakeAny(survivor, elsewhere) || slices.ContainsFunc(slices.Concat(t.ledger, t.requests), isRemnant)
}

// mayRepeat reports whether two writes may be of one intent.
func (w *write) mayRepeat(other *write) bool {
	return !w.expired && !other.expired && contentOf(w.ops) == contentOf(other.ops) && (w.intent == nil || other.intent == nil || w.intent == other.intent)
}

// mayFollowEarlierBranch reports whether the last write to a record, up to a position of the trunk, may be an operator's
// replay of a write from an earlier branch than w's. Unless w's own branch made that write again after w, w comes after it.
func (t *tenant) mayFollowEarlierBranch(w *write, key string, seq uint64) bool {
	last, sure := t.trunk.at(key, seq)
	// The fork of a branch that left another branch is no position of the trunk, but a later epoch is later anywhere.
	madeSince := last.seq() > w.line.fork || last.write != nil && last.write.epoch > w.epoch
	return slices.ContainsFunc(t.writes, func(earlier *write) bool {
		if earlier.item == nil || earlier.line == w.line || earlier.epoch >= w.epoch {
			return false
		}
		wasReplayed := func(other *write) bool {
			return other.item.GetState() == pb.StrandedState_STRANDED_STATE_REPLAYED && other.mayRepeat(earlier)
		}
		madeAgain := func(later *write) bool { return later.intent != nil && later.intent == earlier.intent }
		return slices.ContainsFunc(earlier.ops, func(op *pb.Op) bool { return op.Key == key }) &&
			(!sure || madeSince && last.write.mayRepeat(earlier)) &&
			slices.ContainsFunc(t.writes, wasReplayed) && !slices.ContainsFunc(w.line.writes[w.seq-w.line.fork:], madeAgain)
	})
}

// replayedItem returns the stranded write of which a surviving one is surely an operator's replay, if it is of no other.
func (t *tenant) replayedItem(survivor *write) *write {
	items := t.itemsLike(survivor)
	if len(items) == 1 && survivor.intent != nil && items[0].intent == survivor.intent && items[0].item.State == pb.StrandedState_STRANDED_STATE_REPLAYED {
		return items[0]
	}
	return nil
}

// replacesNothingLater reports whether a surviving write is surely a replay of a write from before w's epoch, and every
// write that it replaced since w's branch left the trunk is surely such a replay too, in whatever order they were made.
// After rivals, a replay that was forced over an absent record may have replaced a delete that only the winner saw.
func (t *tenant) replacesNothingLater(survivor, w *write) bool {
	for pending, seen := []*write{survivor}, map[*write]bool{}; len(pending) > 0; pending = pending[1:] {
		next, item := pending[0], t.replayedItem(pending[0])
		if item == nil || item.epoch >= w.epoch {
			return false
		}
		for _, op := range next.ops {
			replaced, sure := t.trunk.at(op.Key, next.seq-1)
			if !sure || next.intent.forced() && len(replaced.value) == 0 && t.rivalMayFollow(0) {
				return false
			}
			if replaced.seq() <= w.line.fork {
				continue
			}
			if !seen[replaced.write] {
				pending, seen[replaced.write] = append(pending, replaced.write), true
			}
		}
	}
	return true
}

// mayBeReplayOf reports whether a stranded write may be an operator's replay of another, which is open too.
func (t *tenant) mayBeReplayOf(w, of *write) bool {
	return of.item.GetState() == pb.StrandedState_STRANDED_STATE_OPEN && of.epoch < w.epoch && len(t.replaysOf(of)) > 0 && of.mayRepeat(w)
}

// isReplayOf reports whether it surely is, since the other accounts for all that their client sent.
func (t *tenant) isReplayOf(w, of *write) bool {
	unaccounted := func(c *Call) bool { return !c.NotApplied() && !slices.Contains(of.acks, c) }
	return t.mayBeReplayOf(w, of) && w.intent != nil && w.intent == of.intent && !slices.ContainsFunc(w.intent.attempts, unaccounted)
}

// hidesWrites reports whether an open item says that none of its records has been written since. One that a unique index
// refuses for now says nothing of that: it is judged again once the earlier items are made.
func hidesWrites(item *pb.StrandedWrite) bool {
	if item.Conflict != 0 && heldByUniqueIndex(item) {
		return false
	}
	return item.Conflict == 0 || item.Conflict == pb.StrandedConflict_STRANDED_CONFLICT_EARLIER && item.ConflictKey != ""
}

// awaitsStock reports whether an item says that force would be refused for its stock, until earlier items are made. That
// comes before what has happened to its other records. checkForecast judges whether it is so.
func awaitsStock(item *pb.StrandedWrite) bool {
	return item.Conflict == pb.StrandedConflict_STRANDED_CONFLICT_EARLIER && isStock(item.ConflictKey) && item.ForceRefusal != ""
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
		if isStock(op.Key) || awaitsStock(w.item) { // See stock.go.
			continue
		}
		if later := t.writeUnderReplays(w, op.Key, t.trunk.end()); later != nil && hidesWrites(w.item) {
			t.violate(ruleConflict, "an item does not say that a replay has replaced a later write to "+op.Key, w.item, later)
		}
		if t.mayFollowEarlierBranch(w, op.Key, t.trunk.end()) {
			continue
		}
		later := t.laterWrite(w, op.Key, t.trunk.end())
		if later != nil && hidesWrites(w.item) {
			t.violate(ruleConflict, "an item does not say that "+op.Key+" has been written since", w.item, later)
		} else if says == 0 && !bytes.Equal(op.Before, op.Current) &&
			!t.mayBeRetriedOutOfOrder(w, op.Key, t.trunk.end()) {
			t.violate(ruleConflict, "an item has no conflict, though "+op.Key+" is not as it found it", w.item)
		}
	}
	if heldByUniqueIndex(w.item) && !t.clashesNow(w.item) {
		t.violate(ruleConflict, "a unique index refuses an item, and no other record has its values", w.item)
	}
	if says == 0 && t.info == nil {
		t.violate(ruleConflict, "an item has no conflict, though its tenant does not exist", w.item)
	}
	// A stranded replay with no conflict of its own has that of the item that was replayed. Only one about that item's key hides it.
	inherited := false
	for _, of := range t.writes {
		if !t.mayBeReplayOf(w, of) {
			continue
		}
		hidden := of.item.Conflict == pb.StrandedConflict_STRANDED_CONFLICT_KEY
		if says == 0 && of.item.Conflict != 0 && !hidden && t.isReplayOf(w, of) {
			t.violate(ruleConflict, "a stranded replay has no conflict, though the item that was replayed has", w.item, of.item)
		}
		same := of.item.Conflict == says && of.item.ConflictKey == w.item.ConflictKey
		inherited = inherited || (same || hidden) && t.mayConflict(of, says, w.item.ConflictKey)
	}
	awaitsSeat := says == pb.StrandedConflict_STRANDED_CONFLICT_EARLIER && heldByUniqueIndex(w.item) && t.followsOpenItem(w)
	if !inherited && !awaitsSeat && !t.mayConflict(w, says, w.item.ConflictKey) {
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
		return !sure || last.seq() > w.line.fork && !t.replacesNothingLater(last.write, w) ||
			t.followsGuardedAdd(w, key)
	case pb.StrandedConflict_STRANDED_CONFLICT_EARLIER:
		found, _ := w.line.at(key, w.seq-1)
		return found.seq() > w.line.fork || isStock(key) && t.followsOpenItem(w) ||
			key == "" && t.hasCreation(pb.StrandedState_STRANDED_STATE_OPEN)
	case pb.StrandedConflict_STRANDED_CONFLICT_TENANT:
		return t.hasCreation(pb.StrandedState_STRANDED_STATE_DISCARDED)
	case pb.StrandedConflict_STRANDED_CONFLICT_UNKNOWN:
		return t.rivalMayFollow(0)
	case pb.StrandedConflict_STRANDED_CONFLICT_GUARD: // That of a record is judged in guards.go.
		return key != "" || t.mayBeExcluded(w.item) || t.mayHaveBeenOnOneDisk(w) || t.mayShareNumbersWithRival(w)
	case pb.StrandedConflict_STRANDED_CONFLICT_KEY:
		return slices.ContainsFunc(t.intents, func(in *intent) bool { return in != w.intent && in.key == w.item.IdempotencyKey })
	}
	return true
}

// followsOpenItem reports whether the ledger lists an open item before that of a stranded write.
func (t *tenant) followsOpenItem(w *write) bool {
	isOpen := func(item *pb.StrandedWrite) bool { return item.State == pb.StrandedState_STRANDED_STATE_OPEN }
	return slices.IndexFunc(t.ledger, isOpen) < slices.Index(t.ledger, w.item)
}
