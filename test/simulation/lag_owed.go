package simulation

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// This file says which writes a status answers for. One that was lost with its region's disks never crosses the link,
// and that is a loss, not lag. But no fault says which were lost, so the run looks at the logs themselves. A status
// need not count a write if, at or after the time that it claims to have reached, a leader in the writer's own region
// had gone on without it.

type logName struct {
	origin pb.Region
	shard  uint32
}

// branch is one history of a shard, in one term of Raft.
type branch struct{ history, raftTerm uint64 }

func branchOf(s *shard.Shard) branch { return branch{s.History(), s.Status().RaftTerm} }

// mandate changes when a side that was replaced is brought back, which takes a takeover or an epoch bump.
type mandate struct{ term, epochBumps uint64 }

type written struct {
	ownership.Position
	by *history.Call
	// in is the latest branch that had the write as it was acknowledged. It is zero if none that was running had.
	in branch
	// under is what gave that branch the right to write.
	under mandate
	// absentUntil is when a leader of its own log may last have been without it, or zero.
	absentUntil time.Duration
}

func (r *run) noteWritten(call *history.Call) {
	tenant := call.Request.Tenant()
	p, ok := ownership.ParseToken(tenant, call.Response.GetCommit().GetToken())
	if !ok {
		return
	}
	log, w := logName{p.Origin, pb.ShardOf(tenant, r.shards)}, &written{Position: p, by: call}
	for _, s := range r.replicas(log.origin) {
		if s.ID == log.shard && w.isIn(s.ShardState().Outbox) && branchOf(s).raftTerm > w.in.raftTerm {
			w.in = branchOf(s)
			w.under = mandate{s.ShardState().Term, s.ShardState().Outbox.EpochBumps}
		}
	}
	r.truth.written[log] = append(r.truth.written[log], w)
	r.checkOmissions(log, w)
}

func (w *written) isIn(log *ownership.Log) bool { return log.Has(w.Incarnation, w.Offset) }

// watchLogs looks, again and again, at the leaders of each region that may have lost writes.
func (r *run) watchLogs() {
	r.world.After(lookEvery, r.watchLogs)
	for _, region := range regions {
		if !r.mayHaveLostWrites(region) {
			continue
		}
		for _, p := range up(r.machines(region)) {
			for s := range p.core.Replicas {
				if p.pauses > 0 || !s.Status().Leading {
					continue
				}
				for _, w := range r.truth.written[logName{region, s.ID}] {
					w.seeLeader(r.world.Now(), branchOf(s), s.ShardState())
				}
			}
		}
	}
}

func (r *run) mayHaveLostWrites(region pb.Region) bool {
	givenUp := func(f *history.Fault) bool { return f.Kind == history.GivenUp && f.Target == region.Name() }
	return r.truth.disksLost[region] != 0 || slices.ContainsFunc(r.history.Faults, givenUp)
}

// seeLeader takes no notice of one that Raft had already replaced. The leader that made the write counts only once
// a takeover has re-seeded it.
func (w *written) seeLeader(now time.Duration, b branch, state *ownership.ShardState) {
	replaced := b.history == w.in.history && b.raftTerm <= w.in.raftTerm
	reseeded := b == w.in && state.Term > w.under.term
	if (!replaced || reseeded) && !w.isIn(state.Outbox) {
		w.absentUntil = now + lookEvery
	}
}

// omission is a status that did not count a write, as if that were lost.
type omission struct {
	write  *written
	status *history.Call
}

// mayOmit reports whether a status need not have a write, though it claims all that was written by a later time.
func (r *run) mayOmit(status *history.Call, claim time.Duration, log logName, w *written) bool {
	if claim > w.absentUntil {
		return false
	}
	sameBranch := func(o omission) bool { return w.follows(o.write) }
	if !slices.ContainsFunc(r.truth.omissions[log], sameBranch) {
		r.truth.omissions[log] = append(r.truth.omissions[log], omission{w, status})
	}
	return true
}

func (w *written) follows(earlier *written) bool {
	unbroken := w.in == earlier.in && w.under == earlier.under
	return unbroken && w.Incarnation == earlier.Incarnation && w.Offset >= earlier.Offset
}

// checkOmissions fails the run if the very branch whose write was omitted rightly makes another afterwards. The leader
// that was without it was then on the wrong side of a rift, and did not speak for its region.
func (r *run) checkOmissions(log logName, w *written) {
	for _, o := range r.truth.omissions[log] {
		if len(r.errs) == 0 && w.follows(o.write) && !r.excused(w.by.End) && r.firstSent(w.by) > o.status.End {
			r.failf("the lag in %v left out %v, though that log went on to %v", o.status, o.write.by, w.by)
		}
	}
}

// hasUncrossedWrite reports whether the other region lacks a write of this one's that has not been seen to be lost.
func (r *run) hasUncrossedWrite(origin pb.Region) bool {
	had := inboxes{}
	had.see(r.replicas(origin.Other()))
	for id := range uint32(r.shards) {
		uncrossed := func(w *written) bool { return w.absentUntil == 0 && !had.has(id, w) }
		if slices.ContainsFunc(r.truth.written[logName{origin, id}], uncrossed) {
			return true
		}
	}
	return false
}
