package router

import (
	"fmt"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// leaderWait is how long an order waits for the directory to have a leader.
const leaderWait = 4 * time.Second

// versionWait is how long the order to finish an upgrade waits for the nodes that hold it up. A node is ready a moment
// before both regions have heard what it runs.
const versionWait = 2 * time.Second

// orderRunner has an operator's orders carried out at the directory's leader.
type orderRunner struct {
	m         machine.Machine
	region    pb.Region
	orders    Orders
	directory *directory.Service

	jobs  *dispatcher
	relay *relay
}

// order takes an operator's request to the directory's leader.
func (o *orderRunner) order(j *job) {
	if late := o.m.Now().Sub(j.began) > leaderWait; late || !o.directory.Status().Leading {
		why := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the directory of %s has no leader just now; try again, and see `homeport status`", o.region.Name())
		switch {
		case !late:
			o.relay.pass(j, nil, why.Response())
		case j.GetRequest().GetInit() != nil:
			o.jobs.refuse(j, pb.Errorf(pb.Code_CODE_UNAVAILABLE,
				"%s has no directory; start all its founders, and try again", o.region.Name()))
		case j.GetRequest().GetVouch() != nil:
			o.jobs.refuse(j, o.errCannotRecord())
		default:
			o.jobs.refuse(j, why)
		}
		return
	}
	if o.jobs.leavesToNextLeader(j) {
		if j.source == client {
			o.jobs.later(j, o.errChangingLeader())
		} else { // The node that passed it on would take the change of leader for this one's death.
			o.jobs.decline(j, o.errChangingLeader().Response())
		}
		return
	}
	// A leader that has been replaced does not know it, and an answer that commits nothing would come from its old state.
	o.directory.Barrier(func(err error) {
		switch {
		case j.answered():
		case err != nil, o.m.Now().Sub(j.began) > leaderWait, j.changesCredentials() && o.directory.TakingOffice():
			o.jobs.later(j, o.errChangingLeader())
		default:
			o.carryOut(j)
		}
	})
}

func (o *orderRunner) carryOut(j *job) {
	j.out = true
	request, reply := j.GetRequest(), func(response *pb.Response) { o.jobs.respond(j, response) }
	if request.Traits().Has(pb.ToDriver) {
		o.orders.Do(j.Actor, request, reply)
		return
	}
	switch request.GetBody().(type) {
	case *pb.Request_ClearLosses:
		ids := request.GetClearLosses().GetIds()
		o.directory.AuditAndAnswer(j.Actor, "clear_losses", fmt.Sprintf("%d possible losses: %s", len(ids), strings.Join(ids, " ")), reply)
	case *pb.Request_DeletionStep:
		o.directory.AuditAndAnswer(j.Actor, "delete_stranded", describeErased(request.GetDeletionStep()), reply)
	case *pb.Request_SetQuota:
		o.directory.AuditAndAnswer(j.Actor, "set_quota", describeQuota(request.GetSetQuota()), reply)
	case *pb.Request_Vouch:
		if what := request.GetVouch().For; what == "disks" || what == "damage" || what == "fork" {
			o.directory.AuditAndAnswer(j.Actor, "vouch", "for the "+what+" of "+o.region.Name(), reply)
		} else {
			o.orders.Do(j.Actor, request, reply)
		}
	case *pb.Request_FinishUpgrade:
		o.directory.Do(j.Actor, request, func(response *pb.Response) {
			if e := response.GetError(); e.GetCode() == pb.Code_CODE_CONFLICT && o.m.Now().Sub(j.began) < versionWait {
				j.out = false
				o.jobs.later(j, e)
			} else {
				reply(response)
			}
		})
	default:
		o.directory.Do(j.Actor, request, reply)
	}
}

func (o *orderRunner) errChangingLeader() *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the directory of %s is changing its leader; try again", o.region.Name())
}

// errCannotRecord tells an operator who is on the last resort what comes before it.
func (o *orderRunner) errCannotRecord() *pb.Error {
	return pb.Errorf(pb.Code_CODE_CONFLICT, "the directory of %s has no leader to record your word. Start its missing nodes, on empty disks if need be, "+
		"or, if most of them are up, vouch for their disks; then vouch for the region", o.region.Name())
}

func describeQuota(q *pb.SetQuotaRequest) string {
	if q == nil || q.MaxBytes == nil {
		return q.GetTenant() + " has no quota of its own"
	}
	return fmt.Sprintf("%s may hold %d bytes", q.Tenant, *q.MaxBytes)
}

func describeErased(step *pb.DeletionStep) string {
	return fmt.Sprintf("%d stranded writes went with the deleted tenant %s", step.GetStrandedWrites(), step.GetTenant())
}
