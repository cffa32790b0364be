package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/wal"
)

func segmentBytes(memoryBytes int64) uint32 { return uint32(min(max(memoryBytes/32, 1<<10), 32<<20)) }

// retireSegments truncates all logs at once, by giving up the oldest segments. It spares those that followers need, as
// far as it can afford to (retain.go). An entry may go once it is applied and a checkpoint has saved that; one that is
// not applied yet is carried forward, so that a stuck group holds back little more than twice its backlog.
func (h *Host) retireSegments() {
	usual := h.logs.UsualBytes()
	surplus, due := h.logs.Surplus(usual)
	// A gap would keep every later start from proving that the disk is current. Other nodes may need the entries around
	// it for their own gaps, until they have compared logs. It is not kept for a follower: while one is missing, the
	// proof is needed most.
	var gap uint32
	if h.logs.AtOpen.LastGap >= h.logs.FirstSegment() && h.watermark.armed() {
		gap = h.logs.AtOpen.LastGap
		surplus, due = max(surplus, gap), true
	}
	if purged := h.logs.PurgedThrough(); h.logs.FirstSegment() <= purged && purged < h.logs.Written().Segment {
		surplus, due = max(surplus, purged), true
	}
	if !due || h.retiring {
		return
	}
	through := surplus
	if from, needed := h.retainedFrom(h.logs.NewestBeyond(usual + h.retentionBudget())); needed {
		through = min(through, max(from-1, gap))
	}
	if through >= h.logs.FirstSegment() && !h.worthRetiring(through) {
		through = min(through, gap)
	}
	if through < h.logs.FirstSegment() {
		return
	}
	h.retiring = true
	for _, g := range h.sorted {
		if !g.eraser.erasing {
			g.log.carryForward(through, g.applied.Index)
		}
		if g.log.lastIn(through) > g.checkpointer.sealed.applied.Index {
			g.checkpointer.seal()
		}
	}
	if through == surplus { // or else the rest goes as soon as the followers allow
		h.logs.Fresh = 0
	}

	h.awaitSavedBy(saveAndReadBack, h.sorted, func() {
		h.retiring = false
		if slices.ContainsFunc(h.sorted, func(g *Group) bool { return g.checkpointer.needsOldEntries(through) }) {
			return
		}
		fresh := h.logs.Fresh
		for _, g := range h.sorted {
			if !g.eraser.erasing && !g.snapshotter.installing {
				g.log.carryForward(through, g.checkpointer.saved) // there is nothing to carry unless damage has stopped the checkpoint
			}
			if !g.eraser.erasing {
				g.log.truncateThrough(through)
				g.log.saveHeadWith(g.applied) // in any case, since the latest head may lie there too
			}
		}
		h.logs.Held = h.logs.Held || h.holdsLog(h.sorted) // The next tick might come after the files are freed.
		h.logs.Retire(through)
		h.logs.Fresh = fresh // or the heads of many groups would call for the next cut, and an idle log would never rest
		h.syncer.request()
		h.turnSoon()
	})
}

// worthRetiring reports whether giving up segments would carry little forward, or at most half of what it frees.
// Otherwise the copy of a large backlog would itself call for the next cut, without end. That would fill the disk while
// a repair holds the old files (holdsLog).
func (h *Host) worthRetiring(through uint32) bool {
	var carried int64
	for _, g := range h.sorted {
		if !g.eraser.erasing {
			for _, s := range g.log.toCarry(through, g.applied.Index) {
				carried += int64(s.At.Size)
			}
		}
	}
	freed := h.logs.BytesThrough(through)
	return carried <= max(int64(h.logs.SegmentBytes), freed/2)
}

// needsOldEntries reports whether damage has stopped a checkpoint, and the replica has yet to read back the entries
// that it was to save. Once it has, they can be carried forward.
func (cp *checkpointer) needsOldEntries(through uint32) bool {
	if cp.repairer.reassembly != nil {
		return true // it may go on from another replica's checkpoint, which is older
	}
	return !cp.eraser.erasing && !cp.snapshotter.installing && cp.log.lastIn(through) > cp.saved &&
		cp.log.firstRecent() > cp.saved+1 && (cp.holder.held == nil || cp.holder.spoiled)
}

// toCarry returns the slots of the entries after an index, if any lies in a segment that is to go.
func (l *raftLog) toCarry(through uint32, after uint64) []wal.Slot {
	kept := l.slots[max(after, l.firstRecent()-1)-l.head.BaseIndex:]
	if !slices.ContainsFunc(kept, func(s wal.Slot) bool { return s.At.Segment <= through }) {
		return nil
	}
	return kept
}

// carryForward writes those entries again.
func (l *raftLog) carryForward(through uint32, after uint64) {
	kept := l.toCarry(through, after)
	for i, e := range l.recent[len(l.recent)-len(kept):] {
		termBefore, _ := l.Term(e.GetIndex() - 1) // it is the base or later
		kept[i].At = l.store.WriteEntry(l.id.inLog(), e, termBefore)
	}
}

// lastIn returns the index of the last entry that lies in a segment that is to go, or the base.
func (l *raftLog) lastIn(through uint32) uint64 {
	for i, s := range slices.Backward(l.slots) {
		if s.At.Segment <= through {
			return l.head.BaseIndex + uint64(i) + 1
		}
	}
	return l.head.BaseIndex
}

// truncateThrough drops the entries up to that one.
func (l *raftLog) truncateThrough(through uint32) {
	if last := l.lastIn(through); last > l.head.BaseIndex {
		kept := slices.Clone(l.slots[last-l.head.BaseIndex:])
		l.head.BaseIndex, l.head.BaseTerm, l.slots = last, l.slot(last).Term, kept
		l.setRecent(l.recent[max(0, len(l.recent)-len(l.slots)):])
	}
}
