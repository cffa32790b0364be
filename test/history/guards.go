package history

import (
	"encoding/json"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// outcome is what the guards of a commit come to on some records of stock.
type outcome int

const (
	unsure outcome = iota
	pass
	fail
)

// outlook is what force would meet in an open item: now, and once the earlier items have been forced.
type outlook struct {
	now, inTurn outcome
	// first says that no earlier item is open on stock.
	first bool
}

// stockAt returns a record, and whether that is known.
type stockAt func(key string) (version, bool)

func hasAdd(ops []*pb.Op) bool {
	return slices.ContainsFunc(ops, func(op *pb.Op) bool { return op.Add != nil })
}

// judgeGuards takes the conditions of checks for guards, and those of changes too if it is told to.
func (k stockKeeper) judgeGuards(ops []*pb.Op, at stockAt, changesToo bool) outcome {
	result := pass
	for _, op := range ops {
		if !isStock(op.Key) {
			continue
		}
		v, sure := at(op.Key)
		switch {
		case !sure:
			result = unsure
		case len(workOut(ops, op.Key, v.value).failed) > 0:
			return fail
		case !op.Check && !changesToo:
		case k.mayNameRemade(op, v) && changesToo && !k.mayHaveNamedDocument(op, v):
			return fail
		case k.mayNameRemade(op, v):
			result = unsure
		case !k.mayHold(op, v):
			return fail
		case k.mayFail(op, v):
			result = unsure
		}
	}
	return result
}

// mayNameRemade reports whether an ETag may be that of a stranded write, which a record has as made again.
func (k stockKeeper) mayNameRemade(op *pb.Op, v version) bool {
	if op.GetIfMatch() == "" || op.GetIfMatch() == "*" || len(v.value) == 0 {
		return false
	}
	named := k.etags[op.GetIfMatch()]
	return named == nil || named.fate != survived && v.write.mayRepeat(named)
}

// mayHaveNamedDocument reports whether a record may hold what the write with an operation's ETag left in it.
func (k stockKeeper) mayHaveNamedDocument(op *pb.Op, v version) bool {
	named := k.etags[op.GetIfMatch()]
	if named == nil || named.line == nil {
		return true
	}
	left, sure := named.line.at(op.Key, named.seq)
	var was, is any
	return !sure || json.Unmarshal(left.value, &was) != nil || json.Unmarshal(v.value, &is) != nil || reflect.DeepEqual(was, is)
}

// remakes follows the replays of a tenant. No condition of a commit with an add may rest on one that overrode something.
type remakes struct {
	// doubted has, for each record, the changes of the replays that may have overridden it.
	doubted map[string][]*pb.Op
	// faithful has, for each record, the stranded write whose replay left it just as that had, if one did.
	faithful map[string]remake
	// made has the stranded writes that have been replayed, and writers the branch of each replay of a record.
	made    map[*write]bool
	writers map[string][]*line
}

// remake is a stranded write, and the one that has made it again.
type remake struct{ of, by *write }

func (r remakes) doubtAll(ops []*pb.Op) {
	for _, op := range ops {
		if !op.Check {
			r.doubted[op.Key] = append(r.doubted[op.Key], op)
		}
	}
}

// note takes a replay, and the records as they were before it.
func (k stockKeeper) note(r remakes, m remake, at stockAt) {
	ops, asFound := k.asked(m.of), map[string]bool{}
	for _, op := range ops {
		found, sureThen := m.of.line.at(op.Key, m.of.seq-1)
		now, sureNow := at(op.Key)
		untouched := now.write == found.write && found.seq() <= m.of.line.fork
		remade := now.write != nil && r.faithful[op.Key] == remake{found.write, now.write}
		asFound[op.Key] = sureThen && sureNow && (untouched || remade)
	}
	overrides := func(op *pb.Op) bool { return !op.Check && op.Add == nil && op.Key != "" && !asFound[op.Key] }
	unmarked := m.of.sent < k.marksFrom || m.of.item.GetBeforeUnknown() || m.of.item.GetBeforeOmitted() || k.rivalMayFollow(0)
	if unmarked || slices.ContainsFunc(ops, overrides) || k.restsOnDoubt(r, m.of) {
		r.doubtAll(ops)
	}
	r.made[m.of] = true
	for _, op := range ops {
		if !op.Check {
			r.writers[op.Key] = append(r.writers[op.Key], m.of.line)
		}
		if !op.Check && asFound[op.Key] {
			r.faithful[op.Key] = m
		} else if op.Add != nil {
			r.doubtAll([]*pb.Op{op})
		}
	}
}

// restsOnDoubt reports whether a guard of a stranded write looks at what may have been overridden, or at what both
// another and a write of its own branch that has had no replay may have written.
func (k stockKeeper) restsOnDoubt(r remakes, w *write) bool {
	return slices.ContainsFunc(k.asked(w), func(op *pb.Op) bool {
		isGuarded := func(change *pb.Op) bool { return change.Key == op.Key && !change.Check && looksAt(op, change) }
		if slices.ContainsFunc(r.doubted[op.Key], isGuarded) {
			return true
		}
		// Until the upgrade was finished, a check did not say which write it had found.
		unplaced := op.Check && w.sent < k.marksFrom
		mayHaveWritten := func(earlier *write) bool {
			return unplaced || earlier == nil ||
				!r.made[earlier] && slices.ContainsFunc(k.askedOrOps(earlier), isGuarded)
		}
		return slices.ContainsFunc(w.line.writes[:w.seq-w.line.fork-1], mayHaveWritten) && k.othersWrote(r, w, op.Key)
	})
}

func (k stockKeeper) askedOrOps(w *write) []*pb.Op {
	if asked := k.asked(w); asked != nil {
		return asked
	}
	return w.ops
}

// othersWrote reports whether a record has had any write since a stranded one's branch left the trunk, but for replays
// of that branch.
func (k stockKeeper) othersWrote(r remakes, w *write, key string) bool {
	isAnothers := func(v version) bool {
		since := v.seq() > w.line.fork || v.write.epoch > w.epoch
		of := k.replayedFrom(v.write)
		return since && (of == nil || of.line != w.line)
	}
	return slices.ContainsFunc(k.trunk.versions[key], isAnothers) ||
		slices.ContainsFunc(r.writers[key], func(l *line) bool { return l != w.line })
}

// looksAt reports whether an operation's guards may look at what a change has written. It tells fields apart by their
// outermost names.
func looksAt(op, change *pb.Op) bool {
	namesETag := op.GetIfMatch() != "" && op.GetIfMatch() != "*"
	switch {
	case change.Replaces():
		return isConditional(op) || isBounded(op)
	case namesETag:
		return true
	}
	var guarded []string
	if isBounded(op) && change.Add == nil {
		guarded = append(guarded, outermost(op.Add.Path))
	}
	for _, pointer := range namesIn(op.If) {
		guarded = append(guarded, outermost(pointer))
	}
	written := namesWritten(change)
	return slices.ContainsFunc(guarded, func(name string) bool { return name == "" || slices.Contains(written, name) })
}

func outermost(pointer string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(pointer, "/"), "/")
	return name
}

