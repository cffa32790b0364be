package router

import (
	"cmp"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/mirror"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// fenceTimeout is how long a write waits for a lease or a link that may be a moment away.
	fenceTimeout = 500 * time.Millisecond
	// officeTimeout is how long it waits at a leader that is elected and has yet to commit its first entry.
	officeTimeout = 100 * time.Millisecond
	// A planned move pauses its tenants until the target has the shard's whole backlog.
	longestMoveBacklog = 10_000
)

// writer takes a write or a move through its shard's leader: it forwards it to the tenant's owner, or else admits,
// proposes and acknowledges it.
type writer struct {
	m             machine.Machine
	region        pb.Region
	admission     *admission.Control
	lease         lease.Holder
	mirror        *mirror.Mirror
	usage         *quota.Usage
	handoverBytes int

	local *localReplicas
	fence *fence
	reads *readQueue
	jobs  *dispatcher
	relay *relay

	nextDelete machine.Instant // on a full disk (fulldisk.go)
	resolving  resolving
}

// write takes a write or a move to the shard's leader, and there decides where it goes.
func (w *writer) write(j *job) {
	s := w.local.shards[j.Group].Load()
	if s != nil && !s.Status().Leading && s.Status().Leader == w.m.Self().Name && w.m.Now().Sub(j.began) < officeTimeout {
		w.jobs.later(j, errNotHere(j).GetError())
		return
	}
	if s == nil || !s.Status().Leading {
		w.relay.pass(j, s, errNotHere(j))
		return
	}
	if j.GetDelivery() != nil {
		w.confirmDelivery(j, s)
		return
	}
	if w.jobs.leavesToNextLeader(j) || j.needsSteadyLead() && w.mirror.PeerIsStopping(s.ID) {
		w.jobs.later(j, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the shard's leader is about to stop; try again"))
		return
	}
	if e := apply.Unwritable(s.ShardState()); e != nil {
		w.hesitate(j, e, w.fence.soonConfirmed(s))
		return
	}
	if j.GetMove() != nil {
		w.admitMove(j, s)
		return
	}
	request := j.GetRequest()
	if request.GetClearLosses() != nil || request.GetDeletionStep() != nil {
		w.propose(j, s, func(shard.Result) {}) // each region may clear a loss or condemn a tenant, whoever the owner is
		return
	}
	tenant, _ := tenantOf(request)
	switch owner, epoch, cached := s.Owner(tenant); {
	case !cached:
		w.jobs.fetchTenant(j, s, tenant)
	case (owner == w.region || tenant == "") && j.screening == nil && s.NeedsScreening(request):
		w.screen(j, s)
	case request.GetReplayStep() != nil && (owner == w.region || tenant == ""):
		w.admitReplayStep(j, s)
	case owner == w.region && request.GetCommit() != nil:
		w.admitCommit(j, s, tenant)
	case owner == w.region:
		w.admit(j, s)
	case j.source != remoteRegion:
		w.forward(j, s, epoch, false)
	case j.remoteEpoch > epoch:
		// The move that makes this region the owner is on its way here.
		w.jobs.later(j, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the tenant is moving; try again"))
	default:
		w.jobs.decline(j, nil)
	}
}

// hesitate refuses a job, after waiting a little if there is hope.
func (w *writer) hesitate(j *job, why *pb.Error, hope bool) {
	if hope && w.m.Now().Sub(j.began) < fenceTimeout {
		w.jobs.later(j, why)
	} else {
		w.jobs.refuse(j, why)
	}
}

// forward sends a write to its owner, or answers here what can be answered without it. If looked is set, the
// write is known to repeat none that was applied here.
func (w *writer) forward(j *job, s *shard.Shard, epoch uint64, looked bool) {
	request, other := j.GetRequest(), w.region.Other()
	commit, linked := request.GetCommit(), w.mirror.Linked(s.ID)
	tenant, _ := tenantOf(request)
	foreign, unsure := s.OutOfScope(request.GetScope(), tenant)
	stale := commit.GetEpoch() != 0 && commit.GetEpoch() < epoch && !unsure // The owner judges the token first.
	switch {
	case foreign != nil:
		w.jobs.refuse(j, foreign)
	case (stale || !linked) && !looked && s.MayRemember(commit.GetTenant(), commit.GetIdempotencyKey()):
		w.lookForRepeat(j, s, epoch)
	case stale && commit.GetIdempotencyKey() == "": // only the owner is sure to know a key
		w.jobs.refuse(j, apply.StaleEpoch(commit.Epoch, epoch, other))
	case j.hops > 0 && w.mirror.Silence(s.ID, j.entered()) >= limits.RemoteRetryWait || !linked && !w.lease.Standing().LinkUp:
		w.jobs.refuse(j, w.errOwnerUnreachable(request))
	case !linked:
		w.jobs.later(j, w.errOwnerUnreachable(request))
	default:
		w.cross(j, s, epoch)
	}
}

// cross makes one attempt to send a write over the link.
func (w *writer) cross(j *job, s *shard.Shard, epoch uint64) {
	request := j.GetRequest()
	write := mirror.RemoteWrite{Request: request, Actor: j.Actor, Epoch: epoch, Began: j.entered(), Deadline: j.deadline, AnswerBy: j.deadline.Add(j.grace())}
	if extra := limits.TimeForSize(j.size); extra > 0 {
		write.Deadline = j.untilExpiry(write.Deadline.Add(extra - limits.RemoteWriteWait))
	}
	j.out = true
	w.jobs.enter(j, stageCrossing)
	w.mirror.Forward(s.ID, write, func(o mirror.RemoteOutcome) {
		switch j.out = false; {
		case request.GetCreateTenant() != nil && (o.Response.GetCreateTenant() != nil || o.Response.GetError().GetCode() == pb.Code_CODE_CONFLICT):
			j.out = true
			w.awaitTenant(j, s, request.Tenant(), o.Response.CloneVT())
		case o.Response.GetResolved() != nil && o.Response.GetResolved().IsCreation() && !request.GetResolve().Discard:
			j.out = true
			w.awaitTenant(j, s, o.Response.GetResolved().Tenant, o.Response.CloneVT())
		case o.Response != nil:
			w.jobs.respond(j, o.Response)
		case o.Queued:
			why := pb.Errorf(pb.Code_CODE_OVERLOADED, "the link or the tenant's shard in %s has more writes than it can take; wait a second and send less", w.region.Other().Name())
			if j.queued = true; j.isLargeWrite() {
				j.fallback, j.hops = why.Response(), j.hops+1
				w.jobs.advanceAfter(j, resendPause)
			} else {
				w.jobs.later(j, why)
			}
		default:
			w.jobs.later(j, w.errOwnerUnreachable(request))
		}
	})
}

// awaitTenant holds back the other region's word that a tenant exists, until this region has it too. The creation crosses in the
// log, which is slower than the answer, and the caller's next read here would be told for good that there is no such tenant.
func (w *writer) awaitTenant(j *job, s *shard.Shard, tenant string, response *pb.Response) {
	if j.answered() {
		return
	}
	again := func() { w.m.After(retryPause, func() { w.awaitTenant(j, s, tenant, response) }) }
	switch _, epoch, cached := s.Owner(tenant); {
	case epoch != 0:
		w.jobs.respond(j, response)
	case w.mirror.Silence(s.ID, j.entered()) >= limits.RemoteRetryWait:
		w.jobs.refuse(j, pb.Unknownf(pb.Code_CODE_OWNER_UNREACHABLE, "%s has the tenant, but fell silent before it had sent it here; repeat the request",
			w.region.Other().Name()))
	case !cached:
		w.reads.lookUp(j, func() bool { return s.FetchTenant(tenant) }, func(bool) { again() })
	default:
		again()
	}
}

// lookForRepeat has a worker look for a write's idempotency key. A repeat gets its first answer from this region's replica.
func (w *writer) lookForRepeat(j *job, s *shard.Shard, epoch uint64) {
	commit := j.GetRequest().GetCommit()
	w.reads.lookUp(j, func() bool { return s.Remembers(commit.Tenant, commit.GetIdempotencyKey()) }, func(repeat bool) {
		switch _, now, cached := s.Owner(commit.Tenant); {
		case !cached || now != epoch || !s.Status().Leading:
			w.jobs.advance(j)
		case repeat:
			w.admit(j, s)
		default:
			w.forward(j, s, epoch, true)
		}
	})
}

func (w *writer) errOwnerUnreachable(request *pb.Request) *pb.Error {
	here, there := w.region.Name(), w.region.Other().Name()
	if request.GetCreateTenant() != nil {
		return pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE,
			"the creation must reach %s, which cannot be reached from %s; try again once the link is up", there, here)
	}
	return pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE, "%s owns the tenant and cannot be reached from %s; write there, or try again later", there, here)
}

