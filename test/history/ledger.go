package history

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// checkLedger judges the documents and the state of each of the tenant's stranded writes.
func (t *tenant) checkLedger() {
	for _, item := range t.requests {
		if calls := t.requestedBy[item]; len(calls) > 0 && !slices.ContainsFunc(calls, t.mayBeFiledAsRequest) {
			t.violate(ruleLedger, "an item's outcome is unknown, though no disks were lost and no listed loss can have taken it", item)
		}
	}
	for _, w := range t.writes {
		if w.item == nil {
			continue
		}
		t.checkDocuments(w)
		t.checkResolution(w)
		t.checkDiscard(w)
		t.checkConflict(w)
		t.checkLacking(w)
		// An item that was made up from its records may lack its key, but cannot have another.
		keyLost := w.item.Incomplete && w.item.IdempotencyKey == "" && t.disksLostIn(writerOf(w.epoch), w.sent)
		if ack := cmp.Or(w.firstAck(), t.renamedTo(w.item)); ack != nil && ack.Request.GetCommit().GetIdempotencyKey() != w.item.IdempotencyKey && !keyLost {
			t.violate(ruleLedger, "an item has the wrong idempotency key", ack, w.item)
		}
	}
}

// checkLacking judges an item that has only some of its write's operations. It was made up from the write's records, so it
// lacks the deletes, and any put that a later write of the same region has replaced.
func (t *tenant) checkLacking(w *write) {
	if !w.madeUp() {
		return
	}
	if !t.disksLostIn(writerOf(w.epoch), w.sent) {
		t.violate(ruleLedger, "an item was made up from its records, though its region lost no disks", w, w.item)
	}
	for i, op := range w.ops {
		onRecord := func(other *pb.Op) bool { return other.Key == op.Key }
		if len(op.Value) == 0 || slices.ContainsFunc(opsOf(w.item), onRecord) || slices.ContainsFunc(w.ops[i+1:], onRecord) {
			continue
		}
		// A later write is in the ledger, unless it is lost too, and then only its call is known.
		replaces := func(later *write) bool {
			return later.fate != survived && writerOf(later.epoch) == writerOf(w.epoch) && later.seq > w.seq && slices.ContainsFunc(later.ops, onRecord)
		}
		mayReplace := func(call *Call) bool {
			ops := call.Request.GetCommit().GetOps()
			return !call.OK() && !call.NotApplied() && slices.ContainsFunc(ops, onRecord) && contentOf(ops) != contentOf(w.ops)
		}
		if !slices.ContainsFunc(t.writes, replaces) && !slices.ContainsFunc(t.calls, mayReplace) {
			t.violate(ruleLedger, "an incomplete item lacks the put of "+op.Key+", which nothing had replaced", w, w.item)
		}
	}
}

func (t *tenant) checkDocuments(w *write) {
	if w.line.fork > t.trunk.end() && w == w.line.writes[0] && !t.doubtful(w.line) {
		t.violate(ruleLedger, "the write before a stranded one is in no log and no ledger", w)
	}
	if w.item.BeforeUnknown && !t.disksLostSince(w.sent) && !t.mayHaveDroppedUndo(w) {
		t.violate(ruleLedger, "an item does not know what it overwrote, though no disks were lost since", w)
	}
	for i, op := range w.item.Ops {
		repeated := slices.ContainsFunc(w.item.Ops[:i], func(earlier *pb.StrandedOp) bool { return earlier.Key == op.Key })
		if v, sure := w.line.at(op.Key, w.seq-1); sure && !repeated && !w.item.BeforeUnknown && !t.doubtful(w.line) && !bytes.Equal(v.value, op.Before) {
			t.violate(ruleLedger, "an item says that "+op.Key+" was "+describeDocument(op.Before)+" before it", w, v)
		}
		if w.item.Emptied {
			continue // Its operations are from an earlier listing, and the record may have changed since.
		}
		if v, sure := t.trunk.at(op.Key, t.trunk.end()); sure && !bytes.Equal(v.value, op.Current) {
			t.violate(ruleLedger, "an item says that "+op.Key+" is now "+describeDocument(op.Current), w, v)
		}
	}
}

