package history

import (
	"fmt"
	"reflect"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// stockKeeper judges a tenant's stock records by a model of its own (stock_model.go).
type stockKeeper struct {
	*tenant
	// sent has the operations of each commit, by its content.
	sent map[string][]*pb.Op
}

func (t *tenant) checkStock() {
	k := stockKeeper{t, map[string][]*pb.Op{}}
	for _, call := range t.calls {
		if ops := call.Request.GetCommit().GetOps(); slices.ContainsFunc(ops, onStock) {
			k.sent[contentOf(ops)] = ops
			k.checkFailed(call)
		}
	}
	for _, item := range slices.Concat(t.ledger, t.requests) {
		if item.Incomplete { // It was made up from records, and its replay puts those.
			delete(k.sent, contentOf(opsOf(item)))
		}
	}
	k.checkNumbers()
	k.checkNoGaps()
	outlooks := k.outlooks()
	for _, w := range t.writes {
		if k.asked(w) == nil {
			continue
		}
		t.WorkedOut++
		k.checkResults(w)
		if t.doubtful(w.line) {
			continue
		}
		k.checkGuards(w)
		for _, key := range stockKeys(k.asked(w)) {
			k.checkOutcome(w, key)
		}
		if w.item != nil {
			k.checkItem(w, outlooks[w])
		}
	}
}

func (k stockKeeper) asked(w *write) []*pb.Op { return k.sent[contentOf(w.ops)] }

func stockKeys(ops []*pb.Op) (keys []string) {
	for _, op := range ops {
		if isStock(op.Key) && !slices.Contains(keys, op.Key) {
			keys = append(keys, op.Key)
		}
	}
	return keys
}

func sameMessages[M proto.Message](a, b []M) bool {
	return slices.EqualFunc(a, b, func(a, b M) bool { return proto.Equal(a, b) })
}

func (k stockKeeper) checkResults(w *write) {
	for _, ack := range w.acks {
		results := ack.Response.GetCommit().Results
		if ack.Request.GetCommit().WorkedOut() && len(results) != len(k.asked(w)) {
			k.violate(ruleWorkedOut, "an answer lacks a result for each operation", ack)
		}
		if !sameMessages(results, w.acks[0].Response.GetCommit().Results) {
			k.violate(ruleOnce, "a repeat was given other results", w.acks[0], ack)
		}
	}
}

// checkOutcome holds for a replay as for any write, forced or not.
func (k stockKeeper) checkOutcome(w *write, key string) {
	before, sure := w.line.at(key, w.seq-1)
	if !sure {
		return
	}
	after, afterIsSure := w.line.at(key, w.seq)
	want := workOut(k.withNumbers(w, key, after.value), key, before.value)
	if len(want.failed) > 0 { // See checkGuards.
		return
	}
	if afterIsSure && !reflect.DeepEqual(decode(after.value), want.document) {
		k.violate(ruleWorkedOut, fmt.Sprint("a write should have left ", want.document, " in ", key), w, before)
	}
	for _, ack := range w.acks {
		for i, result := range ack.Response.GetCommit().Results {
			if sum, isAdd := want.sums[i]; isAdd && (result.Value == nil || *result.Value != sum) {
				k.violate(ruleWorkedOut, fmt.Sprint("the result of operation ", i, " should be ", sum), ack, before)
			}
		}
	}
}

// checkFailed requires the first operation that a refusal names to fail on the record whose ETag it gives.
func (k stockKeeper) checkFailed(call *Call) {
	if call.Code() != pb.Code_CODE_PRECONDITION_FAILED {
		return
	}
	ops, failed := call.Request.GetCommit().Ops, call.Response.GetError().Failed
	if len(failed) == 0 || int(failed[0].Op) >= len(ops) || ops[failed[0].Op].Key != failed[0].Key {
		k.violate(ruleWorkedOut, "a refusal does not name an operation that failed", call)
		return
	}
	if call.breaksUnique() {
		k.checkUniqueRefusal(call)
		return
	}
	first := failed[0]
	var v version
	if first.Etag != "" {
		w, sure := k.etags[first.Etag], false
		if w != nil && w.line != nil {
			v, sure = w.line.at(first.Key, w.seq)
		}
		if !sure || w.item.GetIncomplete() {
			return
		}
	}
	if !k.mayFail(ops[first.Op], v) && !workOut(ops, first.Key, v.value).failed[int(first.Op)] {
		k.violate(ruleWorkedOut, "a refusal names an operation that its record allows", call, v)
	}
}

// clashingWrites returns those to a record that a stranded write conflicts with, from where its branch left the trunk
// up to a position. Any may be a replay or a retry that it may follow, but for those that are surely new.
func (k stockKeeper) clashingWrites(w *write, key string, upTo uint64) (anyAtAll bool, surelyNew *write) {
	for _, v := range k.trunk.versions[key] {
		other := v.write
		if other.seq <= w.line.fork || other.seq > upTo || k.asked(other) != nil &&
			!clashes(k.asked(w), k.asked(other), key) {
			continue
		}
		if len(k.itemsLike(other)) == 0 {
			return true, other
		}
		anyAtAll = true
	}
	return anyAtAll || k.trunk.holeIn(w.line.fork, upTo), nil
}

func (k stockKeeper) checkItem(w *write, o outlook) {
	if slices.ContainsFunc(k.asked(w), (*pb.Op).WorkedOut) && !sameMessages(withoutNumbers(w.item.Asked), k.asked(w)) {
		k.violate(ruleLedger, "an item does not have what was asked", w.item, describeOps(k.asked(w)))
	}
	written := false
	for _, key := range stockKeys(k.asked(w)) {
		switch w.item.State {
		case pb.StrandedState_STRANDED_STATE_OPEN:
			written = k.checkVerdict(w, key, o) || written
		case pb.StrandedState_STRANDED_STATE_REPLAYED:
			k.checkReplayed(w, key)
		}
	}
	if w.item.State == pb.StrandedState_STRANDED_STATE_OPEN {
		k.checkForecast(w, o, written)
	}
}

func (k stockKeeper) checkReplayed(w *write, key string) {
	if w.intent == nil || w.intent.survivor() == nil || w.intent.forced() || len(w.intent.writes) > 2 ||
		k.partlyKnown() {
		return
	}
	k.WorkedOutAgain++
	replay := w.intent.survivor()
	if _, later := k.clashingWrites(w, key, replay.seq-1); later != nil {
		k.violate(ruleResolution, "a replay without force was made over a later write to "+key, w, replay, later)
	}
}

// checkVerdict judges what the final ledger says has happened to a record, and reports whether a later write surely
// clashes with the item. A guard that fails comes before that, and checkForecast judges it.
func (k stockKeeper) checkVerdict(w *write, key string, o outlook) (written bool) {
	says := w.item.Conflict
	clashing, later := k.clashingWrites(w, key, k.trunk.end())
	waits := says == pb.StrandedConflict_STRANDED_CONFLICT_EARLIER && o.now != pass
	if later != nil && hidesWrites(w.item) && !waits {
		k.violate(ruleConflict, "an item does not say that "+key+" has been written since", w.item, later)
	}
	// A replay has its original's conflict too. The winner among rivals kept no account of its fields before it took
	// over.
	_, sure := k.trunk.at(key, k.trunk.end())
	judged := w.item.ConflictKey == key && sure && !k.disksLostSince(0) &&
		len(k.itemsLike(w)) == 1 && !k.rivalMayFollow(0)
	if judged && says == pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN && !clashing {
		k.violate(ruleConflict, "an item says that "+key+" has been written, and no write clashes with it", w.item)
	}
	return later != nil
}
