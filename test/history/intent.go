package history

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// intent is one write as a client meant it: all attempts with one idempotency key and one
// content, or a single attempt with no key. At most one write may survive of it.
type intent struct {
	key      string
	attempts []*Call // by start
	replays  []*Call // of its stranded writes
	writes   []*write
}

func (in *intent) survivor() *write {
	if i := slices.IndexFunc(in.writes, func(w *write) bool { return w.fate == survived }); i >= 0 {
		return in.writes[i]
	}
	return nil
}

// causes returns the calls that may have been applied, replays included.
func (in *intent) causes() []*Call {
	return slices.DeleteFunc(slices.Concat(in.attempts, in.replays), (*Call).NotApplied)
}

func (in *intent) forced() bool {
	return slices.ContainsFunc(in.replays, func(c *Call) bool { return c.Request.GetResolve().GetForce() })
}

// open reports whether the intent can account for a write that no acknowledgement names.
func (in *intent) open() bool {
	return slices.ContainsFunc(in.causes(), func(c *Call) bool { return c.Response.GetCommit() == nil })
}

// mayHaveUnnamedWrite is open, but allows for an attempt that old disks have brought back.
func (t *tenant) mayHaveUnnamedWrite(in *intent) bool { return in.open() || t.oldDisksMayRevive(in) }

// matchIntents says who asked for each write. An acknowledgement or the ledger's key settles it.
// Otherwise the content does, unless it is not unique, as with deletes.
func (t *tenant) matchIntents() {
	byContent, byCall := t.gatherIntents()
	t.matchRequests(byContent)
	t.matchMadeUp(byContent)
	var unmatched []*write
	for _, w := range t.writes { // the ledger's come first, so that replays are known in time
		if w.expired {
			continue
		}
		candidates := byContent[contentOf(w.ops)]
		if len(w.acks) > 0 {
			candidates = []*intent{byCall[w.acks[0]]}
		} else if call := t.renamedTo(w.item); call != nil {
			candidates = []*intent{byCall[call]}
		} else if w.item != nil {
			candidates = slices.DeleteFunc(slices.Clone(candidates), func(in *intent) bool { return in.key != w.item.IdempotencyKey })
		}
		if len(candidates) != 1 {
			unmatched = append(unmatched, w)
			continue
		}
		w.intent = candidates[0]
		w.intent.writes = append(w.intent.writes, w)
		w.intent.replays = append(w.intent.replays, t.replaysOf(w)...)
	}
	for _, w := range t.writes {
		if w.intent != nil {
			t.checkAsked(w, w.intent.causes(), w.intent.attempts)
		}
	}
	t.checkUnmatched(unmatched, byContent)
}

func (t *tenant) gatherIntents() (byContent map[string][]*intent, byCall map[*Call]*intent) {
	byContent, byCall = map[string][]*intent{}, map[*Call]*intent{}
	keyed := map[[2]string]*intent{}
	for _, call := range t.calls {
		commit := call.Request.GetCommit()
		if commit == nil {
			continue
		}
		content := contentOf(commit.Ops)
		in := keyed[[2]string{commit.GetIdempotencyKey(), content}]
		if in == nil || commit.GetIdempotencyKey() == "" {
			in = &intent{key: commit.GetIdempotencyKey()}
			keyed[[2]string{in.key, content}] = in
			t.intents = append(t.intents, in)
			byContent[content] = append(byContent[content], in)
		}
		in.attempts = append(in.attempts, call)
		byCall[call] = in
	}
	return byContent, byCall
}

