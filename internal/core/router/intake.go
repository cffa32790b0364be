package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/quota"
	"tidewell.dev/homeport/internal/core/router/routerpb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// leastPerTurn is how many requests a turn of the loop may always start.
const leastPerTurn = 128

// intake keeps a flood of requests from taking the loop.
//
// The loop runs its events in the order in which they came. A caller that posts 30,000 requests for the routes, at
// 5 µs each, would put 150 ms in front of every step of every write, and of an operator's failover. So a
// turn starts only so many requests, and the rest wait here, where whoever has used least goes first.
type intake struct {
	m       machine.Machine
	started int // since the last drain
	waiting quota.Queue[func()]
	// due is set while a drain is to come, and rested is when the loop was left to its other work.
	due    bool
	rested machine.Instant
}

// enter reports whether a request may start at once. If not, it must be given to wait.
func (in *intake) enter() bool {
	in.started++
	return !in.due && in.started <= leastPerTurn
}

func (in *intake) wait(payer quota.Payer, start func()) {
	in.waiting.Push(payer, start)
	in.drainSoon()
}

func (in *intake) drainSoon() {
	if !in.due {
		in.due, in.rested = true, in.m.Now()
		in.m.Soon(in.drain)
	}
}

// drain may take as long as the loop's other work has since the last, so that a busy loop does not starve it.
func (in *intake) drain() {
	began := in.m.Now()
	until := began.Add(min(began.Sub(in.rested), longestDrain))
	for n := 0; !in.waiting.Empty() && (n < leastPerTurn || began < until); n++ {
		payer := in.waiting.Next()
		start, _ := in.waiting.Pop(payer)
		start()
		now := in.m.Now()
		in.waiting.Usage.Charge(payer, now.Sub(began))
		began = now
	}
	if in.due, in.started = false, 0; !in.waiting.Empty() {
		in.drainSoon()
	}
}

const longestDrain = 5 * time.Millisecond

// leastPassedBytes has room for two of the largest commits.
const leastPassedBytes = 64 << 20

// receive starts a job that another node has passed on, from either region. That node has charged the caller, but
// twenty nodes can each send their whole share to the one that leads a shard. So it is charged again here.
func (r *Router) receive(j *job) {
	request := j.GetRequest()
	if request == nil || j.isOrder() { // Only an admin can cause these.
		r.advance(j)
		return
	}
	held := quota.Holding{Payer: quota.PayerFor(j.Actor, request), Bytes: quota.Weight(request, request.SizeVT())}
	if request.MayAskEveryShard() {
		held.Bytes = 0 // The node where it entered holds memory for all the shards' answers.
	}
	if !r.passedMemory.Reserve(held) {
		r.refuse(j, pb.Errorf(pb.Code_CODE_OVERLOADED, "node %s holds as much for this tenant and token as it can; wait a second and send less", r.m.Self().Name))
		return
	}
	// A job that expires while it waits stays in the queue, so it keeps its memory until it comes up. Otherwise a flood's
	// next job would take that memory, and the queue would grow without limit.
	reply, queued := j.reply, !r.intake.enter()
	j.reply = func(a *routerpb.Answer) {
		if !queued {
			r.passedMemory.Release(held)
		}
		reply(a)
	}
	if !queued {
		r.advance(j)
		return
	}
	r.intake.wait(held.Payer, func() {
		if queued = false; j.answered() {
			r.passedMemory.Release(held)
		}
		r.advance(j)
	})
}
