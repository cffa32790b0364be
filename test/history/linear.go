package history

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// searchLimit bounds one search. The writes' order is given, so it is rarely more than linear.
const searchLimit = time.Minute

// step is a surviving write or a failed precondition. Those are what the owner judges at one
// instant between request and answer; plain reads may be served by a copy that lags.
type step struct {
	start, end time.Duration
	write      *write // nil for a failed precondition
	call       *Call
}

func (t *tenant) checkLinearizable() {
	steps := slices.Concat(t.writeSteps(), t.refusalSteps())
	switch t.linearize(steps) {
	case porcupine.Unknown:
		t.violate(ruleLinear, "the search for an order of the writes to "+t.name+" was given up")
	case porcupine.Illegal:
		var evidence []any
		for _, s := range shrink(steps, func(s []step) bool { return t.linearize(s) == porcupine.Illegal }) {
			if s.call != nil {
				evidence = append(evidence, s.call)
			} else {
				evidence = append(evidence, s.write)
			}
		}
		t.violate(ruleLinear, "no order of these agrees with both their answers and their times", evidence...)
	}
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
		if commit == nil || call.Code() != pb.Code_CODE_PRECONDITION_FAILED || len(commit.Resolves) > 0 ||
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
		if op.IfMatch == "" && !op.IfAbsent && !op.WorkedOut() {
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

// linearize searches for an order of the steps. The state is how many of their writes are applied.
// A refusal may stand anywhere between two of those, so leaving steps out never makes a legal
// history illegal, and whatever shrink leaves is proof by itself.
func (t *tenant) linearize(steps []step) porcupine.CheckResult {
	positions := []uint64{0}
	operations := make([]porcupine.Operation, len(steps))
	for i, s := range steps {
		operations[i] = porcupine.Operation{Input: s, Call: int64(s.start), Return: int64(s.end)}
		if s.write != nil {
			positions = append(positions, s.write.seq)
		}
	}
	positions = append(positions, t.trunk.end()+1)
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return 0 },
		Step: func(state, input, _ any) (bool, any) {
			applied, s := state.(int), input.(step)
			if s.write != nil {
				return s.write.seq == positions[applied+1], applied + 1
			}
			return t.failsIn(s.call.Request.GetCommit(), t.trunk, positions[applied], positions[applied+1]-1), applied
		},
	}, operations, searchLimit)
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
