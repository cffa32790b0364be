package bench

import (
	"context"
	"strings"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/bench/workload"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Part 0 judges the alarms in the statuses that it asks for. It is the one that knows when each fault is made.

// faultOf has what each event does to the cluster, as far as alarms go.
var faultOf = map[string]cause.Faults{
	workload.Cut:           cause.Cut,
	workload.IsolateRegion: cause.Cut,
	workload.KillRegion:    cause.RegionDown,
	workload.PauseRegion:   cause.RegionDown,
	workload.KillNode:      cause.NodeDown,
	workload.PauseNode:     cause.NodeDown,
	workload.WipeNode:      cause.NodeDown | cause.LostDisk,
}

// expectAlarms takes in the alarms that the cluster has before the run, and the faults that somebody else will make.
func (r *run) expectAlarms(ctx context.Context) {
	for _, region := range []pb.Region{pb.East, pb.West} {
		alarms := r.ask(ctx, region, answerTimeout, statusRequest()).Response.GetStatus().GetAlarms()
		for _, text := range alarms {
			r.say("%s has an alarm already, so that kind is not judged: %s", region.Name(), text)
		}
		r.alarms.Inherit(alarms)
	}
	r.alarms.Allow(r.OtherFaults)
	if r.TwoSites {
		r.alarms.Allow(cause.NoWitness)
	}
	if r.ExternalFaults {
		r.alarms.Allow(cause.Unannounced(r.TwoSites))
		for _, e := range r.Workload.Schedule() {
			r.allowEvent(e)
		}
	}
}

// allowEvent notes an event that is about to happen.
func (r *run) allowEvent(e workload.Event) {
	switch verb, _, _ := strings.Cut(e.Do, "_"); {
	case e.Do == workload.Failover && r.TwoSites:
		r.alarms.Allow(cause.Word)
	case e.Do == workload.Failover || e.Do == workload.IsolateRegion:
		r.alarms.Allow(cause.RegionDown)
	case verb == "start" || verb == "resume":
		r.alarms.End(e.Target())
	case e.Do == workload.Heal:
		r.alarms.End(theLink)
	}
	switch fault := faultOf[e.Do]; fault {
	case 0:
	case cause.Cut:
		r.alarms.Begin(theLink, fault)
	default:
		r.alarms.Begin(e.Target(), fault)
	}
}

// theLink is the target of every cut and isolation, since one heal ends them all.
const theLink = "link"

func (r *run) seeAlarms(region pb.Region, status *pb.StatusResponse) {
	if status != nil {
		r.alarms.See(region.Name(), r.now(), status.Alarms)
	}
}

func statusRequest() *pb.Request {
	return &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
}
