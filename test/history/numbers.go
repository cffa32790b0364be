package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// numbersOf returns those of a write by the index of their operations, or nil if neither an answer nor the ledger
// shows them.
func (k stockKeeper) numbersOf(w *write) map[int]uint64 {
	numbers := map[int]uint64{}
	for i, op := range k.asked(w) {
		switch {
		case op.Next == nil:
		case len(w.acks) > 0 && i < len(w.acks[0].Response.GetCommit().Results):
			numbers[i] = uint64(w.acks[0].Response.GetCommit().Results[i].GetValue())
		case i < len(w.item.GetAsked()) && w.item.Asked[i].GetNext().GetNumber() != 0:
			numbers[i] = w.item.Asked[i].Next.Number
		default:
			return nil
		}
	}
	return numbers
}

// replayedFrom returns the stranded write whose replay a surviving write surely is, or nil.
func (k stockKeeper) replayedFrom(w *write) *write {
	if w.fate != survived || w.intent == nil || len(w.intent.writes) != 2 || len(k.requests) > 0 {
		return nil
	}
	replayed := func(other *write) bool { return other.item.GetState() == pb.StrandedState_STRANDED_STATE_REPLAYED }
	if i := slices.IndexFunc(w.intent.writes, replayed); i >= 0 {
		return w.intent.writes[i]
	}
	return nil
}

// withNumbers returns what a write asked, with the number of each next that leaves one in a record. If nothing else
// tells that, it is taken from the record itself.
func (k stockKeeper) withNumbers(w *write, key string, left []byte) []*pb.Op {
	ops, numbers := slices.Clone(k.asked(w)), k.numbersOf(w)
	if original := k.replayedFrom(w); original != nil && k.numbersOf(original) != nil {
		numbers = k.numbersOf(original)
	}
	for i, op := range ops {
		if op.Next == nil || op.Key != key {
			continue
		}
		ops[i] = op.CloneVT()
		ops[i].Next.Number = numbers[i]
		if numbers == nil {
			parent, name := parentOf(decode(left), op.Next.Path)
			_, _ = fmt.Sscan(fmt.Sprint(parent[name]), &ops[i].Next.Number) // If it is no number, the record will differ.
		}
	}
	return ops
}

func withoutNumbers(ops []*pb.Op) (bare []*pb.Op) {
	for _, op := range ops {
		op = op.CloneVT()
		if op.Next != nil {
			op.Next.Number = 0
		}
		bare = append(bare, op)
	}
	return bare
}

// taker is an operation of a write that has a number.
type taker struct {
	*write
	op int
	// givenTo is the write itself, or the one that it replays.
	givenTo *write
}

// untold reports whether it is no replay, and no client has been told of it.
func (t taker) untold() bool { return t.givenTo == t.write && t.firstAck() == nil }

// mayBeOfOtherHistory reports whether it is an item, and the other write is lost. Nothing shows which write a lost one
// followed, so the two may be on one branch by mistake: if the item is untold, or was sent after the other's answer
// and yet has no higher seq.
func (t taker) mayBeOfOtherHistory(than taker) bool {
	outOfOrder := than.firstAck() != nil && than.firstAck().End < t.sent && t.seq <= than.seq
	return t.fate == stranded && than.fate == lost && (t.untold() || outOfOrder)
}

// checkNumbers demands that no number goes to two orders, whatever became of them, and that a replay keeps its own.
func (k stockKeeper) checkNumbers() {
	type number struct {
		sequence string
		value    uint64
	}
	takers := map[number][]taker{}
	for _, w := range k.writes {
		numbers, original := k.numbersOf(w), k.replayedFrom(w)
		if original != nil {
			k.checkKept(original, w)
			numbers = k.numbersOf(original)
		}
		for i, op := range k.asked(w) {
			if op.Next == nil || numbers == nil {
				continue
			}
			k.Numbers++
			n := number{op.Next.Sequence, numbers[i]}
			if n.value == 0 || n.value >= 1<<53 {
				k.violate(ruleNumbers, fmt.Sprint("a next was given ", n.value), w)
			}
			second := taker{w, i, cmp.Or(original, w)}
			for _, first := range takers[n] {
				sameOrder := first.op == i && contentOf(first.ops) == contentOf(w.ops)
				inOneOrder := first.line == w.line && w.line != nil && !first.mayBeOfOtherHistory(second) && !second.mayBeOfOtherHistory(first)
				if (original != nil && first.fate != lost || first.givenTo != first.write && w.fate != lost) && !k.rivalMayFollow(0) {
					inOneOrder = true
				}
				if !sameOrder && (inOneOrder || !k.mayShareNumbers(first, second)) {
					k.violate(ruleNumbers, fmt.Sprint("number ", n.value, " of ", n.sequence, " was given twice"), first.write, w)
				}
			}
			takers[n] = append(takers[n], second)
		}
	}
}

func (k stockKeeper) checkKept(original, replay *write) {
	was, now := k.numbersOf(original), k.numbersOf(replay)
	if len(was) > 0 && len(now) > 0 && fmt.Sprint(was) != fmt.Sprint(now) {
		k.violate(ruleNumbers, fmt.Sprint("a write had the numbers ", was, ", and its replay ", now), original, replay)
	}
}

