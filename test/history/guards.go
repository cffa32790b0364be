package history

import (
	"encoding/json"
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

// remakes is the set of records that replays have put, deleted or merged into. The history does not show which of those
// replays overrode something, and no condition of a commit with an add may rest on one that did.
type remakes map[string]bool

func (r remakes) note(ops []*pb.Op) {
	for _, op := range ops {
		r[op.Key] = r[op.Key] || !op.Check && op.Add == nil
	}
}

// doubt turns the pass of such a commit into no verdict.
func (r remakes) doubt(o outcome, ops []*pb.Op) outcome {
	rests := func(op *pb.Op) bool {
		return r[op.Key] && (op.Check || op.IfAbsent || op.IfMatch != nil || op.If != nil)
	}
	if o == pass && hasAdd(ops) && slices.ContainsFunc(ops, rests) {
		return unsure
	}
	return o
}

// replayed returns the remakes of the items that have been made again.
func (k stockKeeper) replayed() remakes {
	made := remakes{}
	for _, item := range slices.Concat(k.ledger, k.requests) {
		if item.State != pb.StrandedState_STRANDED_STATE_REPLAYED {
			continue
		}
		if len(item.Asked) > 0 {
			made.note(item.Asked)
		} else {
			made.note(opsOf(item))
		}
	}
	return made
}

// guardsLevel is the feature level from which no leader replays an add beneath a condition that fails.
const guardsLevel = 4

// whenUpgraded returns when a status first showed that level, if any showed release 0.3.0 running, and otherwise zero.
func (c *checker) whenUpgraded() time.Duration {
	ranEarlier, upgraded := false, time.Duration(math.MaxInt64)
	for _, call := range c.calls {
		versions := call.Response.GetStatus().GetVersions()
		ranEarlier = ranEarlier || slices.ContainsFunc(versions.GetRunning(), isThirdRelease)
		if versions.GetFeatureLevel() >= guardsLevel {
			upgraded = min(upgraded, call.End)
		}
	}
	if !ranEarlier {
		return 0
	}
	return upgraded
}

func isThirdRelease(version string) bool { return strings.HasPrefix(version, "0.3.0+") }

// checkGuards holds for a replay as for any write, forced or not.
func (k stockKeeper) checkGuards(w *write) {
	before := func(key string) (version, bool) { return w.line.at(key, w.seq-1) }
	if k.judgeGuards(k.asked(w), before, hasAdd(k.asked(w)) && w.sent >= k.upgradedAt) == fail {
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
		o := outlook{now: madeNow.doubt(k.judgeGuards(k.asked(w), now, hasAdd(k.asked(w))), k.asked(w)), first: first}
		if known {
			o.inTurn = madeInTurn.doubt(k.judgeGuards(k.asked(w), inTurn, hasAdd(k.asked(w))), k.asked(w))
		}
		outlooks[w], first = o, false
		alone := len(k.itemsLike(w)) == 1 && len(item.Resolves) == 0 && !k.mayBeExcluded(item)
		known = o.inTurn != unsure && alone && item.Conflict != pb.StrandedConflict_STRANDED_CONFLICT_TENANT
		if known && o.inTurn == pass {
			k.force(w, inTurn, forced)
			madeInTurn.note(k.asked(w))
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
		if key != "" && !k.inUniqueIndex(key) && (o.inTurn == pass || o.first && o.now == pass) {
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
