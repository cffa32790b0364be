package router

import (
	"cmp"
	"time"

	"tidewell.dev/homeport/internal/core/mirror"
	"tidewell.dev/homeport/internal/core/replica"
	"tidewell.dev/homeport/internal/core/router/routerpb"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// hopPatience is how long one node is given before a request that is safe to repeat goes to another.
	hopPatience = 700 * time.Millisecond
	readWait    = 2 * time.Second
	orderWait   = 15 * time.Second
	digestWait  = 10 * time.Minute
)

// source is where a job came from.
type source int

const (
	client source = iota
	nearNode
	farRegion
)

// job is a question on its way to the group that serves it.
type job struct {
	*routerpb.Question // nil once answered
	source             source
	began, deadline    machine.Instant
	reply              func(*routerpb.Answer)

	// farEpoch is the tenant's epoch in the region that forwarded the write.
	farEpoch uint64
	hops     int
	// confirmed is the index that a quorum read for another node found applied.
	confirmed uint64
	// fallback is the answer if time runs out.
	fallback *pb.Response
	// out says that an attempt that may take effect is under way, and uncertain that an earlier one
	// ended without saying whether it did.
	out, uncertain bool
}

func (j *job) changes() bool {
	return j.GetMove() != nil || j.GetRequest().Writes() || j.Group == uint32(replica.DirectoryGroup)
}

// repeatable reports whether a second attempt is harmless if the first took effect.
func (j *job) repeatable() bool {
	if commit := j.GetRequest().GetCommit(); commit != nil {
		return commit.IdempotencyKey != ""
	}
	return j.Group != uint32(replica.DirectoryGroup)
}

// tokenWait returns how long a read waits for an entry that has not arrived.
func tokenWait(request *pb.Request) time.Duration {
	ms := cmp.Or(request.GetGet().GetWaitMs(), request.GetList().GetWaitMs(), request.GetGetTenant().GetWaitMs(), request.GetReadLog().GetWaitMs())
	if ms == 0 && request.Token() != "" {
		return limits.DefaultTokenWait
	}
	return min(time.Duration(ms)*time.Millisecond, limits.LongestWait)
}

func (j *job) patience() time.Duration {
	switch request := j.GetRequest(); {
	case request == nil || j.Group == uint32(replica.DirectoryGroup):
		return orderWait
	case request.GetDigest() != nil:
		return digestWait
	case request.Writes():
		return limits.WriteWait
	default:
		return max(readWait, tokenWait(request)+hopPatience)
	}
}

