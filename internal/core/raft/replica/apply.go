package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/machine"
)

// Nobody can tell from an entry what it will take to apply. A commit of 300 bytes may make every replica read and
// write 24 MiB, and any read may have to wait for the disk. So shards are applied by workers, while the loop goes on
// with heartbeats, votes and leases. What a job has done is invisible until the loop commits its batch.
//
// The directory alone is applied on the loop, and is never held: the lease depends on it, and it reads only memory.
const (
	// A job ends with the Raft entry that takes it past either of these, so that memory and answers keep up with it.
	mostJobBytes = 4 << 20
	mostJobTime  = 5 * time.Millisecond
	// On a full node the way from one job to the next may take far longer than that. So the job after one that was cut
	// short may run for as long as that way took, up to mostOwedJobTime. A busy shard then has half of a thread.
	mostOwedJobTime = 4 * mostJobTime
	// Waking a worker costs more than most jobs do, so those of one turn share a worker. A job has its own if it
	// has this much to apply, or if its group's last one took this long, or if its first entry needs much.
	ownWorkerBytes = 32 << 10
	ownWorkerTime  = time.Millisecond
	// No job of a worker's is answered until its last has ended. So the jobs that share one are those that lately took
	// about this long together, and the rest go to other cores. Nobody but a few readers waits for a follower.
	// Two cores have none to spare, and there each further worker would only send its answers in packets of their own.
	leaderSharedTime   = 150 * time.Microsecond
	followerSharedTime = 1500 * time.Microsecond
)

// applyJob applies some of one group's committed entries, as one batch.
type applyJob struct {
	group   *Group
	batch   storage.Batch
	offered []*raftpb.Entry
	voids   []void
	// reservedBytes is its part of the memory for large jobs.
	reservedBytes int
	lastCutAt     machine.Instant // the applier's
	mayTake       time.Duration
	stints        *stints

	// How far it got.
	applied  *replicapb.Applied
	bytes    int
	noticed  int  // bytes of documents
	notice   Need // if its last entry is one
	began    machine.Instant
	took     time.Duration
	err      error
	failedOn proposalID
	diverged bool // see void.go

	effects    []effectsAt
	comparison uint64 // the nonce of its last entry, if that is one
}

// applier hands a replica's committed entries to workers, one job at a time.
type applier struct {
	*Group

	committed   []*raftpb.Message // Raft's requests to apply entries, until all their entries are applied
	listed      bool              // among the host's unapplied
	inLump      bool              // among those that wait for the next lump
	lastJobTook time.Duration
	lastCutAt   machine.Instant // when the last job ended, if that was for lack of time
	jobBytes    int             // see SetJobBytes
	notice      Need            // of the next entry, if that was committed after its notice
	running     *applyJob       // which only its worker may look at
	owed        owedEntry
}

// startApplying starts a job for each group that has entries to apply, and may.
func (h *Host) startApplying() {
	var shared []*applyJob
	var sharedTime time.Duration
	waiting := h.unapplied
	h.unapplied = nil
	for _, g := range waiting {
		g.applier.listed = false
		switch job := g.applier.nextJob(); {
		case job == nil:
		case g.id == DirectoryGroup:
			job.run(&stints{})
			job.finish()
		case g.applier.lastJobTook >= ownWorkerTime || dataBytes(job.offered) >= ownWorkerBytes || job.beginsWithNotice():
			h.runJobs([]*applyJob{job})
		default:
			shared = append(shared, job)
			sharedTime += g.applier.lastJobTook
		}
		full := sharedTime >= followerSharedTime || sharedTime >= leaderSharedTime && g.lead != nil
		if full && h.m.Cores() > 2 {
			h.runJobs(shared)
			shared, sharedTime = nil, 0
		}
	}
	if len(shared) > 0 {
		h.runJobs(shared)
	}
}

func (j *applyJob) beginsWithNotice() bool {
	return len(j.offered) > 0 && noticeIn(j.offered[0]) != Need{}
}

// applySoon lists the group for startApplying.
func (ap *applier) applySoon() {
	if !ap.listed {
		ap.listed = true
		ap.host.unapplied = append(ap.host.unapplied, ap.Group)
	}
}

