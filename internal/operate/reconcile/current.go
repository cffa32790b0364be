package reconcile

import (
	"context"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

const lagPoll = 50 * time.Millisecond

// AwaitCurrent waits briefly until the region that answers has all that the other had written before the call, and
// reports whether it has. Only then does its ledger say what the other's records hold. A link that is called up
// proves nothing, since each node takes a while to notice a cut.
func AwaitCurrent(
	ctx context.Context, ask func(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error),
) bool {
	ctx, cancel := context.WithTimeout(ctx, ownerWait)
	defer cancel()
	for began := time.Now(); ctx.Err() == nil; time.Sleep(lagPoll) {
		waited := time.Since(began)
		status, err := ask(ctx, &pb.StatusRequest{})
		switch {
		case err != nil:
			return false
		case status.Deposed == status.Region.Other():
			return true
		case !status.GetLink().GetUp():
			return false
		case status.Link.LagSeconds <= waited.Seconds():
			return true
		}
	}
	return false
}
