package router

import (
	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// candidate is a write that waits to be admitted at its shard's leader. Every write passes here,
// whether it came from a client, another node or the other region.
type candidate struct {
	writer *writer
	job    *job
	shard  *shard.Shard
	// checked says that the fence has let it through in this very step, so that it need not be asked again.
	checked  bool
	admitted bool

	// These are set as it is proposed. The job may be answered before it is applied, and lets go of its request then.
	request  *pb.Request
	pass     admission.Pass
	proposed machine.Instant
	tookRoom func(shard.Result)
}

// admit proposes a write in its tenant's turn, or sheds it.
func (w *writer) admit(j *job, s *shard.Shard) {
	if !w.mayPropose(j, s) {
		return
	}
	request := j.GetRequest()
	tenant, _ := tenantOf(request)
	if request.GetCreateTenant() != nil {
		// Each creation names another tenant, and would bring an allowance of its own. So all of one
		// credential's count as one tenant's writes, under a name that no tenant can have.
		tenant = "its creations"
	}
	cost := admission.CostOf(len(request.GetCommit().GetOps()), j.size)
	w.jobs.enter(j, stageAdmission)
	c := &candidate{writer: w, job: j, shard: s, checked: true}
	w.admission.Write(j.Actor, tenant, cost, j.deadline, c)
	c.checked = false
	j.queued = j.queued || !c.admitted
}

// Admit checks again if the write has waited, since the lease may have lapsed meanwhile. For the same reason it runs
// once more after a worker has compressed the commit.
func (c *candidate) Admit(pass admission.Pass) {
	w, j := c.writer, c.job
	c.admitted = true
	if j.answered() || !c.checked && !w.mayPropose(j, c.shard) {
		pass.End(false)
		return
	}
	if j.compressed == nil && !w.compress(j, c.shard, func() { c.Admit(pass) }) {
		return
	}
	if j.GetRequest().GetResolve() != nil && !w.resolving.begin(func() { c.Admit(pass) }) {
		return
	}
	c.proposed = w.m.Now()
	c.request, c.pass = j.GetRequest(), pass
	if !j.roomy {
		c.tookRoom = w.takeRoom(c.request, c.shard, c.MayRead())
	}
	w.propose(j, c.shard, c.settle)
}

// settle charges for a write that has been applied or given up, and ends its pass.
func (c *candidate) settle(result shard.Result) {
	w := c.writer
	if timeline, applied := c.shard.Group.Timeline(c.proposed); applied {
		timeline[machine.StageIntake] = c.job.intake
		timeline[machine.StageAdmission] = c.proposed.Sub(c.job.began)
		w.m.ObserveWrite(timeline)
	}
	if c.tookRoom != nil {
		c.tookRoom(result)
	}
	if commit := c.request.GetCommit(); commit != nil {
		c.shard.NoteWritten(commit.Tenant, result, c.tookRoom != nil)
	}
	w.usage.Charge(c.job.account, result.Took)
	if result.WrittenBytes > 0 { // A repeat has the offset of the first attempt, and adds nothing.
		w.mirror.Committed(c.shard.ID, result.Offset, c.pass.ForEntry(result.LoggedBytes))
	}
	c.pass.Settle(result.ReadBytes + result.WrittenBytes)
	c.pass.End(result.Response.GetCommit() != nil)
	if c.request.GetResolve() != nil {
		w.m.Soon(w.resolving.end)
	}
}

// mostResolving bounds the replays and discards that a node has proposed. The answer to each may have 12 MiB, and nobody is charged for
// that until it has been made. Admission lets through two for each credential, so those that wait here take fair turns.
const mostResolving = 2

// resolving is the replays and discards that have been admitted.
type resolving struct {
	proposed int
	waiting  []func()
}

// begin reports whether one may be proposed now. If not, it calls again once one may.
func (r *resolving) begin(again func()) bool {
	if r.proposed == mostResolving {
		r.waiting = append(r.waiting, again)
		return false
	}
	r.proposed++
	return true
}

func (r *resolving) end() {
	for r.proposed--; r.proposed < mostResolving && len(r.waiting) > 0; {
		again := r.waiting[0]
		r.waiting[0], r.waiting = nil, r.waiting[1:]
		again()
	}
}

// MayRead is worked out afresh, since a large document may have been put while this write waited.
func (c *candidate) MayRead() int { return c.shard.MayRead(c.job.GetRequest()) }

func (c *candidate) AddsToLag() bool { return c.writer.mirror.CountsWrites(c.shard.ID) }

func (c *candidate) Shed() {
	if w, j := c.writer, c.job; w.m.Now() >= j.deadline {
		w.jobs.expire(j)
	} else {
		w.jobs.refuse(j, errShed())
	}
}

func errShed() *pb.Error {
	return pb.Errorf(pb.Code_CODE_OVERLOADED, "the tenant's shard has more writes than it can take; wait a second and send less")
}

// admitMove proposes a move when there is capacity to spare. Its tenants pause from when this region
// applies it until the other has, so it must not queue, in either, behind the moves of other shards.
func (w *writer) admitMove(j *job, s *shard.Shard) {
	move, turns := j.GetMove(), w.admission.Spare
	cost := admission.Cost(len(move.Tenants))
	if move.Failback {
		cost = admission.Cost(min(s.Report().TenantsAway, apply.StepTenants) / handoversInAWrite)
	}
	switch {
	case !w.mayMove(j, s):
	case move.DryRun:
		w.propose(j, s, func(shard.Result) {})
	default:
		turns.Await(func() {
			if !j.answered() && w.mayMove(j, s) {
				turns.Begin(cost)
				w.propose(j, s, func(r shard.Result) { turns.End(cost, r.Took) })
			}
		})
	}
}

// handoversInAWrite makes a whole step of a failback cost the least share, so that the next shard hardly waits. Its own shard
// rests anyway, for two round trips.
const handoversInAWrite = 16

// Forwarded implements admission.Writer.
func (c *candidate) Forwarded() bool { return c.job.source == remoteRegion }