// nextJob returns nil if the group has nothing to apply, or is held. The entries of a group that is held stay in its
// log. Its leader's admission window then fills, so new writes wait there and are refused if they wait too long.
func (ap *applier) nextJob() *applyJob {
	if len(ap.committed) == 0 || ap.busy() || ap.holder.held != nil || ap.holder.spoiled || ap.holder.stopAt != 0 && ap.applied.Index >= ap.holder.stopAt {
		return nil
	}
	if ap.awaitsMemory() {
		ap.applySoon()
		return nil
	}
	job := &applyJob{group: ap.Group, batch: ap.keys.Batch(), applied: ap.applied, voids: ap.log.committedVoids(), reservedBytes: ap.reservation()}
	job.lastCutAt = ap.lastCutAt
	ap.host.reservedBytes += job.reservedBytes
	for _, request := range ap.committed {
		// If Raft was restarted during the last job, it offers that job's entries again.
		if i := slices.IndexFunc(request.Entries, func(e *raftpb.Entry) bool { return e.GetIndex() > ap.applied.Index }); i >= 0 {
			job.offered = append(job.offered, request.Entries[i:]...)
		}
	}
	if ap.holder.stopAt != 0 {
		job.offered = slices.DeleteFunc(job.offered, func(e *raftpb.Entry) bool { return e.GetIndex() > ap.holder.stopAt })
	}
	ap.busySince = ap.host.now
	return job
}

func (h *Host) runJobs(jobs []*applyJob) {
	stints := h.stintsFor(jobs)
	h.m.Compute(h.whileOpen(func() {
		stints.giveWayIfDue()
		h.prefetch(jobs)
		for _, job := range jobs {
			job.run(stints)
		}
	}), func() {
		for _, job := range jobs {
			if !h.closed {
				job.finish()
			}
		}
	})
}

// Applying returns the time spent so far on applying the entries of groups that this node led.
func (h *Host) Applying() time.Duration { return h.applying }

func (j *applyJob) run(stints *stints) {
	m := j.group.host.m
	j.began, j.stints = m.Now(), stints
	j.group.applier.running = j
	defer func() { j.group.applier.running = nil }()
	j.mayTake = mostJobTime
	if j.lastCutAt != 0 {
		j.mayTake = min(max(j.began.Sub(j.lastCutAt), mostJobTime), mostOwedJobTime)
	}
	j.applied = &replicapb.Applied{
		Index: j.applied.Index, Term: j.applied.Term, Membership: j.applied.Membership, RestartTerm: j.applied.RestartTerm, Lineage: j.applied.Lineage,
		Heeded: j.applied.Heeded, Marker: j.applied.Marker, TermEnds: j.applied.TermEnds, Summary: j.applied.Summary,
		LineageIndexes: j.applied.LineageIndexes,
		SettledEnds:    j.applied.SettledEnds, UnsettledEnds: j.applied.UnsettledEnds,
		Reassembled: j.applied.Reassembled, Extents: j.applied.Extents,
	}
	j.err = j.group.state.Apply(j.batch, func(yield func(Entry) bool) {
		for i, e := range j.offered {
			if i > 0 && j.endsBetween(j.offered[i-1], e) {
				return
			}
			j.giveWayIfDue()
			if j.mustFollow(e); !j.take(e, yield) {
				return
			}
			j.addEffects()
			j.notice = noticeIn(e)
			j.noticed += j.notice.Made
			j.comparison = nonceIn(e, kindComparison)
			if j.comparison != 0 {
				return
			}
		}
	})
	j.took = m.Now().Sub(j.began)
}

// endsBetween keeps a notice with its entry, and at the start of a job, which has then reserved memory for it.
func (j *applyJob) endsBetween(last, next *raftpb.Entry) bool {
	spent := j.batch.Size() >= mostJobBytes || j.group.host.m.Now().Sub(j.began) >= j.mayTake
	return noticeIn(next) != Need{} || spent && noticeIn(last) == Need{}
}

// mustFollow asserts that an entry is the next, so that none is skipped or applied twice. Damage cannot make it fail: a log is aligned
// with the applied index before Raft starts (alignWith), and ends before any entry that it cannot read.
func (j *applyJob) mustFollow(e *raftpb.Entry) {
	if e.GetIndex() != j.applied.Index+1 {
		panic(fmt.Sprintf("group %d: an invariant is violated: it has applied index %d, and its next entry has index %d", j.group.id, j.applied.Index, e.GetIndex()))
	}
}