// namesIn returns the names of an object's members.
func namesIn(object []byte) []string {
	var members map[string]json.RawMessage
	_ = json.Unmarshal(object, &members) // Anything else has none.
	return slices.Collect(maps.Keys(members))
}

func isConditional(op *pb.Op) bool {
	return op.Check || op.IfAbsent || op.IfMatch != nil || op.If != nil
}

// isBounded reports whether an operation is an add that goes toward its min or its max.
func isBounded(op *pb.Op) bool {
	add := op.Add
	return add != nil && (add.By <= 0 && add.Min != nil || add.By >= 0 && add.Max != nil)
}

// doubt turns the pass of such a commit into no verdict.
func (k stockKeeper) doubt(r remakes, o outcome, w *write) outcome {
	if o == pass && hasAdd(k.asked(w)) && k.restsOnDoubt(r, w) {
		return unsure
	}
	return o
}

// replayed returns the remakes of the items that have been made again. It doubts the retried ones, and the replays
// that it cannot place on the trunk.
func (k stockKeeper) replayed() remakes {
	made := remakes{
		doubted: map[string][]*pb.Op{}, faithful: map[string]remake{},
		made: map[*write]bool{}, writers: map[string][]*line{},
	}
	branchesKnown := !k.partlyKnown() && !k.rivalMayFollow(0)
	replays := map[*pb.StrandedWrite]bool{}
	var placed []remake
	for _, w := range k.trunk.writes {
		if w == nil || k.partlyKnown() {
			continue
		}
		if of := k.replayedFrom(w); of != nil && of.line != nil && k.asked(of) != nil {
			placed, replays[of.item] = append(placed, remake{of, w}), true
		}
	}
	for _, item := range slices.Concat(k.ledger, k.requests) {
		switch {
		case item.State == pb.StrandedState_STRANDED_STATE_OPEN || replays[item]:
		case item.State == pb.StrandedState_STRANDED_STATE_DISCARDED && branchesKnown:
		case len(item.Asked) > 0:
			made.doubtAll(item.Asked)
		default:
			made.doubtAll(opsOf(item))
		}
	}
	for _, m := range placed {
		k.note(made, m, func(key string) (version, bool) { return k.trunk.at(key, m.by.seq-1) })
	}
	return made
}

