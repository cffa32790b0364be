package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// fencePatience is how long a write waits for a lease or a link that may be a moment away.
	fencePatience = 500 * time.Millisecond
	// officePatience is how long it waits at a leader that is elected and has yet to commit its first entry.
	officePatience = 100 * time.Millisecond
	// A planned move pauses its tenants until the target has the shard's whole backlog.
	longestMoveBacklog = 10_000
)

// write takes a write or a move to the shard's leader, and there decides where it goes.
func (r *Router) write(j *job) {
	s := r.shards[j.Group].Load()
	if s != nil && !s.Status().Leading && s.Status().Leader == r.m.Self().Name && r.m.Now().Sub(j.began) < officePatience {
		r.later(j, errNotHere(j).GetError())
		return
	}
	if s == nil || !s.Status().Leading {
		r.pass(j, s, errNotHere(j))
		return
	}
	if e := shard.Unwritable(s.Account()); e != nil {
		r.hesitate(j, e, r.soonConfirmed(s))
		return
	}
	if j.GetMove() != nil {
		r.admitMove(j, s)
		return
	}
	request := j.GetRequest()
	if request.GetClearLosses() != nil {
		r.propose(j, s, func(shard.Result) {}) // each region may clear a loss, whoever owns the tenants
		return
	}
	tenant, _ := tenantOf(request)
	switch owner, epoch, cached := s.Owner(tenant); {
	case !cached:
		r.fetchTenant(j, s, tenant)
	case owner == r.region || epoch != 0 && request.GetCreateTenant() != nil:
		r.admit(j, s)
	case j.source != farRegion:
		r.forward(j, s, epoch, false)
	case j.farEpoch > epoch:
		// The move that makes this region the owner is on its way here.
		r.later(j, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the tenant is moving; try again"))
	default:
		r.decline(j, nil)
	}
}

// hesitate refuses a job, after waiting a little if there is hope.
func (r *Router) hesitate(j *job, why *pb.Error, hope bool) {
	if hope && r.m.Now().Sub(j.began) < fencePatience {
		r.later(j, why)
	} else {
		r.refuse(j, why)
	}
}

// forward sends a write to its owner, or answers here what can be answered without it. If looked is set, the
// write is known to repeat none that was applied here.
func (r *Router) forward(j *job, s *shard.Shard, epoch uint64, looked bool) {
	request, other := j.GetRequest(), r.region.Other()
	commit, linked := request.GetCommit(), r.Mirror.Linked(s.ID)
	stale := commit.GetEpoch() != 0 && commit.GetEpoch() < epoch
	switch {
	case (stale || !linked) && !looked && s.MayRemember(commit.GetTenant(), commit.GetIdempotencyKey()):
		r.lookForRepeat(j, s, epoch)
	case stale && commit.IdempotencyKey == "": // only the owner is sure to know a key
		r.refuse(j, shard.StaleEpoch(commit.Epoch, epoch, other))
	case j.hops > 0 && r.Mirror.Silence(s.ID, j.entered()) >= mirror.RetryWait || !linked && !r.Lease.Standing().LinkUp:
		r.refuse(j, r.errOwnerUnreachable(request))
	case !linked:
		r.later(j, r.errOwnerUnreachable(request))
	default:
		r.cross(j, s, epoch)
	}
}

// cross makes one attempt to send a write over the link.
func (r *Router) cross(j *job, s *shard.Shard, epoch uint64) {
	request := j.GetRequest()
	w := mirror.FarWrite{Request: request, Actor: j.Actor, Epoch: epoch, Began: j.entered(), Deadline: j.deadline, AnswerBy: j.deadline.Add(j.grace())}
	if extra := limits.TimeForSize(request.SizeVT()); extra > 0 {
		w.Deadline = w.Deadline.Add(extra - limits.FarWriteWait)
	}
	j.out = true
	r.Mirror.Forward(s.ID, w, func(o mirror.FarOutcome) {
		switch j.out = false; {
		case o.Response != nil:
			r.respond(j, o.Response)
		case o.Queued:
			j.queued = true
			r.later(j, pb.Errorf(pb.Code_CODE_OVERLOADED, "the link or the tenant's shard in %s has more writes than it can take; wait a second and send less", r.region.Other().Name()))
		default:
			r.later(j, r.errOwnerUnreachable(request))
		}
	})
}

// lookForRepeat has a worker look for a write's idempotency key. A repeat gets its first answer from this region's replica.
func (r *Router) lookForRepeat(j *job, s *shard.Shard, epoch uint64) {
	commit := j.GetRequest().GetCommit()
	r.lookUp(j, func() bool { return s.Remembers(commit.Tenant, commit.IdempotencyKey) }, func(repeat bool) {
		switch _, now, cached := s.Owner(commit.Tenant); {
		case !cached || now != epoch || !s.Status().Leading:
			r.advance(j)
		case repeat:
			r.admit(j, s)
		default:
			r.forward(j, s, epoch, true)
		}
	})
}

func (r *Router) errOwnerUnreachable(request *pb.Request) *pb.Error {
	here, there := r.region.Name(), r.region.Other().Name()
	if request.GetCreateTenant() != nil {
		return pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE, "only %s can tell whether this name is free, and it cannot be reached from %s; "+
			"try again once the link is up, or choose another name, or create the tenant in %[1]s with its home there and move it later", there, here)
	}
	return pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE, "%s owns the tenant and cannot be reached from %s; write there, or try again later", there, here)
}