// take counts a Raft entry as applied, and yields what it holds for the state machine.
func (j *applyJob) take(e *raftpb.Entry, yield func(Entry) bool) bool {
	if e.GetTerm() != j.applied.Term {
		endTerm(j.applied)
		noteUnsettledEnd(j.applied)
	}
	j.applied.Index, j.applied.Term, j.bytes = e.GetIndex(), e.GetTerm(), j.bytes+len(e.GetData())
	if nonce := nonceIn(e, kindMarker); j.meetsMarker(position{e.GetTerm(), e.GetIndex()}, nonce != 0) {
		return !j.diverged && yield(Entry{Reassembled: nonce})
	} else if nonce != 0 {
		return yield(Entry{Superseded: true})
	} else if membership := membershipIn(e); membership != nil {
		j.applied.Membership = membership
	} else if restart := restartIn(e); restart != nil {
		j.applied.RestartTerm, j.applied.Lineage = e.GetTerm(), extendLineage(j.applied.Lineage, restart)
		if restart.Lossy {
			j.applied.LineageIndexes = append(slices.Clip(j.applied.LineageIndexes), e.GetIndex())
			j.applied.UnsettledEnds = nil
		}
		return yield(Entry{Restart: restart, Index: e.GetIndex()})
	} else if nonce := nonceIn(e, kindBranch); nonce != 0 {
		return yield(Entry{Branch: nonce})
	} else if v := voidIn(e); v != nil {
		return j.pass(v)
	} else if data := e.GetData(); wal.HoldsProposals(data) {
		settleEnds(j.applied)
		for d, p := (codec.Decoder{Rest: data[1:]}), (proposalID{index: e.GetIndex()}); len(d.Rest) > 0; p.place++ {
			if proposal := d.Bytes(); !j.skips(p) && !yield(Entry{Data: proposal, Index: p.index}) {
				j.failedOn = p
				return false
			}
		}
	}
	return true
}

func (j *applyJob) finish() {
	g := j.group
	defer g.release()
	g.applier.lastJobTook, g.applier.notice = j.took, j.notice
	g.applier.lastCutAt = 0
	if j.took >= j.mayTake && len(j.offered) > 0 && j.applied.Index < j.offered[len(j.offered)-1].GetIndex() {
		g.applier.lastCutAt = j.began.Add(j.took)
	}
	if g.host.reservedBytes -= j.reservedBytes; j.reservedBytes > 0 {
		g.host.turnSoon()
	}
	if g.holder.noteFailure(j); g.eraser.erasing || !g.holder.survives(j.err, "applying") {
		return
	}
	g.repairer.keepSkipped()
	before := g.membership()
	if wal.LastRestartID(j.applied.Lineage) != wal.LastRestartID(g.applied.Lineage) {
		g.log.saveHeadWith(j.applied)
	}
	g.checker.count(j)
	if j.applied.Index/stirringEntries != g.applied.Index/stirringEntries {
		g.seat.Stir()
	}
	g.applied = j.applied
	if g.membership() != before && g.lead != nil {
		g.host.endRolls()
	}
	if g.membership() != before || j.comparison != 0 {
		g.stir()
	}
	if g.membership() != before && g.node != nil {
		g.memberKeeper.switchMembership(before)
	}
	g.applier.reportApplied()
	if g.lead != nil {
		g.expectApplied(-min(j.bytes, g.lead.unapplied))
		g.expectMade(-min(j.noticed, g.lead.toBeMade-g.lead.need.Made))
		g.lead.stopwatch.job = j
	}
	began := g.host.m.Now()
	if g.state.Applied(j.batch); g.lead != nil {
		g.host.applying += j.took + g.host.m.Now().Sub(began)
		g.lead.stopwatch.answered()
	}
	if j.comparison != 0 {
		g.checker.takePart(j.comparison)
	}
	g.pipeline.finishTurn()
	g.repairer.checkpointIfAdvanced()
	g.host.saveLargest()
}

// reportApplied tells Raft exactly how far the state machine has come, which may be the middle of a request, and frees
// the entries that both are done with. Raft reads the others before it campaigns, and panics if they are not in memory.
func (ap *applier) reportApplied() {
	for len(ap.committed) > 0 && ap.committed[0].Entries[0].GetIndex() <= ap.applied.Index {
		request := ap.committed[0]
		n := min(len(request.Entries), int(ap.applied.Index+1-request.Entries[0].GetIndex()))
		response := request.Responses[0]
		response.Entries, request.Entries = request.Entries[:n], request.Entries[n:]
		_ = ap.node.Step(response)
		if len(request.Entries) == 0 {
			ap.committed = slices.Delete(ap.committed, 0, 1)
		}
	}
	done := ap.applied.Index
	if ap.node != nil {
		done = min(done, ap.node.BasicStatus().Applied) // It may have been restarted during the job, and have yet to offer them again.
	}
	if ap.replicator.keepsRecent() {
		done = 0
	}
	ap.log.release(ap.applied.Index, done)
}

func dataBytes(entries []*raftpb.Entry) (n int) {
	for _, e := range entries {
		n += len(e.GetData())
	}
	return n
}
