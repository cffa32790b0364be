package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/machine"
)

// stopwatch times a leader's entries through the stages of a write, for the metrics. Nothing is decided by it.
type stopwatch struct {
	entries   []timedEntry // appended and not yet applied, oldest first
	committed int          // how many of them
}

// timedEntry says when an entry began its present stage.
type timedEntry struct {
	index uint64
	since machine.Instant
}

// follow notes the entries that Raft has just appended, and its commit index.
func (w *stopwatch) follow(h *Host, appended []*raftpb.Entry, commit uint64) {
	now := h.m.Now()
	for _, e := range appended {
		w.entries = append(w.entries, timedEntry{e.GetIndex(), now})
	}
	for ; w.committed < len(w.entries) && w.entries[w.committed].index <= commit; w.committed++ {
		e := &w.entries[w.committed]
		h.m.Observe(machine.StageReplication, now.Sub(e.since))
		h.noteCommitTime(now.Sub(e.since))
		e.since = now
	}
}

func (w *stopwatch) apply(m machine.Machine, j *applyJob) {
	now, n := m.Now(), 0
	for ; n < w.committed && w.entries[n].index <= j.applied.Index; n++ {
		m.Observe(machine.StageApplyQueue, j.began.Sub(w.entries[n].since))
		m.Observe(machine.StageApply, j.took)
		m.Observe(machine.StageAnswer, now.Sub(j.began)-j.took)
	}
	w.entries, w.committed = slices.Delete(w.entries, 0, n), w.committed-n
}
