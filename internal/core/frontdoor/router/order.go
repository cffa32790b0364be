package router

import (
	"fmt"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// leaderWait is how long an order waits for the directory to have a leader.
const leaderWait = 4 * time.Second

// order takes an operator's request to the directory's leader.
func (r *Router) order(j *job) {
	if late := r.m.Now().Sub(j.began) > leaderWait; late || !r.Directory.Status().Leading {
		why := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the directory of %s has no leader just now; try again, and see `homeport status`", r.region.Name())
		switch {
		case !late:
			r.pass(j, nil, why.Response())
		case j.GetRequest().GetVouch() != nil:
			r.refuse(j, r.errCannotRecord())
		default:
			r.refuse(j, why)
		}
		return
	}
	j.out = true
	request, reply := j.GetRequest(), func(response *pb.Response) { r.respond(j, response) }
	switch request.GetBody().(type) {
	case *pb.Request_Move, *pb.Request_Failover, *pb.Request_Failback, *pb.Request_GetOperation, *pb.Request_ListOperations:
		r.orders.Do(j.Actor, request, reply)
	case *pb.Request_ClearLosses:
		ids := request.GetClearLosses().GetIds()
		r.Directory.Audit(j.Actor, "clear_losses", fmt.Sprintf("%d possible losses: %s", len(ids), strings.Join(ids, " ")))
		reply(done())
	case *pb.Request_SetQuota:
		r.Directory.Audit(j.Actor, "set_quota", describeQuota(request.GetSetQuota()))
		reply(done())
	case *pb.Request_Vouch:
		if request.GetVouch().For == "disks" {
			r.Directory.Audit(j.Actor, "vouch", "for the disks of "+r.region.Name())
			reply(done())
		} else {
			r.orders.Do(j.Actor, request, reply)
		}
	default:
		r.Directory.Do(j.Actor, request, reply)
	}
}

// watchDirectoryLeader returns done, wrapped so that it is called with no answer as soon as the directory has
// another leader. An operator's dry run would otherwise wait for all of orderWait at a node that had stalled.
func (r *Router) watchDirectoryLeader(asked machine.Peer, done func(*routerpb.Answer)) func(*routerpb.Answer) {
	ended := false
	end := func(a *routerpb.Answer) {
		if !ended {
			ended = true
			done(a)
		}
	}
	var check func()
	check = func() {
		if leader, known := r.Directory.Leader(); known && leader != asked {
			end(nil)
		} else if !ended {
			r.deadlines.At(r.m.Now().Add(quietAfter), check)
		}
	}
	r.deadlines.At(r.m.Now().Add(quietAfter), check)
	return end
}

// errCannotRecord tells an operator who is on the last resort what comes before it.
func (r *Router) errCannotRecord() *pb.Error {
	return pb.Errorf(pb.Code_CODE_CONFLICT, "the directory of %s has no leader to record your word. Start its missing nodes, on empty disks if need be, "+
		"or, if most of them are up, vouch for their disks; then vouch for the region", r.region.Name())
}

func done() *pb.Response { return &pb.Response{Body: &pb.Response_Done{Done: &pb.Done{}}} }

// setQuota goes to the tenant's owner as a write does. This region's directory then records it in the audit trail.
func (r *Router) setQuota(actor string, request *pb.Request, reply func(*pb.Response)) {
	r.askGroup(r.shardOf(request.Tenant()), actor, request, func(response *pb.Response) {
		if e := response.GetError(); e != nil && !e.OutcomeUnknown {
			reply(response)
			return
		}
		response = response.CloneVT() // The original lasts only until this function returns.
		r.askGroup(directoryGroup, actor, request, func(*pb.Response) { reply(response) })
	})
}

func describeQuota(q *pb.SetQuotaRequest) string {
	if q == nil || q.MaxBytes == nil {
		return q.GetTenant() + " has no quota of its own"
	}
	return fmt.Sprintf("%s may hold %d bytes", q.Tenant, *q.MaxBytes)
}

// vouchDisks tells every node, since the directory may be among the groups that wait. It is recorded
// once the directory can record again, and in each node's log regardless.
func (r *Router) vouchDisks(actor string, request *pb.Request, reply func(*pb.Response)) {
	r.askAll(&routerpb.Question{Actor: actor, Body: &routerpb.Question_VouchDisks{VouchDisks: &routerpb.VouchDisks{}}}, true, func([]*routerpb.Answer) {
		r.askGroup(directoryGroup, actor, request, func(*pb.Response) { reply(done()) })
	})
}

func (r *Router) hearVouch(q *routerpb.Question, answer func(*routerpb.Answer)) {
	if r.refuseIfLate(q, answer) {
		return
	}
	r.m.Log().Warn("an operator vouched for this region's disks", "actor", q.Actor)
	r.host.VouchDisks()
	r.Mirror.VouchDisks()
	answer(&routerpb.Answer{})
}
