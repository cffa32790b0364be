package history

import (
	"bytes"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// checkLedger judges the documents and the state of each of the tenant's stranded writes.
func (t *tenant) checkLedger() {
	for _, w := range t.writes {
		if w.item == nil {
			continue
		}
		t.checkDocuments(w)
		t.checkResolution(w)
		t.checkConflict(w)
		if len(w.acks) > 0 && w.acks[0].Request.GetCommit().IdempotencyKey != w.item.IdempotencyKey {
			t.violate(ruleLedger, "an item has the wrong idempotency key", w.acks[0], w.item)
		}
	}
}

func (t *tenant) checkDocuments(w *write) {
	if w.line.fork > t.trunk.end() && w == w.line.writes[0] && !t.doubtful(w.line) {
		t.violate(ruleLedger, "the write before a stranded one is in no log and no ledger", w)
	}
	if w.item.BeforeUnknown && !t.disksLostSince(w.sent) {
		t.violate(ruleLedger, "an item does not know what it overwrote, though no disks were lost since", w)
	}
	for i, op := range w.item.Ops {
		repeated := slices.ContainsFunc(w.item.Ops[:i], func(earlier *pb.StrandedOp) bool { return earlier.Key == op.Key })
		if v, sure := w.line.at(op.Key, w.seq-1); sure && !repeated && !w.item.BeforeUnknown && !t.doubtful(w.line) && !bytes.Equal(v.value, op.Before) {
			t.violate(ruleLedger, "an item says that "+op.Key+" was "+describeDocument(op.Before)+" before it", w, v)
		}
		if v, sure := t.trunk.at(op.Key, t.trunk.end()); sure && !bytes.Equal(v.value, op.Current) {
			t.violate(ruleLedger, "an item says that "+op.Key+" is now "+describeDocument(op.Current), w, v)
		}
	}
}

func (t *tenant) checkResolution(w *write) {
	asked := map[pb.StrandedState]bool{pb.StrandedState_STRANDED_STATE_OPEN: true}
	for _, call := range t.resolves[w.item.Id] {
		if call.Request.GetResolve().Discard {
			asked[pb.StrandedState_STRANDED_STATE_DISCARDED] = asked[pb.StrandedState_STRANDED_STATE_DISCARDED] || !call.NotApplied()
		} else {
			asked[pb.StrandedState_STRANDED_STATE_REPLAYED] = asked[pb.StrandedState_STRANDED_STATE_REPLAYED] || !call.NotApplied()
		}
		if told := call.Response.GetResolved(); told != nil && told.State != w.item.State && !t.takeoverMayFollow(w.item, call.Start) {
			t.violate(ruleResolution, "a resolution was acknowledged and then forgotten", call, w.item)
		}
	}
	// A retry that was itself stranded, or is unknown, may have superseded it too.
	unclaimedTwin := func(other *write) bool { return other.intent == nil && contentOf(other.ops) == contentOf(w.ops) }
	asked[pb.StrandedState_STRANDED_STATE_SUPERSEDED] = w.intent == nil || len(w.intent.writes) > 1 || t.partlyKnown() ||
		w.intent.open() && slices.ContainsFunc(t.writes, unclaimedTwin)
	if !asked[w.item.State] {
		t.violate(ruleResolution, "an item was resolved though nobody replayed, discarded or retried it", w.item)
	}
	if w.intent == nil || t.partlyKnown() {
		return
	}
	twin := w.intent.survivor()
	switch {
	case w.item.State == pb.StrandedState_STRANDED_STATE_OPEN && twin != nil:
		t.violate(ruleResolution, "an item is open though its write was made again", w.item, twin)
	case w.item.State == pb.StrandedState_STRANDED_STATE_REPLAYED && twin == nil && hasPut(w.ops):
		t.violate(ruleResolution, "an item is replayed, and its write did not survive", w.item)
	case w.item.State == pb.StrandedState_STRANDED_STATE_REPLAYED && twin != nil:
		t.checkReplay(w, twin)
	}
}

func hasPut(ops []*pb.Op) bool {
	return slices.ContainsFunc(ops, func(op *pb.Op) bool { return len(op.Value) > 0 })
}
