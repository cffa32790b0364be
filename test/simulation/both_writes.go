package simulation

import (
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// Once both regions have lost disks, the checker excuses the loss of any `both` write. The simulator knows which
// writes those disks had, and excuses only the others.

// noteRollback records that a region goes back to disks of that time. Empty ones are of time zero.
func (t truth) noteRollback(region pb.Region, to time.Duration) {
	t.rolledBackTo[region] = append(t.rolledBackTo[region], to)
}

// keptIn reports whether a write that a region had is on all the disks that it has gone on from.
func (r *run) keptIn(region pb.Region, write *history.Call) bool {
	lacks := func(copied time.Duration) bool { return copied <= write.End }
	return r.firstSent(write) > r.truth.disksLost[region] || !slices.ContainsFunc(r.truth.rolledBackTo[region], lacks)
}

// checkBothWrites demands that such a write is in force if both regions kept it.
func (r *run) checkBothWrites() {
	fates := map[string]pb.Code{}
	for _, call := range r.history.Calls {
		if call.Final {
			fates[call.Request.GetGet().GetAfter()] = call.Code()
		}
	}
	for _, call := range r.history.Calls {
		fate := fates[call.Response.GetCommit().GetToken()]
		undone := fate == pb.Code_CODE_LOST || fate == pb.Code_CODE_STRANDED
		promised := call.OK() && call.Request.GetCommit().GetBoth()
		if promised && undone && r.keptIn(pb.East, call) && r.keptIn(pb.West, call) {
			r.failf("a both write ends as %v, though both regions went on from disks that had it: %v", fate, call)
			return
		}
	}
}