func (r *Router) askShard(id uint32, request *pb.Request, reply func(*pb.Response)) {
	if int(id) >= len(r.shards) {
		reply(pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no shard %d; this cluster has %d", id, len(r.shards)).Response())
		return
	}
	r.askGroup(id, "", request, reply)
}

func (r *Router) askGroup(group uint32, actor string, request *pb.Request, reply func(*pb.Response)) {
	j := &job{
		Question: &routerpb.Question{Actor: actor, Group: group, Body: &routerpb.Question_Request{Request: request}},
		reply:    func(a *routerpb.Answer) { reply(a.Response) },
	}
	r.start(j, j.patience())
}

func (r *Router) serveNear(_ machine.Sender, q *routerpb.Question, answer func(*routerpb.Answer)) {
	switch {
	case q.GetSurvey().GetRegion():
		r.surveyFor(answer)
	case q.GetSurvey() != nil:
		answer(r.report())
	case q.GetVouchDisks() != nil:
		if r.refuseIfLate(q, answer) {
			return
		}
		r.m.Log().Warn("an operator vouched for this region's disks", "actor", q.Actor)
		r.host.VouchDisks()
		r.Mirror.VouchDisks()
		answer(&routerpb.Answer{})
	case q.Body != nil && (int(q.Group) < len(r.shards) || q.Group == uint32(replica.DirectoryGroup)):
		if j := (&job{Question: q, source: nearNode, reply: answer}); !j.changes() {
			r.start(j, patienceOf(q))
		} else if !r.refuseIfLate(q, answer) {
			r.start(j, machine.Instant(q.Expiry).Sub(r.m.Now()))
		}
	}
}

func (r *Router) serveFar(w mirror.FarWrite, answer func(*pb.Response)) {
	tenant, ok := tenantOf(w.Request)
	if !ok || w.Request.GetCommit() == nil && w.Request.GetCreateTenant() == nil && w.Request.GetResolve() == nil {
		answer(pb.Errorf(pb.Code_CODE_INVALID, "only a tenant's writes cross the link").Response())
		return
	}
	r.start(&job{
		Question: &routerpb.Question{Actor: w.Actor, Group: r.shardOf(tenant), Body: &routerpb.Question_Request{Request: w.Request}},
		source:   farRegion, farEpoch: w.Epoch,
		reply: func(a *routerpb.Answer) {
			if a.Declined {
				a.Response = nil
			}
			answer(a.Response)
		},
	}, w.Deadline.Sub(r.m.Now()))
}

func (r *Router) start(j *job, patience time.Duration) {
	j.began = r.m.Now()
	j.deadline = j.began.Add(patience)
	r.advance(j)
	if j.Question != nil {
		r.deadlines.At(j.deadline, func() { r.expire(j) })
	}
}

// advance takes a job's next step.
func (r *Router) advance(j *job) {
	switch {
	case j.Question == nil:
	case j.hops > 0 && r.m.Now() >= j.deadline:
		r.expire(j)
	case j.Group == uint32(replica.DirectoryGroup):
		r.order(j)
	case j.changes():
		r.write(j)
	default:
		r.read(j)
	}
}

func (r *Router) expire(j *job) {
	switch {
	case j.Question == nil:
	case j.out:
		r.refuse(j, pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "no answer came in time; retry, a write with the same idempotency key"))
	case j.fallback != nil:
		r.respond(j, j.fallback)
	default:
		r.refuse(j, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no node that serves this answered in time; try again"))
	}
}

func (r *Router) refuse(j *job, e *pb.Error) { r.respond(j, e.Response()) }
func (r *Router) respond(j *job, response *pb.Response) {
	r.finish(j, &routerpb.Answer{Response: response})
}

// decline gives a job back to the node that sent it.
func (r *Router) decline(j *job, why *pb.Response) {
	r.finish(j, &routerpb.Answer{Response: why, Declined: !j.uncertain})
}

func (r *Router) finish(j *job, a *routerpb.Answer) {
	if j.Question == nil {
		return
	}
	if e := a.Response.GetError(); e != nil && j.uncertain {
		e.OutcomeUnknown = true
	}
	if !j.changes() && j.source == client {
		a.Response.Unconfirmed = a.Response.Unconfirmed || r.unconfirmed()
	}
	if j.changes() && j.source == nearNode {
		r.clocked(a)
	}
	a.Floor = j.confirmed
	reply := j.reply
	j.Question, j.reply, j.fallback = nil, nil, nil // its timer keeps the job for a while
	reply(a)
}

// pass hands a job that this node cannot serve to one that may: the leader if this node knows it,
// and otherwise each of the group's copies in turn.
func (r *Router) pass(j *job, local *shard.Shard, why *pb.Response) {
	if j.source != client {
		r.decline(j, why)
		return
	}
	if j.fallback == nil {
		j.fallback = why
	}
	to, ok := r.nextHop(j, local)
	if j.hops++; !ok {
		r.pause(j)
		return
	}
	now, passed := r.m.Now(), func(a *routerpb.Answer) { r.passed(j, to, a) }
	deadline := j.hopDeadline(now)
	if j.out = j.changes(); j.out {
		r.askInTime(to, j.Question, deadline, passed)
	} else {
		j.PatienceMs = uint32(deadline.Sub(now).Milliseconds())
		r.line.Ask(to, j.Question, deadline, passed)
	}
}

// hopDeadline returns when to give up on one node, leaving time to try another if that is safe.
func (j *job) hopDeadline(now machine.Instant) machine.Instant {
	switch request := j.GetRequest(); {
	case request == nil || request.GetDigest() != nil || !j.repeatable():
		return j.deadline
	case request.Writes():
		return min(j.deadline, now.Add(limits.FarWriteWait+hopPatience/4))
	default:
		return min(j.deadline, max(now, j.began.Add(tokenWait(request))).Add(hopPatience))
	}
}

func (r *Router) passed(j *job, to machine.Peer, a *routerpb.Answer) {
	if j.Question == nil {
		return
	}
	if a.GetResponse() == nil && !a.GetDeclined() && j.GetMove() == nil {
		a = nil // an answer that says nothing is as good as none
	}
	if a.GetFloor() != 0 && !j.changes() {
		r.floors[j.Group] = a.Floor // even a lower one: a group that forms anew counts from the start
	}
	j.uncertain = j.uncertain || j.out && a == nil
	switch j.out = false; {
	case a == nil && !j.repeatable():
		r.giveUp(j)
	case a == nil:
		r.advance(j)
	case a.Declined:
		j.fallback = a.Response
		r.declined(j, to)
	default:
		r.finish(j, a)
	}
}

// declined finds a job another node. A copy here says who leads now, or will be the first to hear.
func (r *Router) declined(j *job, by machine.Peer) {
	if j.Group == uint32(replica.DirectoryGroup) || !j.changes() || r.shards[j.Group].Load() == nil {
		r.deadlines.At(r.m.Now().Add(retryPause*time.Duration(min(j.hops-1, 5))), func() { r.advance(j) })
	} else if leader, known := r.Directory.Resolve(r.leaders[j.Group]); known && leader != by {
		r.advance(j)
	} else {
		r.pause(j)
	}
}

func (r *Router) nextHop(j *job, local *shard.Shard) (machine.Peer, bool) {
	if j.Group == uint32(replica.DirectoryGroup) {
		return r.Directory.Leader()
	}
	if local != nil && local.Status().Leader != "" && (j.changes() || j.hops == 0) {
		return r.Directory.Resolve(local.Status().Leader)
	}
	atlas := r.Directory.Near()
	if atlas == nil || local != nil && local.Status().Ready && j.changes() {
		return machine.Peer{}, false // an election is under way, and this node will hear of its end first
	}
	copies := atlas.Shards[j.Group]
	for i := range copies {
		if m := atlas.Members[copies[(j.hops+i)%len(copies)]]; !m.Down && m.Name != r.m.Self().Name {
			return m.Peer, true
		}
	}
	return machine.Peer{}, false
}