// matchRequests judges the items whose outcome is unknown. None counts as an acknowledged write's survival. Its write may
// have survived too, so a replay, which must be forced, may account for one write more.
func (t *tenant) matchRequests(byContent map[string][]*intent) {
	t.requestedBy = map[*pb.StrandedWrite][]*Call{}
	for _, item := range t.requests {
		content := contentOf(opsOf(item))
		var attempts []*Call // without a key, any call with this content may be the one that was filed
		for _, in := range byContent[content] {
			if in.key == item.IdempotencyKey {
				attempts = append(attempts, in.attempts...)
			}
		}
		if item.Incomplete {
			attempts = t.callsWith(opsOf(item))
			if len(attempts) > 0 && !item.MayBeInForce && !slices.ContainsFunc(attempts, t.isFiledAsFarAsLeft) {
				t.violate(ruleLedger, "a record of a write is filed without another that nothing had replaced", item)
			}
			if !item.MayBeInForce && t.onlySurvived(attempts) {
				t.violate(ruleLedger, "a record of a write that survived is filed, and not as one that may be in force", item)
			}
		}
		if len(attempts) == 0 && !t.mayStandForExpiry(item) {
			t.violate(ruleAsked, "the ledger has a request that no client sent", item)
			continue
		}
		t.requestedBy[item] = attempts
		if item.State == pb.StrandedState_STRANDED_STATE_DISCARDED && !t.mayShareDiscard(item) {
			t.violate(ruleResolution, "an item whose outcome is unknown was discarded though nobody asked for that", item)
		}
		if forced := t.forcedReplaysOf(item); len(forced) > 0 {
			byContent[content] = append(byContent[content], &intent{key: item.IdempotencyKey, replays: forced})
		} else if item.State == pb.StrandedState_STRANDED_STATE_REPLAYED {
			t.violate(ruleResolution, "an item whose outcome is unknown was replayed without force", item)
		}
	}
}

// matchMadeUp accounts for the replay of an incomplete item. It must be forced, and makes only the operations that the item has.
func (t *tenant) matchMadeUp(byContent map[string][]*intent) {
	for _, w := range t.writes {
		if !w.madeUp() {
			continue
		}
		if forced := t.forcedReplaysOf(w.item); len(forced) > 0 {
			content := contentOf(opsOf(w.item))
			byContent[content] = append(byContent[content], &intent{key: w.item.IdempotencyKey, replays: forced})
		}
	}
}

func (t *tenant) forcedReplaysOf(item *pb.StrandedWrite) []*Call {
	return slices.DeleteFunc(t.replaysOf(&write{item: item, ops: opsOf(item)}), func(c *Call) bool { return !c.Request.GetResolve().GetForce() })
}

// onlySurvived reports whether some calls made one write, which survived, and can have made no other.
func (t *tenant) onlySurvived(calls []*Call) bool {
	made := func(call *Call) *write { return t.tokens[call.Response.GetCommit().GetToken()] }
	i := slices.IndexFunc(calls, func(call *Call) bool { return call.OK() && made(call) != nil && made(call).fate == survived })
	if i < 0 {
		return false
	}
	key := calls[i].Request.GetCommit().GetIdempotencyKey()
	// An attempt under an earlier epoch may have been cut off, and its key with it. The retry was then a new write.
	epoch := made(calls[i]).epoch
	inThatEpoch := func(call *Call) bool {
		return epoch == t.firstEpoch() || slices.ContainsFunc(t.writes, func(w *write) bool {
			return w.epoch == epoch && w.firstAck() != nil && w.firstAck().End < call.Start
		})
	}
	return !slices.ContainsFunc(calls, func(call *Call) bool {
		if call.OK() {
			return made(call) != made(calls[i])
		}
		return !call.NotApplied() && (key == "" || call.Request.GetCommit().GetIdempotencyKey() != key || !inThatEpoch(call))
	})
}

// firstEpoch returns the lowest epoch that the tenant can have had. A creation that may have been carried out, and was not
// answered, may have given it any.
func (t *tenant) firstEpoch() uint64 {
	var epochs []uint64
	for _, call := range t.calls {
		made := call.Response.GetCreateTenant()
		if call.Request.GetCreateTenant() != nil && !call.NotApplied() && (made == nil || made.Created) {
			epochs = append(epochs, max(made.GetTenant().GetEpoch(), 1))
		}
	}
	if len(epochs) == 0 {
		return 1
	}
	return slices.Min(epochs)
}

// isFiledAsFarAsLeft reports whether the ledger has each put of a commit, unless another commit may have replaced it.
func (t *tenant) isFiledAsFarAsLeft(call *Call) bool { return t.isFiledUnlessReplaced(call, t.calls) }

