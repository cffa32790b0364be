package replica

import "slices"

const (
	// The log is cut back to keptSegments' worth of bytes when it has grown by retiredAtOnce more.
	keptSegments  = 6
	retiredAtOnce = 2
	// mostSegments bounds the short ones too, of which every start leaves one.
	mostSegments = 32
)

func segmentBytes(memoryBytes int64) uint32 { return uint32(min(max(memoryBytes/32, 1<<10), 32<<20)) }

// retireSegments truncates all logs at once, by giving up the oldest segments. It spares those that
// followers need, as far as it can afford to (retain.go). An entry may go once it is applied and a
// checkpoint has saved that; one that is not applied yet is carried forward, so that a stuck group holds back little more than twice its backlog.
func (h *Host) retireSegments() {
	usual := h.logs.usualBytes()
	surplus, due := h.logs.surplus(usual)
	// A gap would keep every later start from proving that the disk is current. Other nodes may need the entries around
	// it for their own gaps, until they have compared logs. It is not kept for a follower: while one is missing, the proof is needed most.
	var gap uint32
	if h.logs.lastGap >= h.logs.segments[0].number && h.watermark.armed() {
		gap = h.logs.lastGap
		surplus, due = max(surplus, gap), true
	}
	if purged := h.logs.purgedThrough; h.logs.segments[0].number <= purged && purged < h.logs.written.segment {
		surplus, due = max(surplus, purged), true
	}
	if !due || h.retiring {
		return
	}
	through := surplus
	if from, needed := h.retainedFrom(h.logs.newestBeyond(usual + h.retentionBudget())); needed {
		through = min(through, max(from-1, gap))
	}
	if through >= h.logs.segments[0].number && !h.worthRetiring(through) {
		through = min(through, gap)
	}
	if through < h.logs.segments[0].number {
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
		h.logs.fresh = 0
	}

	h.awaitSaved(h.sorted, func() {
		h.retiring = false
		if slices.ContainsFunc(h.sorted, func(g *Group) bool { return g.checkpointer.needsOldEntries(through) }) {
			return
		}
		fresh := h.logs.fresh
		for _, g := range h.sorted {
			if !g.eraser.erasing && !g.snapshotter.installing {
				g.log.carryForward(through, g.checkpointer.saved) // there is nothing to carry unless damage has stopped the checkpoint
			}
			if !g.eraser.erasing {
				g.log.truncateThrough(through)
				g.log.saveHeadWith(g.applied) // in any case, since the latest head may lie there too
			}
		}
		h.logs.retire(through)
		h.logs.fresh = fresh // or the heads of many groups would call for the next cut, and an idle log would never rest
		h.syncer.request()
		h.turnSoon()
	})
}

// worthRetiring reports whether giving up segments would carry little forward, or at most half of what it frees. Otherwise the copy of
// a large backlog would itself call for the next cut, without end. That would fill the disk while a repair holds the old files (holdsLog).
func (h *Host) worthRetiring(through uint32) bool {
	var carried, freed int64
	for _, g := range h.sorted {
		if !g.eraser.erasing {
			for _, s := range g.log.toCarry(through, g.applied.Index) {
				carried += int64(s.at.size)
			}
		}
	}
	for _, seg := range h.logs.segments[:through+1-h.logs.segments[0].number] {
		freed += int64(seg.size)
	}
	return carried <= max(int64(h.logs.segmentBytes), freed/2)
}

func (s *logStore) usualBytes() int64 { return keptSegments * int64(s.segmentBytes) }

// surplus returns the newest segment that is to go unless a follower needs it, and whether it is time.
func (s *logStore) surplus(keepBytes int64) (through uint32, due bool) {
	if s.fresh < retiredAtOnce*int(s.segmentBytes) && len(s.segments) <= mostSegments {
		return 0, false
	}
	through = s.newestBeyond(keepBytes)
	if extra := len(s.segments) - (mostSegments - retiredAtOnce); extra > 0 {
		through = max(through, min(s.segments[extra-1].number, s.written.segment-1))
	}
	return through, through >= s.segments[0].number
}

// newestBeyond returns the newest written segment that has at least so many bytes after it, or zero.
func (s *logStore) newestBeyond(bytes int64) uint32 {
	var newer int64
	for _, seg := range slices.Backward(s.segments) {
		if seg.number < s.written.segment && newer >= bytes {
			return seg.number
		}
		newer += int64(seg.size)
	}
	return 0
}

// retire lets the segments be reused, once the heads that no longer need them are durable, and none keeps them (kept.go).
func (s *logStore) retire(through uint32) {
	s.writeMark(recordRetired, GroupID(through))
	n := through + 1 - s.segments[0].number
	s.retired = append(s.retired, s.segments[:n]...)
	s.segments = s.segments[n:]
}

// needsOldEntries reports whether damage has stopped a checkpoint, and the replica has yet to read back the entries that
// it was to save. Once it has, they can be carried forward.
func (cp *checkpointer) needsOldEntries(through uint32) bool {
	if cp.repairer.reassembly != nil {
		return true // it may go on from another replica's checkpoint, which is older
	}
	return !cp.eraser.erasing && !cp.snapshotter.installing && cp.log.lastIn(through) > cp.saved && cp.log.firstRecent() > cp.saved+1 && (cp.holder.held == nil || cp.holder.spoiled)
}

// toCarry returns the slots of the entries after an index, if any lies in a segment that is to go.
func (l *raftLog) toCarry(through uint32, after uint64) []slot {
	kept := l.slots[max(after, l.firstRecent()-1)-l.head.BaseIndex:]
	if !slices.ContainsFunc(kept, func(s slot) bool { return s.at.segment <= through }) {
		return nil
	}
	return kept
}

// carryForward writes those entries again.
func (l *raftLog) carryForward(through uint32, after uint64) {
	kept := l.toCarry(through, after)
	for i, e := range l.recent[len(l.recent)-len(kept):] {
		termBefore, _ := l.Term(e.GetIndex() - 1) // it is the base or later
		kept[i].at = l.store.writeEntry(l.id, e, termBefore)
	}
}

// lastIn returns the index of the last entry that lies in a segment that is to go, or the base.
func (l *raftLog) lastIn(through uint32) uint64 {
	for i, s := range slices.Backward(l.slots) {
		if s.at.segment <= through {
			return l.head.BaseIndex + uint64(i) + 1
		}
	}
	return l.head.BaseIndex
}

// truncateThrough drops the entries up to that one.
func (l *raftLog) truncateThrough(through uint32) {
	if last := l.lastIn(through); last > l.head.BaseIndex {
		kept := slices.Clone(l.slots[last-l.head.BaseIndex:])
		l.head.BaseIndex, l.head.BaseTerm, l.slots = last, l.slot(last).term, kept
		l.setRecent(l.recent[max(0, len(l.recent)-len(l.slots)):])
	}
}
