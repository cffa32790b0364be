package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Most tenants write too seldom to show their pause in a move, so up to mostWatched of those
// that move are written to every pauseProbeGap until they have.
const (
	mostWatched   = 100
	pauseProbeGap = 25 * time.Millisecond
)

// watchPauses starts probing some of the named tenants. The function that it returns ends that.
func (r *run) watchPauses(ctx context.Context, names []string, to pb.Region) func() results.Tally {
	mine := map[string]*tenant{}
	for _, t := range r.tenants {
		mine[t.name] = t
	}
	var probing sync.WaitGroup
	over, end := context.WithCancel(ctx)
	pauses := make(chan time.Duration, mostWatched)
	watched := 0
	for _, name := range names {
		if t := mine[name]; t != nil && watched < mostWatched {
			watched++
			probing.Go(func() { r.probePause(ctx, over, t, to, pauses) })
		}
	}
	clock.Sleep(ctx, 4*pauseProbeGap) // for a first write under the old owner
	return func() results.Tally {
		end()
		probing.Wait()
		close(pauses)
		h := results.NewHistogram()
		for pause := range pauses {
			h.Record(pause)
		}
		return h.Tally()
	}
}

// probePause writes to a tenant in its old region until the new owner answers, and sends the time since
// the old one last did. That is the pause as a buyer sees it, with up to a pauseProbeGap more.
func (r *run) probePause(ctx, over context.Context, t *tenant, to pb.Region, pauses chan<- time.Duration) {
	random := rand.New(rand.NewPCG(uint64(r.id), t.seal))
	for last, final := r.now(), false; !final; clock.Sleep(ctx, pauseProbeGap) {
		final = over.Err() != nil
		w := &write{sendings: 1}
		t.mu.Lock()
		w.Keys = []uint32{t.key(0, 1, random)}
		t.begin(w)
		t.mu.Unlock()
		r.compose(t, w, "", random)
		s := &sending{operation: operation{run: r, tenant: t, intended: r.now(), region: to.Other()}, write: w}
		answered := make(chan *pb.CommitResponse, 1)
		s.send(w.request, func(result client.Result) {
			s.answered(result)
			answered <- result.Response.GetCommit()
		})
		ack := <-answered
		if ack == nil {
			continue
		}
		if ownerOf(ack.Epoch) == to {
			pauses <- r.now() - last
			return
		}
		last = r.now()
	}
}
