package router

import (
	"fmt"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/mirror"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// This file has the ways in: from a client, from another node, and from the other region.

// Submit answers requests that are valid and authorized, each once and within its time limit. Reads
// that a local replica can serve are answered before it returns, and never touch the loop. Safe from
// any goroutine; reply must not block, and must clone a response that it keeps.
func (r *Router) Submit(actor string, requests []*pb.Request, reply func(*pb.Response)) {
	var reads, rest []*pb.Request
	for _, request := range requests {
		if request.ReadsRecords() {
			reads = append(reads, request)
		} else {
			rest = append(rest, request)
		}
	}
	r.Post(actor, rest, reply) // first, so that writes do not wait for the disk that reads may need
	var waiting []*pb.Request
	r.Read(reads, func(response *pb.Response) bool {
		request := reads[0]
		reads = reads[1:]
		if response == nil {
			waiting = append(waiting, request)
		} else {
			response.Id = request.Id
			reply(response)
		}
		return true
	})
	r.Post(actor, waiting, reply)
}

// Soon runs f on the loop, after what the loop is doing now. Safe from any goroutine.
func (r *Router) Soon(f func()) { r.m.Post(f) }

// keyedCreation gives a creation that has no idempotency key one that no other has. It is then the same creation
// wherever this node sends it, and never the retry of somebody else's.
func (r *Router) keyedCreation(request *pb.Request) *pb.Request {
	if request.GetCreateTenant().GetIdempotencyKey() == "" {
		request = request.CloneVT()
		r.creations++
		request.GetCreateTenant().IdempotencyKey = pb.NilIfEmpty(fmt.Sprintf("%x.%x", r.m.Self().BootID, r.creations))
	}
	return request
}

// Do answers one request.
func (r *Router) Do(actor string, request *pb.Request, reply func(*pb.Response)) {
	if request.Far {
		r.remoteView.askOtherRegion(actor, request, reply)
		return
	}
	switch body := request.Body.(type) {
	case *pb.Request_CreateTenant:
		r.jobs.askGroup(r.local.shardOf(request.Tenant()), actor, r.keyedCreation(request), r.thenDefineIndexes(actor, request, reply))
	case *pb.Request_SetQuota:
		r.status.SetQuota(actor, request, reply)
	case *pb.Request_DeletionQuery:
		r.status.DeletionProgress(actor, request, reply)
	case *pb.Request_PutCredential:
		r.status.PutCredential(actor, request, reply)
	case *pb.Request_ReadLog:
		r.jobs.askShard(actor, body.ReadLog.Shard, request, reply)
	case *pb.Request_Changes:
		r.feed.Changes(actor, request, reply)
	case *pb.Request_ShardChanges:
		r.feed.AskHere(actor, request, reply)
	case *pb.Request_Routes:
		reply(r.routes())
	case *pb.Request_Status:
		r.status.Status(body.Status, reply)
	case *pb.Request_ListTenants:
		r.status.ListTenants(actor, body.ListTenants, reply)
	case *pb.Request_ListStranded:
		r.status.ListStranded(actor, request, reply)
	case *pb.Request_SummarizeStranded:
		r.status.SummarizeStranded(actor, request, reply)
	case *pb.Request_ReplayStep:
		r.jobs.askShard(actor, body.ReplayStep.GetShard(), request, reply)
	case *pb.Request_ListTakeovers:
		r.status.ListTakeovers(actor, request, reply)
	case *pb.Request_ListLosses:
		r.status.ListLosses(actor, request, reply)
	case *pb.Request_ClearLosses:
		r.status.ClearLosses(actor, request, reply)
	case *pb.Request_Digest:
		r.status.Digest(actor, request, reply)
	case *pb.Request_Vouch:
		r.status.Vouch(actor, request, reply)
	default:
		r.route(actor, request, reply)
	}
}

// route sends a request that needs nothing of this node to the group that its traits name.
func (r *Router) route(actor string, request *pb.Request, reply func(*pb.Response)) {
	if !request.Traits().Has(pb.ToShard | pb.ToOwner) {
		r.jobs.askGroup(directoryGroup, actor, request, reply)
	} else if tenant, ok := tenantOf(request); ok {
		r.jobs.askGroup(r.local.shardOf(tenant), actor, request, reply)
	} else {
		reply(apply.NoSuchItem().Response())
	}
}

// serveNear answers another node of the region.
func (r *Router) serveNear(from machine.Sender, q *routerpb.Question, answer func(*routerpb.Answer)) {
	switch {
	case q.GetSurvey().GetRegion():
		r.status.SurveyFor(q.GetSurvey(), answer)
	case q.GetSurvey().GetOnlyRescuing():
		answer(r.status.ReportRescuing())
	case q.GetSurvey() != nil:
		r.status.Report(q.GetSurvey(), answer)
	case q.GetReplaced() != "":
		answer(&routerpb.Answer{Replaced: r.local.hasReplaced(q.Group, q.GetReplaced())})
	case q.GetDeletion() != nil:
		r.status.ReportDeletion(q.Group, q.GetDeletion(), answer)
	case q.GetHurry():
		r.host.Hurry()
		answer(&routerpb.Answer{})
	case q.GetWord() != nil:
		r.hearWord(q, answer)
	case q.Body != nil && (int(q.Group) < len(r.local.shards) || q.Group == directoryGroup):
		if j := (&job{Question: q, source: nearNode, expiry: machine.Instant(q.ClientExpiry), reply: answer}); !j.changes() {
			j.asker, j.report = asker{r.peers.line, from.Peer}, reporterFor(q, answer)
			r.jobs.start(j, timeoutOf(q))
		} else if !r.peers.refuseIfLate(q, answer) {
			r.jobs.start(j, machine.Instant(q.Expiry).Sub(r.m.Now()))
		}
	}
}

// serveRemote answers a write that the other region has forwarded.
func (r *Router) serveRemote(w mirror.RemoteWrite, answer func(mirror.RemoteOutcome)) {
	tenant, ok := tenantOf(w.Request)
	if !ok || !w.Request.Traits().Has(pb.ToOwner) {
		answer(mirror.RemoteOutcome{Response: pb.Errorf(pb.Code_CODE_INVALID, "only a tenant's writes cross the link").Response()})
		return
	}
	r.jobs.start(&job{
		Question: &routerpb.Question{Actor: w.Actor, Group: r.local.shardOf(tenant), Body: &routerpb.Question_Request{Request: w.Request}},
		source:   remoteRegion, remoteEpoch: w.Epoch,
		reply: func(a *routerpb.Answer) {
			if a.Declined {
				answer(mirror.RemoteOutcome{Queued: a.Response.GetError().GetCode() == pb.Code_CODE_OVERLOADED})
			} else {
				answer(mirror.RemoteOutcome{Response: a.Response})
			}
		},
	}, w.Deadline.Sub(r.m.Now()))
}

// serveRemoteRead answers a read that the other region has passed on.
func (r *Router) serveRemoteRead(from machine.Sender, q *routerpb.Question, answer func(*routerpb.Answer)) {
	if q.GetRequest().GetShardChanges() != nil {
		r.showRemoteBy(asker{r.remote.line, from.Peer}, q, answer)
		return
	}
	if request := q.GetRequest(); remoteWeight(request) == 0 || q.Group != r.local.shardOf(request.Tenant()) {
		answer(&routerpb.Answer{Declined: true})
		return
	}
	j := &job{Question: q, source: remoteRegion, asker: asker{r.remote.line, from.Peer}, reply: answer}
	j.report = reporterFor(q, answer)
	r.jobs.start(j, min(timeoutOf(q), remoteTimeout))
}

func (r *Router) showRemote(from machine.Sender, q *routerpb.Question, answer func(*routerpb.Answer)) {
	r.showRemoteBy(asker{r.remoteView.line, from.Peer}, q, answer)
}

func (r *Router) showRemoteBy(from asker, q *routerpb.Question, answer func(*routerpb.Answer)) {
	request := q.GetRequest()
	ofNodes := request.GetGetTenant() != nil || request.GetReadLog() != nil || request.GetDeletionQuery() != nil ||
		request.GetShardChanges().GetPlace() != nil
	if request == nil || !request.MayAskFar() && !ofNodes {
		answer(&routerpb.Answer{Response: pb.Errorf(pb.Code_CODE_INVALID, "that request does not cross the link").Response()})
		return
	}
	request.Far = false
	held := quota.Holding{Account: quota.AccountFor(q.Actor, request), Bytes: quota.Weight(request, request.SizeVT())}
	if !r.jobs.passedMemory.Reserve(held) {
		answer(&routerpb.Answer{Response: r.jobs.errNoMemory().Response()})
		return
	}
	now := r.m.Now()
	read := passedRead{from, held, now, now.Add(remoteViewWait), answer, reporterFor(q, answer)}
	do := func() {
		r.Do(q.Actor, request, func(response *pb.Response) {
			r.jobs.answerRead(read, &routerpb.Answer{Response: response})
		})
	}
	if r.jobs.stepQueue.enter() {
		do()
	} else {
		r.jobs.stepQueue.wait(held.Account, do)
	}
}
