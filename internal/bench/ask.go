package bench

import (
	"context"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ask makes one call in a region and waits for it, with the target's own retries.
func (r *run) ask(ctx context.Context, region pb.Region, timeout time.Duration, request *pb.Request) client.Result {
	answered := make(chan client.Result, 1)
	r.Target.Send(client.Call{
		Request: request, Prefer: region, Pinned: true, Timeout: timeout,
		Done: func(result client.Result) { answered <- result },
	})
	select {
	case result := <-answered:
		return result
	case <-ctx.Done():
		return client.Result{Err: pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "%v", ctx.Err())}
	}
}

// insist repeats a call while it is refused for a reason that may pass, until its time runs out.
func (r *run) insist(ctx context.Context, region pb.Region, request *pb.Request) (*pb.Response, error) {
	for deadline := time.Now().Add(r.Timeout); ; {
		result := r.ask(ctx, region, min(r.Timeout, 5*time.Minute), request)
		if result.Err == nil {
			return result.Response, nil
		}
		if !result.Err.Code.Passing() || time.Now().After(deadline) || !clock.Sleep(ctx, 200*time.Millisecond) {
			return nil, result.Err
		}
	}
}
