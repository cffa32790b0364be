package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/system/quiet"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// kind is a kind of operation, in the order of the workload's mixes.
type kind int

const (
	update kind = iota
	conditionalUpdate
	insert
	remove
	batch
	get
	getWithToken
	list
)

const (
	// pacerRate is the most reads that one goroutine is asked to send in a second, which takes half
	// a core of a slow virtual machine. A write is as much work as writeCost reads.
	pacerRate = 50_000
	writeCost = 3
	// shortestNap gathers a busy pacer's arrivals. It adds half of itself to the mean latency.
	shortestNap = 150 * time.Microsecond
	longestNap  = 20 * time.Millisecond
	// mostUnanswered bounds the generator's memory when the target stops answering.
	mostUnanswered = 500_000
)

// offer sends a phase's operations. It returns when the last is sent, not when it is answered.
func (r *run) offer(ctx context.Context, p *plan) error {
	var pacers sync.WaitGroup
	defer pacers.Wait()
	n := 0
	if p.rate > 0 {
		n = int(math.Ceil(p.rate * (p.ReadsPerS + writeCost*p.WritesPerS) / (p.ReadsPerS + p.WritesPerS) / pacerRate))
	}
	for i := range n {
		sleeper, err := quiet.NewSleeper()
		if err != nil {
			return err
		}
		stream := uint64(r.Part)<<40 | uint64(p.index)<<20 | uint64(i)
		pacer := &pacer{
			run: r, plan: p, random: rand.New(rand.NewPCG(uint64(r.Workload.Seed), stream)),
			content: rand.New(rand.NewPCG(uint64(r.id), stream)), sleeper: sleeper,
		}
		pacers.Go(func() {
			defer sleeper.Close()
			pacer.pace(ctx, p.rate/float64(n))
		})
	}
	r.sleepUntil(ctx, p.to)
	return nil
}

// pacer is one stream of Poisson arrivals.
type pacer struct {
	*run
	plan    *plan
	random  *rand.Rand // from the seed: who does what, and when
	content *rand.Rand // new in every run
	// sleeper wakes it on time. The lateness of Go's own timers would be charged to the servers.
	sleeper *quiet.Sleeper
	// thinking is the conditional updates whose writes are not yet due, in order.
	thinking []*conditional
	// swamped says that mostUnanswered were under way when it last looked.
	swamped bool
	spares  spareReads
}

func (p *pacer) pace(ctx context.Context, rate float64) {
	gap := func() time.Duration { return workload.Duration(min(p.random.ExpFloat64()/rate, 2*p.plan.Seconds)) }
	next := p.plan.from + gap()
	for sent := 0; next < p.plan.to && ctx.Err() == nil; {
		now := p.now()
		p.swamped = p.unanswered.Load() >= mostUnanswered
		for ; next <= now && next < p.plan.to; next += gap() {
			sent++
			if sent%16 == 0 {
				now = p.now()
				p.swamped = p.unanswered.Load() >= mostUnanswered
				p.recorder.add(sent/16, sample{series: results.Lateness, intended: next, answered: now, outcome: timed})
				p.release(now)
			}
			p.start(next)
		}
		p.release(now)
		wake := next
		if len(p.thinking) > 0 {
			wake = min(wake, p.thinking[0].due)
		}
		p.sleeper.Sleep(min(max(wake-p.now(), shortestNap), longestNap))
	}
	for _, c := range p.thinking {
		time.AfterFunc(c.due-p.now(), c.proceed)
	}
}

// release lets the conditional updates that are due go on.
func (p *pacer) release(now time.Duration) {
	for len(p.thinking) > 0 && p.thinking[0].due <= now {
		p.thinking[0].proceed()
		p.thinking[0], p.thinking = nil, p.thinking[1:]
	}
}

// start begins the operation that arrives at the given time.
func (p *pacer) start(intended time.Duration) {
	k := kind(p.plan.kinds.Draw(p.random))
	t := p.tenants[p.plan.tenants.Draw(p.random)]
	op := operation{run: p.run, tenant: t, intended: intended, bystander: p.plan.hot != nil && !p.plan.hot[t.rank]}
	series, remoteShare := results.Write, p.plan.RemoteWriteShare
	if k >= get {
		series, remoteShare = results.Read, p.plan.RemoteReadShare
	}
	op.region = p.regionFor(t, remoteShare)
	switch {
	case p.swamped:
		op.record(series, refused, results.Dropped)
	case k >= get:
		p.startRead(op, k)
	case k == conditionalUpdate:
		p.startConditional(op)
	default:
		p.startWrite(op, k)
	}
}

func (p *pacer) regionFor(t *tenant, remoteShare float64) pb.Region {
	if p.random.Float64() < remoteShare {
		return t.owner().Other()
	}
	return t.owner()
}

// drawKey returns a live key by popularity.
func (p *pacer) drawKey(t *tenant) uint32 {
	ranks := p.plan.keys[t.records]
	return t.key(uint64(ranks.Draw(p.random)), uint64(ranks.Count()), p.content)
}
