package recorder

import (
	"context"
	"time"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// statusGap is the time between two looks at a region's alarms.
const statusGap = 500 * time.Millisecond

// causes has what the faults that a history declares can raise alarms for.
var causes = map[string]cause.Faults{history.LostDisks: cause.LostDisks, history.FalseWord: cause.FalseWord}

func statusRequest() *pb.Request {
	return &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
}

// InheritAlarms leaves the kinds of alarm unjudged that the cluster has now. Call it before anything else.
func (r *Recorder) InheritAlarms() {
	r.inheriting.Store(true)
	defer r.inheriting.Store(false)
	for _, region := range regions {
		r.ask(region, statusRequest())
	}
}

// watchAlarms asks a region for its status until the context ends. The history is spared those calls.
func (r *Recorder) watchAlarms(ctx context.Context, region pb.Region) {
	for clock.Sleep(ctx, statusGap) {
		r.ask(region, statusRequest())
	}
}

// allowOrder notes the faults that a request is about to make.
func (r *Recorder) allowOrder(request *pb.Request) {
	switch failover := request.GetFailover(); {
	case request.GetVouch() != nil || failover.GetConfirmDown():
		r.Alarms.Allow(cause.Word)
	case failover != nil:
		r.Alarms.Allow(cause.RegionDown)
	}
}

func (r *Recorder) seeAlarms(call *history.Call) {
	switch status := call.Response.GetStatus(); {
	case status == nil:
	case r.inheriting.Load():
		r.Alarms.Inherit(status.Alarms)
	default:
		r.Alarms.See(call.Region.Name(), call.End, status.Alarms)
	}
}
