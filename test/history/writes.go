package history

import (
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// checkWrites judges idempotency, durability and conditions.
func (t *tenant) checkWrites() {
	t.learnETagsFromReads()
	byKey := map[string][]*intent{}
	for _, in := range t.intents {
		if in.key != "" {
			byKey[in.key] = append(byKey[in.key], in)
		}
	}
	for _, in := range t.intents {
		t.checkOnce(in, byKey[in.key])
	}
	for _, w := range t.writes {
		for _, ack := range w.acks {
			undone := ack.Request.GetCommit().Both && w.fate != survived
			if undone && !t.bothCopiesGivenUp(writerOf(w.epoch), ack.Start) && !t.forkChosenAgainst(w, ack) {
				t.violate(ruleBoth, "a write acknowledged with durability both did not survive", ack, w)
			}
			if ack.Request.GetCommit().Safe && w.fate != survived && !t.mayBeUndone(ack) {
				t.violate(ruleSafe, "a write acknowledged with durability safe did not survive", ack, w)
			}
			if w.intent != nil && !slices.Contains(w.intent.attempts, ack) {
				t.violate(ruleOnce, "two different requests were acknowledged with one write", w.acks[0], ack)
			}
		}
		t.checkConditions(w)
	}
}

// checkOnce judges an intent, among all that share its idempotency key.
func (t *tenant) checkOnce(in *intent, sharing []*intent) {
	w := in.survivor()
	for _, call := range in.attempts {
		if call.Code() == pb.Code_CODE_IDEMPOTENCY_MISMATCH && len(sharing) < 2 {
			t.violate(ruleOnce, "a key that was used for nothing else was refused as a mismatch", call)
		}
	}
	if w == nil {
		return
	}
	for _, other := range in.writes {
		if other != w && other.fate == survived {
			t.violate(ruleOnce, "one request was applied twice", in.attempts[0], w, other)
		}
	}
	for _, other := range sharing {
		// An operator may force a replay though its key has since been used for another write.
		if twin := other.survivor(); twin != nil && twin.seq > w.seq && (!other.forced() || len(twin.acks) > 0) {
			t.violate(ruleOnce, "one idempotency key was applied twice", in.attempts[0], other.attempts[0])
		}
	}
	first := w.firstAck()
	if first == nil {
		return
	}
	for _, call := range in.attempts {
		judged := call.Code() == pb.Code_CODE_PRECONDITION_FAILED || call.Code() == pb.Code_CODE_STALE_EPOCH
		if judged && call.Start > first.End && !t.mayHaveBeenStranded(w, call) {
			t.violate(ruleOnce, "a repeat was judged afresh", first, call)
		}
	}
}

// mayHaveBeenStranded reports whether a write that survived may have been unknown to whoever judged
// a call. Short of a false word or disks lost by then, that takes a takeover which later lost to a rival,
// or was lost with its disks. The write's epoch was then the trunk's last, and nothing more was written under it.
func (t *tenant) mayHaveBeenStranded(w *write, call *Call) bool {
	if t.during(FalseWord, call.Start, call.End) != nil || t.during(LostDisks, call.Start, call.End) != nil {
		return true
	}
	// A takeover that is lost with its disks never reached the writer's region, so it judged no call sent there.
	taker := writerOf(w.epoch).Other()
	undone := t.rivalMayFollow(call.Start) || call.Region == taker && t.disksLostIn(taker, call.Start)
	return undone && !slices.ContainsFunc(t.trunk.writes, func(other *write) bool {
		if other == nil || other.firstAck() == nil {
			return false
		}
		ack := other.firstAck()
		// A rival that was down all along knows no more of the writer's own takeover than of the write.
		unknownToRival := writerOf(other.epoch) != taker && call.Region == taker &&
			t.during(Rivals, call.Start, call.End) != nil
		return other.epoch > w.epoch && ack.End < call.Start && !unknownToRival ||
			other.epoch == w.epoch && other.sent > call.End && t.during(FalseWord, other.sent, ack.End) == nil
	})
}

// checkConditions requires a write's conditions to be true of the state just before it.
func (t *tenant) checkConditions(w *write) {
	if w.intent == nil || len(w.intent.replays) > 0 || t.doubtful(w.line) || t.mayBeForcedRequest(w) {
		return
	}
	for _, op := range w.intent.commit().Ops {
		if v, sure := w.line.at(op.Key, w.seq-1); sure && !t.mayHold(op, v) {
			t.violate(ruleCondition, "a write was applied though its condition on "+op.Key+" was false", w.intent.attempts[0], w, v)
		}
	}
}

// mayBeForcedRequest reports whether a write may be the forced replay of an item whose outcome is unknown. That has its
// request's key and no condition, so a later retry is given its answer.
func (t *tenant) mayBeForcedRequest(w *write) bool {
	inTime := func(replay *Call) bool { return w.firstAck() != nil && replay.Start <= w.firstAck().End }
	return w.intent.key != "" && slices.ContainsFunc(t.requests, func(item *pb.StrandedWrite) bool {
		same := item.IdempotencyKey == w.intent.key && contentOf(opsOf(item)) == contentOf(w.ops)
		return same && slices.ContainsFunc(t.forcedReplaysOf(item), inTime)
	})
}

// mayHold and mayFail are both true of a condition on an ETag that no answer has shown.
func (t *tenant) mayHold(op *pb.Op, v version) bool {
	switch {
	case len(v.value) == 0:
		return op.GetIfMatch() == ""
	case op.IfAbsent:
		return false
	case op.GetIfMatch() == "" || op.GetIfMatch() == "*":
		return true
	}
	return v.write.etag == op.GetIfMatch() || v.write.etag == "" && t.etags[op.GetIfMatch()] == nil
}

func (t *tenant) mayFail(op *pb.Op, v version) bool {
	return !t.mayHold(op, v) || op.GetIfMatch() != "" && op.GetIfMatch() != "*" && v.write.etag == ""
}

// learnETagsFromReads finds the ETags of writes that were never acknowledged.
func (t *tenant) learnETagsFromReads() {
	if len(t.trunk.holes) > 0 {
		return // an unknown write may be the replay of a known one, with the same documents
	}
	writers := map[[2]string][]*write{}
	for _, w := range t.writes {
		for _, op := range w.ops {
			record := [2]string{op.Key, string(op.Value)}
			writers[record] = append(writers[record], w)
		}
	}
	for _, call := range t.calls {
		if t.disksLostSince(call.Start) {
			continue // it may show a write that was lost, and then retried
		}
		for _, r := range recordsRead(call) {
			if ws := writers[[2]string{r.Key, string(r.Value)}]; len(ws) == 1 && ws[0].etag == "" && !isStock(r.Key) {
				t.learnETag(ws[0], r.Etag, call)
			}
		}
	}
}

func recordsRead(call *Call) []*pb.Record {
	if got := call.Response.GetGet(); got != nil {
		return []*pb.Record{{Key: call.Request.GetGet().Key, Value: got.Value, Etag: got.Etag}}
	}
	return slices.DeleteFunc(slices.Clone(pageOf(call).GetItems()), (*pb.Record).GetAbsent)
}
