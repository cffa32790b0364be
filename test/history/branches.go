package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// layTrunk lines up the surviving writes. Logs are trimmed from the front, so a write may be
// missing from them only if no earlier write of the same region is there.
func (t *tenant) layTrunk() {
	t.trunk = &line{}
	t.lines = []*line{t.trunk}
	end := t.info.GetSeq()
	if seqs := slices.Sorted(maps.Keys(t.bySeq)); len(seqs) > 0 && seqs[len(seqs)-1] > end {
		last := t.bySeq[seqs[len(seqs)-1]]
		t.violate(ruleOrder, fmt.Sprintf("the tenant ends at seq %d, before its log does", end), last)
		end = last.seq
	}
	var previous *write
	lastLogged := map[pb.Region]*write{}
	for seq := uint64(1); seq <= end; seq++ {
		w := t.bySeq[seq]
		t.trunk.extend(w)
		t.Survived++
		if w == nil || !w.logged {
			t.Unlogged++
		}
		if w == nil {
			continue
		}
		if before := lastLogged[writerOf(w.epoch)]; before != nil && (!w.logged || before.epoch == w.epoch && before.seq+1 != seq) {
			t.violate(ruleOrder, "a log lacks a write that came after one that it holds", before, w)
		}
		if previous != nil && w.epoch < previous.epoch {
			t.violate(ruleFence, "the order goes back to an old epoch", previous, w)
		}
		previous = w
		if w.logged {
			lastLogged[writerOf(w.epoch)] = w
		}
	}
	if previous != nil && previous.logged && previous.epoch == t.info.GetEpoch() && previous.seq < end {
		t.violate(ruleOrder, fmt.Sprintf("the tenant ends at seq %d, after its log does", end), previous)
	}
}

// layBranches lines up the other writes. A branch was written by one region and cut off by one
// takeover; that tells its writes from others in the same slots. It is of one epoch, unless that
// region went on to take over itself, and lost to its rival.
func (t *tenant) layBranches() {
	var cutOff []*write
	for _, w := range t.writes {
		if w.fate != survived {
			cutOff = append(cutOff, w)
		}
	}
	slices.SortStableFunc(cutOff, func(a, b *write) int { return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.seq, b.seq)) })
	for _, w := range cutOff {
		continued := func(sameEpoch bool) int {
			fits := func(l *line) bool {
				tip := l.write(l.end())
				if w.expired && t.tokens[w.expiry.After] != nil {
					return tip == t.tokens[w.expiry.After]
				}
				return (tip.epoch == w.epoch) == sameEpoch && writerOf(tip.epoch) == writerOf(w.epoch) && tip.seq+1 == w.seq &&
					(w.fate == lost && sameEpoch || l.mayShareTakeoverWith(w))
			}
			// One salvage may file two branches that a region wrote under one epoch, in two of its failover terms.
			if i := slices.IndexFunc(t.lines[1:], func(l *line) bool { return fits(l) && l.leadsTo(w) }); i >= 0 {
				return i
			}
			return slices.IndexFunc(t.lines[1:], fits)
		}
		i := continued(true)
		if i < 0 {
			i = continued(false)
		}
		if i >= 0 {
			t.lines[1+i].extend(w)
		} else {
			branch := &line{trunk: t.trunk, fork: max(w.seq, 1) - 1}
			branch.extend(w)
			t.lines = append(t.lines, branch)
		}
	}
}

// mayShareTakeoverWith reports whether the takeover that cut a branch off may have cut a write off too. An expiry has no
// item that names its takeover.
func (l *line) mayShareTakeoverWith(w *write) bool {
	for _, last := range slices.Backward(l.writes) {
		if !last.expired {
			return w.expired || last.item.GetTerm() == w.item.GetTerm()
		}
	}
	return true
}
