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
	remade := func(earlier *write) bool {
		return contentOf(earlier.ops) == contentOf(last.write.ops) &&
			(earlier.intent == nil || last.write.intent == nil || earlier.intent == last.write.intent)
	}
	if slices.ContainsFunc(w.line.writes[:w.seq-w.line.fork-1], remade) || t.doubtful(w.line) {
		return nil
	}
	return last.write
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
	if !t.mayConflict(w) {
		t.violate(ruleConflict, "an item has a conflict that nothing accounts for", w.item)
	}
}

// mayConflict reports whether the history has a reason for an item's conflict.
func (t *tenant) mayConflict(w *write) bool {
	if t.disksLostSince(0) {
		return true
	}
	switch key := w.item.ConflictKey; w.item.Conflict {
	case pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN:
		last, sure := t.trunk.at(key, t.trunk.end())
		return !sure || last.seq() > w.line.fork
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
