package router

import (
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/reads"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// inquire finds out whether a read's token or mark is of an incarnation that is yet to arrive, or of
// one that old disks have forgotten. To a replica they look alike. Only the leader in the token's own
// region can tell: after a barrier it has all that its region has, and while the link flows, all
// that the other has of its log. It refuses the read if its write is lost, and otherwise calls notLost.
func (r *reader) inquire(j *job, s *shard.Shard, notLost func()) {
	request := j.GetRequest()
	origin, strange := s.StrangeToken(request)
	if !strange {
		notLost()
		return
	}
	probe := probeOf(request)
	heed := func(response *pb.Response) {
		if response.GetError().GetCode() == pb.Code_CODE_LOST {
			r.tellOfToken(j, response)
		} else {
			notLost()
		}
	}
	switch leader, known := r.directory.Resolve(s.Status().Leader); {
	case origin != r.region:
		r.remoteView.askAnyHolder(j.Actor, probe, heed)
	case s.Status().Leading:
		s.Barrier(func(err error) {
			switch _, strange := s.StrangeToken(request); {
			case err != nil || !strange || !r.hasWholeLog(s):
				notLost()
			case request.GetReadLog() != nil:
				r.jobs.refuse(j, reads.LostMark())
			default:
				r.refuseLost(j, s)
			}
		})
	case known && !j.Latest:
		q := &routerpb.Question{
			Actor: j.Actor, Group: j.Group, Latest: true, TimeoutMs: uint32(hopTimeout.Milliseconds()), Body: &routerpb.Question_Request{Request: probe},
		}
		r.peers.line.AskInTurn(leader, j.account, q, r.m.Now().Add(hopTimeout), func(a *routerpb.Answer) { heed(a.GetResponse()) })
	default:
		notLost()
	}
}

// inquireFirst holds back the empty page of a reader whose mark is strange, and reports whether it did. A read with a token is refused
// when its wait is over, but an empty page says that all is well. So the page waits for the inquiry, however short the reader's own wait.
func (r *reader) inquireFirst(j *job, s *shard.Shard, response *pb.Response) bool {
	if response.GetReadLog() == nil || j.inquired {
		return false
	}
	if _, j.inquired = s.StrangeToken(j.GetRequest()); !j.inquired {
		return false
	}
	j.fallback = response
	r.inquire(j, s, func() { r.jobs.advance(j) })
	return true
}

// inquireKeyless answers, at the leader, a read whose token is of no key that the shard has. The
// token's own region has every key of its log, once the peer shard agrees with that log. A token that
// fits none was lost with the disks that held its key, or is forged and named no write to begin with.
func (r *reader) inquireKeyless(j *job, s *shard.Shard, notYet *pb.Response) {
	switch origin, strange := s.StrangeToken(j.GetRequest()); {
	case origin != r.region && r.mirror.Lag(s.ID) > tokenWait(j.GetRequest()) && r.remote.passRemote(j, notYet):
		// The key may be in the backlog, if the other region has restarted since this one last heard it.
	case origin != r.region:
		r.remoteView.askAnyHolder(j.Actor, probeOf(j.GetRequest()), func(response *pb.Response) {
			if response.GetError().GetCode() != pb.Code_CODE_LOST {
				response = notYet
			}
			r.tellOfToken(j, response)
		})
	case strange && r.hasWholeLog(s):
		r.refuseLost(j, s)
	default:
		r.jobs.respond(j, notYet)
	}
}

// hasWholeLog reports whether a leader may say that an entry which its log lacks is lost. To seem linked is not enough:
//
//  1. East's machines are cut off or frozen. East goes on elsewhere, and acknowledges a write.
//  2. The former machines get what West sent them before step 1, which agrees with their log.
//  3. They would tell a client to make that write again. But they have no lease.
func (r *reader) hasWholeLog(s *shard.Shard) bool { return r.mirror.Linked(s.ID) && r.fence.granted(s) }

// refuseLost answers a read whose token is lost. That takes a worker, since the answer says what the tenant is now.
func (r *reader) refuseLost(j *job, s *shard.Shard) {
	if j.answered() {
		return
	}
	request := j.GetRequest()
	var refusal *pb.Error
	r.reads.enqueue(reading{job: j, done: func() { r.tellOfToken(j, refusal.Response()) }, read: func() int {
		refusal = s.LostToken(request)
		return 0
	}})
}

// tellOfToken ends an inquiry. The token of a snapshot's later page is not its caller's, and may be of anybody's write.
func (r *reader) tellOfToken(j *job, response *pb.Response) {
	if response.GetError().GetCode() == pb.Code_CODE_LOST && j.GetRequest().Moment().Token != "" {
		response = reads.MomentGone().Response()
	}
	r.jobs.respond(j, response)
}

// probeOf returns a read that asks only what became of another read's token or mark.
func probeOf(request *pb.Request) *pb.Request {
	if q := request.GetReadLog(); q != nil {
		return &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: q.Origin, Shard: q.Shard, Mark: q.Mark, Limit: 1}}}
	}
	return &pb.Request{Scope: request.Scope, Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{
		Tenant: request.Tenant(), After: pb.NilIfEmpty(request.Token()),
	}}}
}