// mayMove is to a move what mayPropose is to every proposal.
func (w *writer) mayMove(j *job, s *shard.Shard) bool {
	move, standing := j.GetMove(), w.lease.Standing()
	report := w.mirror.Report(s)
	switch {
	case move.To == w.region || s.MovesNothing(move):
		return w.mayPropose(j, s)
	case standing.Deposed == move.To:
		w.jobs.refuse(j, pb.Errorf(pb.Code_CODE_CONFLICT, "%s was taken over and is not yet reinstated; wait until its status is serving", move.To.Name()))
	case !w.mirror.Linked(s.ID):
		w.hesitate(j, pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE, "shard %d cannot reach %s; try again once the link is up", s.ID, move.To.Name()), standing.LinkUp)
	case report.BacklogEvents > longestMoveBacklog:
		w.jobs.refuse(j, pb.Errorf(pb.Code_CODE_CONFLICT, "%s is %d events behind on shard %d; wait until the backlog has drained", move.To.Name(), report.BacklogEvents, s.ID))
	case !w.mirror.ProvedSince(s.ID, j.began):
		// The tenants are still written while the move waits here, so this adds nothing to their pause.
		w.jobs.later(j, pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE, "%s has not answered shard %d; try again once the link is up", move.To.Name(), s.ID))
	case w.mayBeArriving(j, s, report):
		w.jobs.later(j, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "shard %d is behind %s, which may be handing these tenants over; try again", s.ID, move.To.Name()))
	default:
		return w.mayPropose(j, s)
	}
	return false
}

