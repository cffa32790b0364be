package history

import (
	"cmp"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// tenant is one tenant's part of a history, and the order of its writes as worked out from that.
type tenant struct {
	*checker
	name       string
	info       *pb.Tenant // at the end; nil if it does not exist then
	calls      []*Call    // by start
	quotaCalls []*Call    // those that change its quota, which calls leaves out
	logged     []*pb.LogEntry
	handovers  []handover
	expiries   []*Expiry
	ledger     []*pb.StrandedWrite // its writes
	requests   []*pb.StrandedWrite // those whose outcome is unknown, and which have no place in any order
	creations  []*pb.StrandedWrite // the rest of its items
	resolves   map[string][]*Call  // by ledger id
	// requestedBy has the calls that each of its requests may be of.
	requestedBy map[*pb.StrandedWrite][]*Call

	writes  []*write
	bySeq   map[uint64]*write // those that survived
	intents []*intent
	etags   map[string]*write
	trunk   *line
	lines   []*line // the trunk first
}

// buildOrder finds every write that was applied and its fate, and lays them out in lines.
func (t *tenant) buildOrder() {
	t.bySeq, t.etags = map[uint64]*write{}, map[string]*write{}
	t.placeLedger()
	t.placeLogged()
	answers := t.finalAnswersByToken()
	t.placeExpiries(answers)
	for _, call := range t.calls {
		if ack := call.Response.GetCommit(); ack != nil {
			t.placeAcknowledged(call, answers[ack.Token])
		} else if call.Request.GetCommit() != nil && !call.NotApplied() {
			t.Unknown++
		}
	}
	t.layTrunk()
	t.layBranches()
	t.matchIntents()
}

func (t *tenant) newWrite(epoch, seq uint64, ops []*pb.Op, f fate) *write {
	w := &write{slot: slot{t.name, epoch, seq}, ops: ops, fate: f}
	t.writes = append(t.writes, w)
	if f == survived {
		t.bySeq[seq] = w
	}
	return w
}

func opsOf(item *pb.StrandedWrite) (ops []*pb.Op) {
	for _, op := range item.Ops {
		ops = append(ops, &pb.Op{Key: op.Key, Value: op.Value})
	}
	return ops
}

// wholeOps returns the operations of an item's write. An incomplete item may have only some, and in another order. They are then
// those of the commit that was given its token or has lost it, or else of an unanswered one that had all of the item's.
func (t *tenant) wholeOps(item *pb.StrandedWrite) []*pb.Op {
	ops := opsOf(item)
	if !item.Incomplete {
		return ops
	}
	if call := t.renamedTo(item); call != nil {
		return call.Request.GetCommit().Ops
	}
	calls := t.callsWith(ops)
	for _, made := range []func(*Call) bool{
		func(call *Call) bool { return call.OK() && call.Response.GetCommit().GetToken() == item.Token },
		func(call *Call) bool {
			return !call.NotApplied() && contentOf(call.Request.GetCommit().Ops) == contentOf(ops)
		},
		func(call *Call) bool { return !call.OK() && !call.NotApplied() },
	} {
		if i := slices.IndexFunc(calls, made); i >= 0 {
			return calls[i].Request.GetCommit().Ops
		}
	}
	return ops
}

// renamedTo returns the acknowledged commit that an incomplete item stands for under a token that no client has, or nil. A damaged
// shard gives such a token to a write whose offset it cannot vouch for. The client's own must then read as lost, and is judged as that.
func (t *tenant) renamedTo(item *pb.StrandedWrite) *Call {
	hasToken := func(call *Call) bool { return call.OK() && call.Response.GetCommit().GetToken() == item.Token }
	if !item.GetIncomplete() || slices.ContainsFunc(t.calls, hasToken) {
		return nil
	}
	answers := t.finalAnswersByToken()
	for _, call := range t.callsWith(opsOf(item)) {
		ack := call.Response.GetCommit()
		if probe := answers[ack.GetToken()]; probe != nil && probe.Code() == pb.Code_CODE_LOST && ack.Epoch == item.Epoch && ack.Seq == item.Seq {
			return call
		}
	}
	return nil
}

func (t *tenant) placeLedger() {
	renamed := map[*Call]*write{}
	for _, item := range t.ledger {
		call := t.renamedTo(item)
		if twin := cmp.Or(t.tokens[item.Token], renamed[call]); twin != nil {
			t.violate(ruleLedger, "a write is in the ledger twice", twin, item)
			continue
		}
		w := t.newWrite(item.Epoch, item.Seq, t.wholeOps(item), stranded)
		if w.item, t.tokens[item.Token] = item, w; call != nil {
			renamed[call] = w
		}
		t.Stranded++
	}
}

func (t *tenant) placeLogged() {
	filed := map[slot][]*write{}
	for _, w := range t.writes {
		filed[w.slot] = append(filed[w.slot], w)
	}
	for _, entry := range t.logged {
		if entry.Stranded {
			has := func(w *write) bool {
				return contentOf(w.ops) == contentOf(entry.Ops) || w.madeUp() && contentOf(opsOf(w.item)) == contentOf(entry.Ops)
			}
			if !entry.Expired && !slices.ContainsFunc(filed[slot{t.name, entry.Epoch, entry.Seq}], has) {
				t.violate(ruleLedger, "a write is flagged as stranded in its log, and is not in the ledger", entry)
			}
		} else if twin := t.bySeq[entry.Seq]; twin != nil {
			t.violate(ruleOrder, "two surviving writes have one sequence number", twin, entry)
		} else {
			w := t.newWrite(entry.Epoch, entry.Seq, entry.Ops, survived)
			w.logged, w.expired = true, entry.Expired
		}
	}
}

func (t *tenant) finalAnswersByToken() map[string]*Call {
	answers := map[string]*Call{}
	for _, call := range t.calls {
		if token := call.Request.GetGet().GetAfter(); call.Final && token != "" {
			answers[token] = call
		}
	}
	return answers
}

// placeAcknowledged finds the write that a call was acknowledged for. The probe is the final read with its token.
func (t *tenant) placeAcknowledged(call, probe *Call) {
	t.Acknowledged++
	ack, ops := call.Response.GetCommit(), call.Request.GetCommit().Ops
	is := func(w *write) bool {
		return w.slot == slot{t.name, ack.Epoch, ack.Seq} && contentOf(w.ops) == contentOf(ops)
	}
	w := t.tokens[ack.Token]
	if w != nil && !is(w) {
		t.violate(ruleUnique, "one token names two writes", call, w)
		return
	}
	if w == nil {
		served := probe != nil && (probe.OK() || probe.Code() == pb.Code_CODE_NOT_FOUND)
		switch rival := t.bySeq[ack.Seq]; {
		case rival != nil && is(rival) && len(rival.acks) == 0 && (probe == nil || served):
			w = rival
		case rival == nil && served && ack.Seq <= t.info.GetSeq():
			w = t.newWrite(ack.Epoch, ack.Seq, ops, survived) // trimmed from the logs
		default:
			w = t.newWrite(ack.Epoch, ack.Seq, ops, lost)
			t.judgeLoss(call, w, probe)
		}
		t.tokens[ack.Token] = w
	}
	w.acks = append(w.acks, call)
	if ack.Etag != "" {
		t.learnETag(w, ack.Etag, call)
	}
}

func (t *tenant) judgeLoss(ack *Call, w *write, probe *Call) {
	t.Lost++
	evidence := []any{ack}
	if rival := t.bySeq[w.seq]; rival != nil {
		evidence = append(evidence, "in its place is "+rival.String())
	}
	if probe != nil {
		evidence = append(evidence, probe)
	}
	switch {
	case !t.disksLostIn(writerOf(w.epoch), ack.Start) && !t.filedFromRecords(w, ack, probe):
		t.violate(ruleSaved, "an acknowledged write is in no log and no ledger", evidence...)
	case !t.lossListed(writerOf(w.epoch)):
		t.violate(ruleLoss, "a write was lost with its disks, and no possible loss is listed for its log", evidence...)
	case t.during(OldDisks, ack.Start, forever) != nil && probe != nil && probe.Code() == pb.Code_CODE_LOST:
	case !t.lossReported:
		t.violate(ruleLoss, "a write was lost with its disks, and no takeover has a loss window", evidence...)
	}
}

func (t *tenant) learnETag(w *write, etag string, source *Call) {
	if other := t.etags[etag]; other != nil && other != w {
		t.violate(ruleUnique, "one ETag names two writes", source, other)
	} else if w.etag != "" && w.etag != etag {
		t.violate(ruleUnique, "a write whose ETag was "+w.etag+" has another", source)
	} else {
		w.etag, t.etags[etag] = etag, w
	}
}