func (t *tenant) checkResolution(w *write) {
	asked := map[pb.StrandedState]bool{pb.StrandedState_STRANDED_STATE_OPEN: true}
	for _, call := range t.resolves[w.item.Id] {
		if !call.Request.GetResolve().GetDiscard() {
			asked[pb.StrandedState_STRANDED_STATE_REPLAYED] = asked[pb.StrandedState_STRANDED_STATE_REPLAYED] || !call.NotApplied()
		}
		if told := call.Response.GetResolved(); told != nil && told.State != w.item.State && !t.takeoverMayFollow(w.item, call.Start) {
			t.violate(ruleResolution, "a resolution was acknowledged and then forgotten", call, w.item)
		}
	}
	asked[pb.StrandedState_STRANDED_STATE_DISCARDED] = w.item.State == pb.StrandedState_STRANDED_STATE_DISCARDED && t.mayShareDiscard(w.item)
	// A retry that was itself stranded, or is unknown, may have superseded it too.
	unclaimedTwin := func(other *write) bool { return other.intent == nil && contentOf(other.ops) == contentOf(w.ops) }
	asked[pb.StrandedState_STRANDED_STATE_SUPERSEDED] = w.intent == nil || len(w.intent.writes) > 1 || t.partlyKnown() ||
		w.intent.open() && slices.ContainsFunc(t.writes, unclaimedTwin) ||
		w.item.State == pb.StrandedState_STRANDED_STATE_SUPERSEDED && t.mayBeDisplaced(w.item)
	if !asked[w.item.State] {
		t.violate(ruleResolution, "an item was resolved though nobody replayed, discarded or retried it", w.item)
	}
	if w.intent == nil || t.partlyKnown() {
		return
	}
	twin := w.intent.survivor()
	switch {
	case w.item.State == pb.StrandedState_STRANDED_STATE_OPEN && twin != nil && !t.isOfUndoneTenant(w.item):
		t.violate(ruleResolution, "an item is open though its write was made again", w.item, twin)
	case w.item.State == pb.StrandedState_STRANDED_STATE_REPLAYED && twin == nil && hasPut(w.ops):
		t.violate(ruleResolution, "an item is replayed, and its write did not survive", w.item)
	case w.item.State == pb.StrandedState_STRANDED_STATE_REPLAYED && twin != nil:
		t.checkReplay(w, twin)
	}
}

// checkDiscard requires a discard to be final for a write that was sent only once. Every other write with its content is
// then a replay of it, which may have been stranded, and must neither stay open nor be made.
func (t *tenant) checkDiscard(w *write) {
	if w.item.State != pb.StrandedState_STRANDED_STATE_DISCARDED || t.disksLostSince(0) {
		return
	}
	content, sent := contentOf(w.ops), 0
	for _, call := range t.calls {
		if commit := call.Request.GetCommit(); commit != nil && !call.NotApplied() && contentOf(commit.Ops) == content {
			sent++
		}
	}
	for _, other := range t.writes {
		replays := sent == 1 && !other.expired && contentOf(other.ops) == content
		state := other.item.GetState()
		// A commit may have taken the write's place before its replay reached the ledger.
		displaced := state == pb.StrandedState_STRANDED_STATE_SUPERSEDED && t.mayBeDisplaced(other.item)
		if replays && state != pb.StrandedState_STRANDED_STATE_DISCARDED && !displaced {
			t.violate(ruleResolution, "a write was discarded, and a replay of it was not", w.item, other)
		}
	}
}

// itemsLike returns the stranded writes that have w's content.
func (t *tenant) itemsLike(w *write) []*write {
	content := contentOf(w.ops)
	return slices.DeleteFunc(slices.Clone(t.writes), func(other *write) bool { return other.item == nil || contentOf(other.ops) != content })
}

// mayShareDiscard reports whether a discard may have been carried out of an item, or of another with its content and its replay's key.
func (t *tenant) mayShareDiscard(item *pb.StrandedWrite) bool {
	content := contentOf(opsOf(item))
	return slices.ContainsFunc(slices.Concat(t.ledger, t.requests), func(other *pb.StrandedWrite) bool {
		return mayShareKey(item, other) && t.mayBeDiscarded(other) && contentOf(opsOf(other)) == content
	})
}

// mayShareKey reports whether two items may be replayed under one idempotency key. The replay of a write that had none is given one.
// That of a request names the time at which the request was made.
func mayShareKey(a, b *pb.StrandedWrite) bool {
	given := func(original, replay *pb.StrandedWrite) bool {
		prefix := "stranded:"
		if original.OutcomeUnknown {
			prefix = fmt.Sprintf("rescued:%d:", original.WrittenUnixMs)
		}
		return original.IdempotencyKey == "" && strings.HasPrefix(replay.IdempotencyKey, prefix)
	}
	return a == b || a.IdempotencyKey != "" && a.IdempotencyKey == b.IdempotencyKey || given(a, b) || given(b, a)
}

// mayBeDiscarded reports whether a discard of the item may have been carried out.
func (t *tenant) mayBeDiscarded(item *pb.StrandedWrite) bool {
	return slices.ContainsFunc(t.resolves[item.Id], func(call *Call) bool { return call.Request.GetResolve().GetDiscard() && !call.NotApplied() })
}

func hasPut(ops []*pb.Op) bool {
	return slices.ContainsFunc(ops, func(op *pb.Op) bool { return len(op.Value) > 0 })
}
