package router

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The loop is the one part of a node that more cores do not speed up. So whatever a commit needs that the loop does not
// decide is done by the goroutine that brought it, and the loop is given commits by the batch, ready to be proposed.

// intake is a client's request on its way to the loop.
type intake struct {
	request *pb.Request
	respond func(*pb.Response)
	account quota.Account
	// prepared is its job, if it is a small commit that this node expects to propose.
	prepared *job
}

// Post hands requests to the loop, in batches that are small enough not to delay its own work. Safe from any goroutine.
func (r *Router) Post(actor string, requests []*pb.Request, reply func(*pb.Response)) {
	if len(requests) == 0 {
		return
	}
	posted := r.m.Now()
	for some := range slices.Chunk(requests, leastPerTurn) {
		batch := make([]intake, len(some))
		for i, request := range some {
			fixExpiry(request, posted)
			batch[i] = r.prepare(actor, request, posted, reply)
		}
		r.m.Post(func() { r.takeIn(actor, batch, posted) })
	}
}

// prepare runs off the loop.
func (r *Router) prepare(actor string, request *pb.Request, now machine.Instant, reply func(*pb.Response)) intake {
	id := request.Id
	respond := func(response *pb.Response) {
		response.Id = id
		reply(response)
	}
	in := intake{request: request, respond: respond, account: quota.AccountFor(actor, request)}
	if hasExpired(expiryOf(request), now) {
		return in // In an overload most have, in their sockets.
	}
	if compressed := r.compressOnArrival(request); compressed != nil {
		in.prepared = clientJob(r.local.shardOf(request.Tenant()), actor, request, respond)
		in.prepared.compressed = compressed
	}
	return in
}

// takeIn starts a batch of requests, or has them wait their turns.
//
// A prepared commit takes no turn unless its quota account has a request waiting. Its first step only brings it to
// admission, which has a fair order of its own, and takes less time than it would to queue it here.
func (r *Router) takeIn(actor string, batch []intake, posted machine.Instant) {
	queue, now := &r.jobs.stepQueue, r.m.Now()
	for _, in := range batch {
		if in.prepared != nil && !queue.waiting.Has(in.account) || queue.enter() {
			r.begin(actor, in, now, now.Sub(posted))
			continue
		}
		queue.wait(in.account, func() {
			now := r.m.Now()
			r.begin(actor, in, now, now.Sub(posted))
		})
	}
}

// begin starts a client's request that has waited for the loop. Its time runs from here, so one that
// had waited for a frozen loop would look new.
func (r *Router) begin(actor string, in intake, now machine.Instant, waited time.Duration) {
	request, writes := in.request, in.request.Writes()
	if request.Traceparent != "" && !r.jobs.sharesTimelines() {
		request.Traceparent = ""
	}
	switch tooNew := r.refusesAtThisLevel(request); {
	case tooNew != nil:
		in.respond(tooNew.Response())
	case writes && waited >= limits.WriteWait || request.Expired(waited) || hasExpired(expiryOf(request), now):
		in.respond(pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"the request waited at node %s for longer than it may; try again", r.m.Self().Name).Response())
	case in.prepared != nil:
		in.prepared.intake = waited
		r.jobs.start(in.prepared, in.prepared.maxWait())
	default:
		r.Do(actor, request, in.respond)
	}
}

// refusesAtThisLevel returns why the cluster's feature level does not allow a request, or nil.
func (r *Router) refusesAtThisLevel(request *pb.Request) *pb.Error {
	return r.Directory.Allows(request.NewFeature())
}
