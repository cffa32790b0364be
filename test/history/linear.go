package history

import (
	"cmp"
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// step is a surviving write or a failed precondition. Those are what the owner judges at one
// instant between request and answer; plain reads may be served by a copy that lags.
type step struct {
	start, end time.Duration
	write      *write // nil for a failed precondition
	call       *Call
}

func (t *tenant) checkLinearizable() {
	steps := slices.Concat(t.writeSteps(), t.refusalSteps())
	illegal := func(steps []step) bool { return !t.linearize(steps) }
	if !illegal(steps) {
		return
	}
	var evidence []any
	for _, s := range shrink(steps, illegal) {
		if s.call != nil {
			evidence = append(evidence, s.call)
		} else {
			evidence = append(evidence, s.write)
		}
	}
	t.violate(ruleLinear, "no order of these agrees with both their answers and their times", evidence...)
}

// writeSteps returns the trunk. A write that was never acknowledged was still applied before the
// next one that was, which keeps the search narrow.
func (t *tenant) writeSteps() []step {
	var steps []step
	by := forever
	for _, w := range slices.Backward(t.trunk.writes) {
		if w == nil {
			continue
		}
		s := step{start: w.sent, end: max(by, w.sent), write: w, call: w.firstAck()}
		if s.call != nil {
			s.end, by = s.call.End, min(by, s.call.End)
		}
		steps = append(steps, s)
	}
	slices.Reverse(steps)
	return steps
}

// refusalSteps returns the failed preconditions that only the trunk can account for.
func (t *tenant) refusalSteps() []step {
	var steps []step
	for _, call := range t.calls {
		commit := call.Request.GetCommit()
		if commit == nil || call.Code() != pb.Code_CODE_PRECONDITION_FAILED || len(commit.Resolves) > 0 || call.breaksUnique() ||
			t.disksLostSince(call.Start) || t.rivalMayFollow(call.Start) {
			continue
		}
		onBranch := slices.ContainsFunc(t.lines[1:], func(l *line) bool {
			return l.writes[0].sent <= call.End && t.mayHaveEnded(l) >= call.Start && t.failsIn(commit, l, l.fork+1, l.end())
		})
		if !onBranch {
			steps = append(steps, step{start: call.Start, end: call.End, call: call})
		}
	}
	return steps
}

// mayHaveEnded returns the latest time at which a branch can have been the current order: until a
// write that took its place was acknowledged.
func (t *tenant) mayHaveEnded(branch *line) time.Duration {
	for seq := branch.fork + 1; seq <= t.trunk.end(); seq++ {
		if w := t.trunk.write(seq); w != nil && w.firstAck() != nil {
			return w.firstAck().End
		}
	}
	return forever
}

// failsIn reports whether a commit's conditions may fail at some position in a range.
func (t *tenant) failsIn(commit *pb.CommitRequest, l *line, from, to uint64) bool {
	for _, op := range commit.Ops {
		if op.GetIfMatch() == "" && !op.IfAbsent && !op.WorkedOut() {
			continue
		}
		for seq, more := from, true; more && seq <= to; seq, more = l.nextChange(op.Key, seq) {
			v, sure := l.at(op.Key, seq)
			if !sure || t.mayFail(op, v) || op.WorkedOut() && len(workOut(commit.Ops, op.Key, v.value).failed) > 0 {
				return true
			}
		}
	}
	return false
}

// linearize reports whether the steps have an order. A refusal may stand anywhere between two of their writes, so
// leaving steps out never makes a legal history illegal, and whatever shrink leaves is proof by itself.
func (t *tenant) linearize(steps []step) bool {
	positions := []uint64{0}
	for _, s := range steps {
		if s.write != nil {
			positions = append(positions, s.write.seq)
		}
	}
	positions = append(positions, t.trunk.end()+1)
	return hasOrder(steps, func(refusal step, applied int) bool {
		return t.failsIn(refusal.call.Request.GetCommit(), t.trunk, positions[applied], positions[applied+1]-1)
	})
}

// hasOrder reports whether each step can be given an instant between its start and its end, such that the writes keep
// the order that they have in steps, and each refusal fails with as many writes applied as are before it.
//
// It needs no search. It applies a write only when a step ends that cannot do without it, so at every time it has
// applied no more writes than any legal order has. If it needs one that has not been sent, then so does every order.
func hasOrder(steps []step, fails func(refusal step, applied int) bool) bool {
	var writes []step
	least := make([]int, len(steps)) // how many writes must be applied by the end of each step
	for i, s := range steps {
		if s.write != nil {
			writes = append(writes, s)
			least[i] = len(writes)
		}
	}
	applied := 0
	for _, e := range edgesOf(steps) {
		s := steps[e.step]
		if !e.ends {
			least[e.step] = max(least[e.step], applied)
			continue
		}
		needed := least[e.step]
		for s.write == nil && needed <= len(writes) && !fails(s, needed) {
			needed++
		}
		for ; applied < needed; applied++ {
			if applied == len(writes) || writes[applied].start > e.at {
				return false
			}
		}
	}
	return true
}

// edge is the start or the end of a step.
type edge struct {
	at   time.Duration
	step int
	ends bool
}

// edgesOf returns them by time. Starts come first in one instant, so that steps which touch may have either order.
func edgesOf(steps []step) []edge {
	edges := make([]edge, 2*len(steps))
	for i, s := range steps {
		edges[i] = edge{at: s.start, step: i}
		edges[len(steps)+i] = edge{at: s.end, step: i, ends: true}
	}
	slices.SortStableFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	return edges
}

// shrink drops ever smaller runs of items for as long as the rest still fails.
func shrink[T any](items []T, fails func([]T) bool) []T {
	for size := (len(items) + 1) / 2; size > 0; size /= 2 {
		for i := 0; i < len(items); {
			if rest := slices.Concat(items[:i], items[min(i+size, len(items)):]); fails(rest) {
				items = rest
			} else {
				i += size
			}
		}
	}
	return items
}