// mayBeArriving reports whether a tenant that seems to be at a move's target already may have been given up there before the
// order came. The move would then be done at once, and the tenant would arrive here afterwards. It must follow a round trip.
func (w *writer) mayBeArriving(j *job, s *shard.Shard, report *pb.ShardStatus) bool {
	applied := s.ShardState().Inbox.End
	j.inboxAwaited = cmp.Or(j.inboxAwaited, applied+report.MissingEvents)
	return applied < j.inboxAwaited && slices.ContainsFunc(j.GetMove().Tenants, func(tenant string) bool {
		owner, _, cached := s.Owner(tenant)
		return !cached || owner != w.region
	})
}

// propose replicates the job as a command, and calls ended once that is applied or given up.
func (w *writer) propose(j *job, s *shard.Shard, ended func(shard.Result)) {
	w.jobs.enter(j, stageCommit)
	j.out, j.lapses, j.forgottenTerm = true, w.lease.Lapses(), s.ShardState().ForgottenTerm
	done := func(result shard.Result) {
		ended(result)
		w.applied(j, s, result)
	}
	screening := j.screening
	j.screening = nil // Another attempt is screened afresh.
	switch {
	case j.compressed != nil:
		j.compressed.Scope = j.GetRequest().GetScope()
		j.compressed.By = j.Actor
		j.compressed.Withheld = j.withheld
		s.ProposeCommit(j.compressed, done)
	case screening != nil:
		s.ProposeScreened(w.command(j, s), *screening, done)
	default:
		s.Propose(w.command(j, s), done)
	}
}

// command returns that of any job but a commit.
func (w *writer) command(j *job, s *shard.Shard) *shardpb.Command {
	otherDeposed := w.lease.Standing().Deposed == w.region.Other()
	switch body := j.GetRequest().GetBody().(type) {
	case *pb.Request_CreateTenant:
		create := &shardpb.Create{Tenant: body.CreateTenant.Tenant, Home: body.CreateTenant.Home, AfterEpoch: body.CreateTenant.AfterEpoch, OtherDeposed: otherDeposed, AboveStranded: true, OnOneScale: true}
		create.Actor, create.RoomBytes, create.Creation = j.Actor, uint64(w.handoverBytes), shard.CreationOf(body.CreateTenant)
		create.UnlessDeleted = body.CreateTenant.UnlessDeleted
		create.UnlessRegionAway = body.CreateTenant.UnlessRegionAway
		command := &shardpb.Command{Body: &shardpb.Command_Create{Create: create}}
		return s.WithIndexes(command, j.GetRequest(), w.cannotBeSafe(s))
	case *pb.Request_SetQuota:
		change := &shardpb.SetQuota{Request: body.SetQuota, AwaitDelivery: !w.answersQuotaAtOnce(s)}
		return &shardpb.Command{Body: &shardpb.Command_SetQuota{SetQuota: change}}
	case *pb.Request_PutIndex, *pb.Request_DeleteIndex:
		return s.SetIndex(j.GetRequest(), w.cannotBeSafe(s))
	case *pb.Request_Resolve:
		// A region that took over without the discard would find the item open, and could replay it. Even a deposed one may yet take over.
		resolve := &shardpb.Resolve{Request: body.Resolve, Actor: j.Actor, AwaitDelivery: body.Resolve.Discard}
		return &shardpb.Command{Body: &shardpb.Command_Resolve{Resolve: resolve}, Scope: j.GetRequest().Scope}
	case *pb.Request_ReplayStep:
		return w.replayStep(j)
	case *pb.Request_DeletionStep:
		step := body.DeletionStep.CloneVT()
		step.LinkCut = w.knownCut(s.ID)
		return &shardpb.Command{Body: &shardpb.Command_Condemn{Condemn: step}}
	case *pb.Request_ClearLosses:
		return &shardpb.Command{Body: &shardpb.Command_ClearLosses{ClearLosses: &shardpb.ClearLosses{Ids: body.ClearLosses.GetIds(), Actor: j.Actor}}}
	default:
		j.GetMove().InboxKey = w.mirror.InboxKey(j.Group)
		return &shardpb.Command{Body: &shardpb.Command_Move{Move: j.GetMove()}}
	}
}

func (w *writer) applied(j *job, s *shard.Shard, result shard.Result) {
	if j.answered() {
		return
	}
	switch e := result.Response.GetError(); {
	case result.Elsewhere:
		j.out = false
		w.jobs.advance(j)
	case result.Term == 0 && (!e.OutcomeUnknown || j.repeatable() && j.source == client):
		// It was not applied here, or not yet: the shard has another leader.
		j.out, j.uncertain = false, j.uncertain || e.OutcomeUnknown
		w.jobs.later(j, e)
	case apply.MayAdviseForce(j.GetRequest().GetResolve(), e):
		w.explainRefusal(j, s, result)
	default:
		w.acknowledgeOnceDelivered(j, s, result)
	}
}