func (t *tenant) isFiledUnlessReplaced(call *Call, by []*Call) bool {
	return !slices.ContainsFunc(call.Request.GetCommit().GetOps(), func(op *pb.Op) bool {
		onRecord := func(other *pb.Op) bool { return other.Key == op.Key }
		files := func(item *pb.StrandedWrite) bool {
			return slices.ContainsFunc(item.Ops, func(filed *pb.StrandedOp) bool { return filed.Key == op.Key && bytes.Equal(filed.Value, op.Value) })
		}
		replaces := func(other *Call) bool {
			commit := other.Request.GetCommit()
			writes := other.Request.GetResolve() != nil || slices.ContainsFunc(commit.GetOps(), onRecord) && contentOf(commit.Ops) != contentOf(call.Request.GetCommit().Ops)
			return writes && !other.NotApplied() && (!other.OK() || other.End >= call.Start)
		}
		return len(op.Value) > 0 && !slices.ContainsFunc(t.requests, files) && !slices.ContainsFunc(by, replaces)
	})
}

// callsWith returns the commits that had all these operations. An incomplete item is a record, which is all that was left of its write.
func (t *tenant) callsWith(ops []*pb.Op) []*Call {
	return slices.DeleteFunc(slices.Clone(t.calls), func(call *Call) bool {
		return len(ops) == 0 || slices.ContainsFunc(ops, func(op *pb.Op) bool {
			same := func(sent *pb.Op) bool {
				return sent.Key == op.Key && !sent.Check && (sent.Edits() || bytes.Equal(sent.Value, op.Value))
			}
			return !slices.ContainsFunc(call.Request.GetCommit().GetOps(), same)
		})
	})
}

// replaysOf returns the replays that may have made a write again, and whole.
func (t *tenant) replaysOf(w *write) []*Call {
	if w.item == nil || w.madeUp() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.resolves[w.item.Id]), func(c *Call) bool {
		return c.Request.GetResolve().GetDiscard() || c.NotApplied()
	})
}

// checkUnmatched judges by counting the writes that several intents could account for.
func (t *tenant) checkUnmatched(unmatched []*write, byContent map[string][]*intent) {
	type pool struct {
		causes []*Call
		spare  int // how many more writes may survive
	}
	pools := map[string]*pool{}
	for _, w := range unmatched {
		content := contentOf(w.ops)
		if pools[content] == nil {
			pools[content] = &pool{}
			for _, in := range byContent[content] {
				if t.mayHaveUnnamedWrite(in) {
					pools[content].causes = append(pools[content].causes, in.causes()...)
					if in.survivor() == nil {
						pools[content].spare++
					}
				}
			}
		}
		p := pools[content]
		p.causes = append(p.causes, t.replaysOf(w)...)
		var attempts []*Call
		if candidates := byContent[content]; len(p.causes) == 0 && len(candidates) > 0 {
			attempts = candidates[len(candidates)-1].attempts
		}
		t.checkAsked(w, p.causes, attempts)
		if w.fate == survived && len(p.causes) > 0 {
			p.spare--
			if p.spare < 0 {
				t.violate(ruleOnce, "a write survived more often than it was asked for", w)
			}
		}
	}
}

// remoteWriteLifetime is how long after it was sent a write may still be applied in the other region.
const remoteWriteLifetime = time.Second

// checkAsked requires some call to account for a write, and works out when it was sent.
func (t *tenant) checkAsked(w *write, causes, attempts []*Call) {
	w.sent = forever
	for _, call := range causes {
		if call.Region == writerOf(w.epoch) || !t.sentIntoCut(call) || call.replaysInBulk() {
			w.sent = min(w.sent, call.Start)
		}
	}
	if w.sent != forever {
		return
	}
	w.sent = 0
	evidence := []any{w}
	for _, call := range attempts {
		evidence = append(evidence, call)
	}
	switch {
	case len(causes) > 0:
		t.violate(ruleNotQueued, "a far write crossed a link that was cut", w, causes[0], t.during(Cut, causes[0].Start, causes[0].Start))
	case len(attempts) > 0:
		t.violate(ruleNotQueued, "a write was applied, though every attempt was answered not_applied", evidence...)
	default:
		t.violate(ruleAsked, fmt.Sprintf("no client sent this write%s", optional("key", w.item.GetIdempotencyKey())), w)
	}
}

// sentIntoCut reports whether the link was cut for as long as a remote write could have lived.
func (t *tenant) sentIntoCut(call *Call) bool {
	return slices.ContainsFunc(t.faults, func(f *Fault) bool {
		return f.Kind == Cut && f.Start <= call.Start && (f.End == 0 || call.End+remoteWriteLifetime <= f.End)
	})
}

func (in *intent) commit() *pb.CommitRequest { return in.attempts[0].Request.GetCommit() }