// mayShareNumbers reports whether two writes are of tenants that rivals each created, or of two histories that wrote
// under one epoch.
func (k stockKeeper) mayShareNumbers(first, second taker) bool {
	a, b := first.givenTo, second.givenTo
	since := min(a.sent, b.sent)
	ofUndoneTenant := k.mayBeOfUndoneCreation(a) || k.mayBeOfUndoneCreation(b)
	createdTwice := len(k.creations) > 0 && (k.rivalMayFollow(0) || k.disksLostSince(0)) || k.disksLostSince(0) && (a.fate == lost || b.fate == lost)
	if ofUndoneTenant && createdTwice {
		return true
	}
	falseWord := k.vouchedForOldDisks(writerOf(a.epoch), since, forever) || k.during(FalseWord, since, forever) != nil
	// A leader that was cut off may keep a write that it never acknowledged, if its successor's disks are then lost.
	// That write may come into force, or into the ledger. It must not be replayed.
	untold := (first.untold() || second.untold()) && k.disksLostIn(writerOf(a.epoch), since)
	// A move shifts no number. The write that it left behind must be refused for its number, until it is discarded.
	movedOn := func(from, to *write) bool {
		keptOut := heldByItsNumber(from.item) || from.item.GetState() == pb.StrandedState_STRANDED_STATE_DISCARDED
		return keptOut && from.epoch < to.epoch && k.onlyMoved(from.epoch, to.epoch)
	}
	return (a.epoch == b.epoch || movedOn(a, b) || movedOn(b, a)) && (falseWord || untold)
}

func heldByItsNumber(item *pb.StrandedWrite) bool {
	return strings.Contains(item.GetForceRefusal(), "number")
}

// mayHaveBeenOnOneDisk reports whether an item is refused for its number, was never acknowledged, and is of a log that
// restarted on disks which might have been old.
func (t *tenant) mayHaveBeenOnOneDisk(w *write) bool {
	// While its tenant's creation is open, force_refusal speaks of that, and only the conflict of its turn.
	numbered := slices.ContainsFunc(w.item.GetAsked(), func(op *pb.Op) bool { return op.Next != nil })
	held := heldByItsNumber(w.item) || numbered && t.hasCreation(pb.StrandedState_STRANDED_STATE_OPEN)
	return held && w.firstAck() == nil && t.lossListed(writerOf(w.epoch))
}

// mayShareNumbersWithRival reports whether an item is refused for its number, and is of a tenant that the loser of rival
// takeovers created. The winner's tenant of that name counts from 1 too.
func (t *tenant) mayShareNumbersWithRival(w *write) bool {
	hasTwoOrigins := len(t.creations) > 0 && !t.isReplayOfItsOnlyCreation()
	return heldByItsNumber(w.item) && t.mayBeOfUndoneCreation(w) && hasTwoOrigins && t.rivalMayFollow(w.sent)
}

// isReplayOfItsOnlyCreation reports whether the tenant was made from the ledger's one creation. Only force replays one
// into a tenant that exists.
func (t *tenant) isReplayOfItsOnlyCreation() bool {
	forces := func(call *Call) bool { return call.Request.GetResolve().GetForce() }
	return len(t.creations) == 1 && t.hasCreation(pb.StrandedState_STRANDED_STATE_REPLAYED) &&
		!slices.ContainsFunc(t.resolves[t.creations[0].Id], forces)
}

// checkNoGaps demands that each sequence of the surviving writes begins at 1 and rises by one, unless the tenant's
// epoch has changed by more than moves.
func (k stockKeeper) checkNoGaps() {
	last, epoch := map[string]uint64{}, k.info.GetFirstEpoch()
	fromStart, lastUsed := len(k.creations) == 0, epoch
	// A tenant remembers only so many epochs. In a shard that has had more than moves, the rest may have been takeovers.
	// From feature level 5 that matters only to its first number.
	const remembered = 32
	onlyMoves := k.Takeovers == 0 && k.info.GetEpoch() < 1e13
	for _, w := range k.trunk.writes {
		var numbers map[int]uint64
		if w != nil && len(k.itemsLike(w)) == 0 && !k.hasUnexplainedResults(w) && k.onlyMoved(epoch, w.epoch) { // It is no replay.
			numbers = k.numbersOf(w)
		}
		if w != nil {
			epoch = w.epoch
		}
		mayForget := !onlyMoves && (len(last) == 0 || k.marksFrom > 0)
		if numbers == nil || epoch-lastUsed >= remembered && mayForget {
			clear(last)
			fromStart = false
		}
		if len(numbers) == 0 {
			continue
		}
		lastUsed = epoch
		for i, op := range k.asked(w) {
			if op.Next == nil {
				continue
			}
			if was, known := last[op.Next.Sequence]; (known || fromStart) && numbers[i] != was+1 {
				k.violate(ruleNumbers, fmt.Sprint(op.Next.Sequence, " went from ", was, " to ", numbers[i]), w)
			}
			last[op.Next.Sequence] = numbers[i]
		}
	}
}

// hasUnexplainedResults reports whether a write was answered with results, though what it asked is not known. That is
// forgotten for a write that an incomplete item is like (checkStock).
func (k stockKeeper) hasUnexplainedResults(w *write) bool {
	return k.asked(w) == nil && len(w.acks) > 0 && len(w.acks[0].Response.GetCommit().GetResults()) > 0
}

// onlyMoved reports whether the logs show a move for each epoch after one, up to another.
func (t *tenant) onlyMoved(from, to uint64) bool {
	for ; from < to; from++ {
		if !slices.ContainsFunc(t.handovers, func(h handover) bool { return h.left.Epoch == from+1 }) {
			return false
		}
	}
	return true
}
