package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/replica/replicapb"
)

// parallelBytes is the least work that is worth waking other threads for.
const parallelBytes = 32 << 10

// applyJob is one group's committed entries of one turn.
type applyJob struct {
	group   *Group
	request *raftpb.Message
	bytes   int

	applied *replicapb.Applied
	entries []Entry
	took    time.Duration
	err     error
}

func newApplyJob(g *Group, request *raftpb.Message) *applyJob {
	return &applyJob{group: g, request: request, bytes: dataBytes(request.Entries)}
}

func (h *Host) apply(jobs []*applyJob) {
	bytes := 0
	for _, job := range jobs {
		bytes += job.bytes
	}
	if len(jobs) > 1 && bytes >= parallelBytes {
		h.m.Each(len(jobs), func(i int) { jobs[i].run() })
	} else {
		for _, job := range jobs {
			job.run()
		}
	}
	for _, job := range jobs {
		job.finish()
	}
	h.saveLargest()
}

// Applying returns the time spent so far on applying the entries of groups that this node led.
func (h *Host) Applying() time.Duration { return h.applying }

// run may be off the loop, which waits for it.
func (j *applyJob) run() {
	g := j.group
	j.applied = &replicapb.Applied{Roster: g.applied.Roster, RestartTerm: g.applied.RestartTerm, Lineage: g.applied.Lineage}
	for _, e := range j.request.Entries {
		j.applied.Index, j.applied.Term = e.GetIndex(), e.GetTerm()
		if roster := rosterIn(e); roster != nil {
			j.applied.Roster = roster
		} else if restart := restartIn(e); restart != nil {
			j.applied.RestartTerm, j.applied.Lineage = e.GetTerm(), extendLineage(j.applied.Lineage, restart)
			j.entries = append(j.entries, Entry{Restart: restart})
		} else if nonce := branchIn(e); nonce != 0 {
			j.entries = append(j.entries, Entry{Branch: nonce})
		} else {
			j.entries = appendProposals(j.entries, e)
		}
	}

	j.err = g.settleErr
	if j.err == nil && len(j.entries) > 0 {
		b, began := g.keys.Batch(), g.host.m.Now()
		if j.err = g.state.Apply(b, j.entries); j.err == nil {
			b.Commit()
		}
		j.took = g.host.m.Now().Sub(began)
	}
}

func (j *applyJob) finish() {
	g := j.group
	if !g.survives(j.err, "applying") {
		return
	}
	before := g.roster()
	g.applied = j.applied
	if g.roster() != before {
		g.switchRoster(before)
	}
	for _, m := range j.request.Responses {
		_ = g.node.Step(m)
	}
	if g.lead != nil {
		g.lead.unapplied = max(0, g.lead.unapplied-j.bytes)
		g.host.applying += j.took
	}
	g.log.release(g.applied.Index)
	if len(j.entries) > 0 {
		g.state.Applied()
		g.sortKeys()
	}
}

func dataBytes(entries []*raftpb.Entry) (n int) {
	for _, e := range entries {
		n += len(e.GetData())
	}
	return n
}
