package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/machine"
)

// stopwatch times a leader's entries through the stages of a write.
type stopwatch struct {
	entries   []timedEntry // appended and not yet answered, oldest first
	committed int          // how many of them
	job       *applyJob    // whose results are being answered, or nil
}

// timedEntry says when an entry was appended, was in the leader's own log, and was committed. Each is zero until then.
type timedEntry struct {
	index                       uint64
	appended, synced, committed machine.Instant
}

// follow notes the entries that Raft has just appended, and its commit index.
func (w *stopwatch) follow(h *Host, appended []*raftpb.Entry, commit uint64) {
	now := h.m.Now()
	for _, e := range appended {
		w.entries = append(w.entries, timedEntry{index: e.GetIndex(), appended: now})
	}
	for ; w.committed < len(w.entries) && w.entries[w.committed].index <= commit; w.committed++ {
		e := &w.entries[w.committed]
		e.committed = now
		if e.synced == 0 {
			e.synced = now
		}
		h.noteCommitTime(now.Sub(e.appended))
	}
}

func (w *stopwatch) noteSynced(through uint64, now machine.Instant) {
	for i := w.committed; i < len(w.entries) && w.entries[i].index <= through; i++ {
		if w.entries[i].synced == 0 {
			w.entries[i].synced = now
		}
	}
}

// uncommittedFor returns the age of the oldest entry that is not committed, or zero.
func (w *stopwatch) uncommittedFor(now machine.Instant) time.Duration {
	return ageOfFirst(w.entries[w.committed:], now)
}

// unansweredFor returns the age of the oldest entry that is not applied, or zero.
func (w *stopwatch) unansweredFor(now machine.Instant) time.Duration {
	return ageOfFirst(w.entries, now)
}

func ageOfFirst(entries []timedEntry, now machine.Instant) time.Duration {
	if len(entries) == 0 {
		return 0
	}
	return now.Sub(entries[0].appended)
}

// AppliedAsOf returns the latest instant at which this replica is known to have led, and by which it had committed
// nothing that it has yet to apply. It returns zero if LedAt does.
func (g *Group) AppliedAsOf() machine.Instant {
	led := g.LedAt()
	if led == 0 || g.lead.stopwatch.committed == 0 {
		return led
	}
	return min(led, g.lead.stopwatch.entries[0].committed)
}

// answered forgets the entries of the job.
func (w *stopwatch) answered() {
	n := 0
	for w.job != nil && n < w.committed && w.entries[n].index <= w.job.applied.Index {
		n++
	}
	w.entries = slices.Delete(w.entries, 0, n)
	w.committed -= n
	w.job = nil
}

// Timeline returns the stages of a proposal from when it was made until now. It reports false unless the state machine
// is being told that the proposal was applied.
func (g *Group) Timeline(proposed machine.Instant) (t machine.Timeline, _ bool) {
	if g.lead == nil || g.lead.stopwatch.job == nil {
		return t, false
	}
	w := &g.lead.stopwatch
	for _, e := range w.entries[:w.committed] {
		if e.appended >= proposed {
			t[machine.StageRound] = e.appended.Sub(proposed)
			t[machine.StageReplication] = e.committed.Sub(e.appended)
			t[machine.StageSync] = e.synced.Sub(e.appended)
			t[machine.StageApplyQueue] = max(0, w.job.began.Sub(e.committed))
			t[machine.StageApply] = w.job.took
			t[machine.StageAnswer] = g.host.m.Now().Sub(w.job.began) - w.job.took
			return t, true
		}
	}
	return t, false
}