// whenMarked returns when a status first showed that replays mark their overrides, or zero if they always did.
func (c *checker) whenMarked() time.Duration {
	wasLower, marked := false, time.Duration(math.MaxInt64)
	for _, call := range c.calls {
		if versions := call.Response.GetStatus().GetVersions(); versions.GetFeatureLevel() >= marksLevel {
			marked = min(marked, call.End)
		} else {
			wasLower = wasLower || versions.GetFeatureLevel() > 0
		}
	}
	if !wasLower && marked != math.MaxInt64 {
		return 0
	}
	return marked
}

// marksLevel is the feature level from which a replay marks all that it overrides.
const marksLevel = 5

// checkGuards holds for a replay as for any write, forced or not.
func (k stockKeeper) checkGuards(w *write) {
	before := func(key string) (version, bool) { return w.line.at(key, w.seq-1) }
	if k.judgeGuards(k.asked(w), before, hasAdd(k.asked(w))) == fail {
		k.violate(ruleCondition, "a write was applied though a guard fails", describeOps(k.asked(w)), w)
	}
}

// outlooks forces the open items in order, on a model of the stock.
func (k stockKeeper) outlooks() map[*write]outlook {
	now := func(key string) (version, bool) { return k.trunk.at(key, k.trunk.end()) }
	forced := map[string]version{}
	inTurn := func(key string) (version, bool) {
		if v, found := forced[key]; found {
			return v, true
		}
		return now(key)
	}
	outlooks := map[*write]outlook{}
	madeNow, madeInTurn := k.replayed(), k.replayed()
	first := len(k.requests) == 0
	known := first && !k.partlyKnown() && !k.hasCreation(pb.StrandedState_STRANDED_STATE_OPEN)
	for _, item := range k.ledger {
		hasStock := slices.ContainsFunc(slices.Concat(opsOf(item), item.Asked), onStock)
		if item.State != pb.StrandedState_STRANDED_STATE_OPEN || !hasStock {
			continue
		}
		w := k.tokens[item.Token]
		if w == nil || k.asked(w) == nil {
			first, known = false, false
			continue
		}
		o := outlook{now: k.doubt(madeNow, k.judgeGuards(k.asked(w), now, hasAdd(k.asked(w))), w), first: first}
		if known {
			o.inTurn = k.doubt(madeInTurn, k.judgeGuards(k.asked(w), inTurn, hasAdd(k.asked(w))), w)
		}
		outlooks[w], first = o, false
		alone := len(k.itemsLike(w)) == 1 && len(item.Resolves) == 0 && !k.mayBeExcluded(item)
		known = o.inTurn != unsure && alone && item.Conflict != pb.StrandedConflict_STRANDED_CONFLICT_TENANT
		if known && o.inTurn == pass {
			k.note(madeInTurn, remake{w, w}, inTurn)
			k.force(w, inTurn, forced)
		}
	}
	return outlooks
}

func (k stockKeeper) force(w *write, at stockAt, forced map[string]version) {
	for _, key := range stockKeys(k.asked(w)) {
		changes := func(op *pb.Op) bool { return op.Key == key && !op.Check }
		if slices.ContainsFunc(k.asked(w), changes) {
			before, _ := at(key)
			document, _ := json.Marshal(workOut(k.withNumbers(w, key, nil), key, before.value).document) // It came from JSON.
			forced[key] = version{write: w, value: document}
		}
	}
}