// mayMove is to a move what mayPropose is to every proposal.
func (r *Router) mayMove(j *job, s *shard.Shard) bool {
	move, standing := j.GetMove(), r.Lease.Standing()
	report := r.Mirror.Report(s)
	switch {
	case move.To == r.region:
		return r.mayPropose(j, s)
	case standing.Deposed == move.To:
		r.refuse(j, pb.Errorf(pb.Code_CODE_CONFLICT, "%s was taken over and is not yet reinstated; wait until its status is serving", move.To.Name()))
	case !r.Mirror.Linked(s.ID):
		r.hesitate(j, pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE, "shard %d cannot reach %s; try again once the link is up", s.ID, move.To.Name()), standing.LinkUp)
	case report.BacklogEvents > longestMoveBacklog:
		r.refuse(j, pb.Errorf(pb.Code_CODE_CONFLICT, "%s is %d events behind on shard %d; wait until the backlog has drained", move.To.Name(), report.BacklogEvents, s.ID))
	case !r.Mirror.ProvedSince(s.ID, j.began):
		// The tenants are still written while the move waits here, so this adds nothing to their pause.
		r.later(j, pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE, "%s has not answered shard %d; try again once the link is up", move.To.Name(), s.ID))
	default:
		return r.mayPropose(j, s)
	}
	return false
}

// Move implements failover.Shards.
func (r *Router) Move(id uint32, order ownership.Order, done func(tenants uint64, err *pb.Error)) {
	move := &shardpb.Move{Order: order.ID, To: order.To, Tenants: order.Tenants, Failback: order.Failback, DryRun: order.DryRun}
	r.start(&job{
		Question: &routerpb.Question{Group: id, Body: &routerpb.Question_Move{Move: move}},
		reply:    func(a *routerpb.Answer) { done(a.Tenants, a.Response.GetError()) },
	}, limits.WriteWait)
}

// propose replicates the job as a command, and calls ended once that is applied or given up.
func (r *Router) propose(j *job, s *shard.Shard, ended func(shard.Result)) {
	j.out, j.lapses = true, r.Lease.Lapses()
	done := func(result shard.Result) {
		ended(result)
		r.applied(j, s, result)
	}
	if j.packed != nil {
		s.ProposeCommit(j.packed, done)
	} else {
		s.Propose(r.command(j), done)
	}
}

// command returns that of any job but a commit.
func (r *Router) command(j *job) *shardpb.Command {
	otherDeposed := r.Lease.Standing().Deposed == r.region.Other()
	switch body := j.GetRequest().GetBody().(type) {
	case *pb.Request_CreateTenant:
		create := &shardpb.Create{Tenant: body.CreateTenant.Tenant, Home: body.CreateTenant.Home, AfterEpoch: body.CreateTenant.AfterEpoch, OtherDeposed: otherDeposed}
		create.Actor, create.RoomBytes = j.Actor, uint64(r.HandoverBytes)
		return &shardpb.Command{Body: &shardpb.Command_Create{Create: create}}
	case *pb.Request_SetQuota:
		// A takeover must not undo a quota that was acknowledged. But a cut is when a runaway tenant fills the disks
		// soonest, so the change is then made all the same, and a takeover that undoes it says so in its report.
		// A shard that has just changed its leader is not linked either, and that is no cut.
		cut := !r.Mirror.Linked(j.Group) && !r.Lease.Standing().LinkUp
		change := &shardpb.SetQuota{Request: body.SetQuota, AwaitDelivery: !otherDeposed && !cut}
		return &shardpb.Command{Body: &shardpb.Command_SetQuota{SetQuota: change}}
	case *pb.Request_Resolve:
		return &shardpb.Command{Body: &shardpb.Command_Resolve{Resolve: &shardpb.Resolve{Request: body.Resolve, Actor: j.Actor}}}
	case *pb.Request_ClearLosses:
		return &shardpb.Command{Body: &shardpb.Command_ClearLosses{ClearLosses: &shardpb.ClearLosses{Ids: body.ClearLosses.GetIds(), Actor: j.Actor}}}
	default:
		return &shardpb.Command{Body: &shardpb.Command_Move{Move: j.GetMove()}}
	}
}

func (r *Router) applied(j *job, s *shard.Shard, result shard.Result) {
	if j.answered() {
		return
	}
	switch e := result.Response.GetError(); {
	case result.Elsewhere:
		j.out = false
		r.advance(j)
	case result.Term == 0 && (!e.OutcomeUnknown || j.repeatable() && j.source == client):
		// It was not applied here, or not yet: the shard has another leader.
		j.out, j.uncertain = false, j.uncertain || e.OutcomeUnknown
		r.later(j, e)
	case result.Offset != 0 && (j.GetRequest().GetCommit() == nil || j.GetRequest().GetCommit().Both):
		by := r.m.Now().Add(limits.WriteWait + limits.TimeForSize(j.GetRequest().SizeVT()))
		r.Mirror.AwaitDelivery(s.ID, result.Term, result.Offset, by, func(delivered bool) {
			if delivered {
				r.acknowledge(j, result)
			} else {
				r.refuse(j, pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "it is saved in %s, but %s has not confirmed it; repeat it, with the same idempotency key",
					r.region.Name(), r.region.Other().Name()))
			}
		})
	default:
		r.acknowledge(j, result)
	}
}