// checkForecast demands that an open item says `guard` just if force would be refused in its turn. One that needs no
// force, now or in a bulk replay, does not say so. If it is surely written, it needs force.
func (k stockKeeper) checkForecast(w *write, o outlook, surelyWritten bool) {
	switch says, key := w.item.Conflict, w.item.ConflictKey; {
	case says == pb.StrandedConflict_STRANDED_CONFLICT_GUARD:
		if heldByItsNumber(w.item) && len(k.creations) == 0 && !k.disksLostSince(0) && !k.mayHaveBeenOnOneDisk(w) {
			k.violate(ruleNumbers, "an item cannot be replayed for its number, which nothing else can have", w.item)
		}
		if key != "" && !k.mayClashInTurn(w.item) && (o.inTurn == pass || o.first && o.now == pass) {
			k.violate(ruleConflict, "an item says that a guard on "+key+" fails, and none does in its turn", w.item)
		}
	case says == pb.StrandedConflict_STRANDED_CONFLICT_TENANT, k.partlyKnown() && says != 0:
	case says == pb.StrandedConflict_STRANDED_CONFLICT_EARLIER && key == "": // Its tenant may not exist.
	case awaitsStock(w.item) && o.now == pass:
		k.violate(ruleConflict, "an item says that force would be refused for "+key+", and no guard fails", w.item)
	case o.inTurn == fail && (o.first || surelyWritten && len(w.item.Resolves) == 0):
		k.violate(ruleConflict, "an item does not say that force would be refused in its turn", w.item)
	case o.now == fail && (o.first || says != pb.StrandedConflict_STRANDED_CONFLICT_EARLIER):
		k.violate(ruleConflict, "an item does not say that a guard fails", w.item)
	}
}

// followsGuardedAdd reports whether a stranded write would overwrite another branch's replay in a record, which an add
// of that branch may have guarded since the write's own left the trunk. The add counts as a later write. Until the
// upgrade was finished its replay left no mark, so any replay from then counts, if the ledger has an add or a merge.
func (t *tenant) followsGuardedAdd(w *write, key string) bool {
	onRecord := func(op *pb.Op) bool { return op.Key == key }
	guards := func(op *pb.Op) bool { return isConditional(op) || isBounded(op) }
	hasEdit := func(item *pb.StrandedWrite) bool { return slices.ContainsFunc(item.Asked, (*pb.Op).Edits) }
	guarded, overwrites := false, false
	for _, survivor := range t.trunk.writes {
		if survivor == nil || survivor.seq <= w.line.fork {
			continue
		}
		of := t.replayedItem(survivor)
		if of == nil {
			continue
		}
		guarded = guarded || of.sent < t.marksFrom && slices.ContainsFunc(t.ledger, hasEdit)
		if of.line == w.line {
			continue
		}
		asked := of.item.Asked
		guarded = guarded || hasAdd(asked) && slices.ContainsFunc(asked, guards) && slices.ContainsFunc(asked, onRecord)
		overwrites = overwrites || mayOverwrite(changesOf(w.item, key), changesOf(of.item, key))
	}
	return guarded && overwrites
}

// changesOf returns an item's changes of a record, as they were sent.
func changesOf(item *pb.StrandedWrite, key string) []*pb.Op {
	ops := slices.Clone(item.Asked)
	if len(ops) == 0 {
		ops = opsOf(item)
	}
	return slices.DeleteFunc(ops, func(op *pb.Op) bool { return op.Key != key || op.Check })
}

// mayOverwrite reports whether some changes of a record may set what earlier ones have written. An add sets nothing.
func mayOverwrite(changes, earlier []*pb.Op) bool {
	return slices.ContainsFunc(changes, func(change *pb.Op) bool {
		return change.Add == nil && slices.ContainsFunc(earlier, func(other *pb.Op) bool {
			isShared := func(name string) bool { return slices.Contains(namesWritten(other), name) }
			return change.Replaces() || other.Replaces() || slices.ContainsFunc(namesWritten(change), isShared)
		})
	})
}

// namesWritten returns the outermost names of the fields that an edit writes.
func namesWritten(edit *pb.Op) []string {
	if edit.Merge {
		return namesIn(edit.Value)
	}
	return []string{outermost(edit.GetAdd().GetPath() + edit.GetNext().GetPath())}
}
