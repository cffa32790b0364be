package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Call is a request for [Client.Send].
type Call struct {
	// Request is not changed, and not used once Send has returned.
	Request *pb.Request
	// Prefer is the region to try first. Zero means the local one.
	Prefer pb.Region
	// Pinned keeps the call out of the other region. It is off, since the call then fails with its region. Set it to
	// learn what one region holds. Gain not measured; no journal entry.
	Pinned bool
	// Once sends the request at most once, and adds no idempotency key. It is off, since a fault then reaches the
	// caller. Set it to see each attempt's own outcome, as tests do. Gain not measured; no journal entry.
	Once bool
	// Timeout covers all attempts. Zero means ten seconds. The request's own timeout_ms holds too.
	Timeout time.Duration
	// Expiry, if it is set and comes before the timeout, is when attempts may no longer start. One that has is still
	// waited for.
	Expiry time.Time
	// Token is the caller's bearer token, in the client of a gateway.
	Token string
	// RequestID names the call in the servers' logs and spans, and in its error. It may be zero.
	RequestID pb.RequestID
	// Traceparent is W3C's header, if the call is to be traced.
	Traceparent string
	// Gone, once it is closed, ends the call soon, and no further attempt is made.
	Gone <-chan struct{}
	// Lapsed is for the client of a gateway, and is asked before each attempt at a change. Once it is true, the call
	// has reached its Expiry.
	Lapsed func() bool
	// Borrows lends Done the response to a read: it and all its bytes and strings are overwritten once Done returns.
	// It is off, since that is easy to get wrong. Set it if Done only looks at the answer, which is then
	// not copied. See journal/decisions/cheaper-reads.md for the gain.
	Borrows bool
	// Done runs exactly once, perhaps before Send returns. It must not block.
	Done func(Result)

	// via is the region whose addresses are used, if that is not the one which is to answer.
	via pb.Region
	// tokenFrom is the region that made the write of the request's token, if that is known.
	tokenFrom pb.Region
}

// Result is how a [Call] ended.
type Result struct {
	// Response is nil if Err is not.
	Response *pb.Response
	// Err is the last refusal. Its outcome is unknown if that of any attempt is.
	Err *pb.Error
	// Region is where the last attempt went.
	Region pb.Region
	// Attempts counts the times that the request was sent.
	Attempts int
	// Unconfirmed marks a read that was served without the region's lease.
	Unconfirmed bool
	// AnsweredBy is set on a read that Region passed on to the other, or that a gateway sent there.
	AnsweredBy pb.Region
	// Timeline says where the time went, if the call was traced or retried.
	Timeline *pb.Timeline
}

// call is a Call under way. At any moment it belongs to one node, one timer or one goroutine.
//
// For each attempt it asks its region for a node (region.go), waits in that node's queue for the next
// batch (timetable.go), and is sent (stream.go). If it is refused, or the node falls silent
// (health.go), retry.go decides whether, when and where it tries again. While no region can take
// it, it waits in the client (waiting.go).
type call struct {
	cluster   *cluster
	done      func(Result)
	encoded   []byte
	poll      *pb.Request // the request, if it waits for a log's next entry
	keyless   *pb.Request // see retryWithoutKey
	token     string
	labels    labels
	tenant    string
	holder    string // of the moment that it reads at, if any
	traits    traits
	onlyIn    pb.Region // the region that a gateway must send it to, if any
	tokenFrom pb.Region // as in its Call
	once      bool
	isGet     bool
	borrows   bool
	needsLink bool // it does not succeed in a cut
	both      bool // and no takeover can change that
	checked   bool // its caller looks at which region has answered
	hasToken  bool // it reads at or after one

	started, deadline time.Time
	expiry            time.Time       // from then on no attempt starts; it is no later than the deadline
	gone              <-chan struct{} // is closed once its caller has stopped waiting
	lapsed            func() bool     // or nil

	// When the latest attempt at a change expires, and the last of those that were given up (expiry.go).
	attemptExpiry, straysUntil time.Time

	region   *region
	node     *node         // of the latest attempt
	left     time.Duration // when that was sent
	attempts int
	misses   int               // times that it found its region unavailable, sent or not
	unknown  bool              // some attempt may have been applied
	earlier  *pb.Error         // why the attempt before was refused
	appealed *pb.Error         // the other region's refusal of its token
	doubt    *doubt            // its answer, unless the other region has a better
	detoured bool              // a fence or a cut has just sent it to the other region
	room     *waitingRoom      // where it last waited
	saidCut  [pb.West + 1]bool // by region: its latest refusal had link_cut

	// How it has been kept waiting (trouble.go).
	heldTicks int     // in the latest attempt
	stalls    int     // attempts that were taken back for that
	stalledIn *region // where the last of them was

	nextSpare *call // see spare.go

	small [192]byte // has room for encoded, if the request is a usual read
}

// Send starts a call and returns at once. It needs no goroutine or timer of its own, so a process
// can make several hundred thousand a second. It neither adds tokens to reads nor remembers them.
func (c *Client) Send(spec Call) {
	request := spec.Request
	if q := request.GetListCredentials(); q != nil && q.SizeVT() > 0 && q.HasSoundCursor() && q.Limit <= limits.PageItems {
		spec.Done = c.askingForAllIfRefused(spec)
	}
	if key := keyOf(request); key != nil && *key == nil && !spec.Once {
		request = request.CloneVT()
		*keyOf(request) = new(c.newKey())
	}
	now, timeout := programStart.Add(clock()), cmp.Or(spec.Timeout, limits.SendTimeout)
	if spec.Request.TimeoutMs != 0 {
		timeout = min(timeout, time.Duration(spec.Request.TimeoutMs)*time.Millisecond)
	}
	name := cmp.Or(c.pin, spec.Prefer, knownOnlyIn(request), c.config.Local)
	k := newCall()
	k.cluster, k.region = c.cluster, c.region(cmp.Or(spec.via, name))
	k.done, k.gone, k.lapsed = spec.Done, spec.Gone, spec.Lapsed
	k.token, k.labels = spec.Token, labels{id: spec.RequestID, traceparent: spec.Traceparent}
	k.once, k.checked = spec.Once, spec.via != 0
	k.tenant, k.traits, k.holder = request.Tenant(), traitsOf(request), request.Moment().Holder
	k.both, k.hasToken = request.GetCommit().GetBoth(), request.Token() != ""
	k.tokenFrom = spec.tokenFrom
	k.isGet, k.borrows = request.GetGet() != nil, spec.Borrows && !k.traits.writes
	k.started, k.deadline = now, now.Add(timeout)
	k.expiry = k.deadline
	if !spec.Expiry.IsZero() && spec.Expiry.Before(k.deadline) {
		k.expiry = spec.Expiry
	}
	// A gateway's callers make no retries, so it holds a decision on the ledger through a takeover, as it does any
	// write.
	k.traits.patient = k.traits.patient || c.config.Gateway && request.GetResolve() != nil
	if request.GetReadLog().GetWaitMs() > 0 || request.GetChanges().GetWaitMs() > 0 {
		k.poll = request.CloneVT()
	}
	k.keyless = withoutIndexKey(request)
	k.needsLink = request.GetCommit().MayAwaitOtherRegion() || request.GetCreateTenant() != nil ||
		request.GetSetQuota() != nil || request.Traits().Has(pb.Defining)
	if c.config.Gateway {
		k.traits.roams = roamsAtGateway(request, k.traits)
	}
	pinned := spec.Pinned || c.pin != 0
	k.traits.roams = k.traits.roams && !pinned
	if !k.traits.roams {
		k.onlyIn = name
	}
	if k.region == nil && (k.traits.roams || !pinned && knownOnlyIn(request) != 0) {
		k.region = c.region(name.Other())
	}
	switch err := k.encode(request); {
	case err != nil:
		k.fail(pb.Errorf(pb.Code_CODE_INVALID, "the request cannot be encoded: %v", err))
	case len(k.encoded) > limits.RequestBytes:
		k.fail(pb.Errorf(pb.Code_CODE_TOO_LARGE, "a request may take %d bytes; split this one", limits.RequestBytes))
	case spec.Request.Expiry != 0 && !c.config.Gateway:
		k.fail(pb.Errorf(pb.Code_CODE_INVALID, "the client gives each attempt its own expiry; set the call's Expiry, or a deadline"))
	case request.OnlyIn != 0:
		k.fail(pb.Errorf(pb.Code_CODE_INVALID, "the client sets only_in itself; use In, or the call's Pinned"))
	case k.region == nil:
		k.fail(pb.Errorf(pb.Code_CODE_INVALID, "the client has no address in region %q; give it one", name.Name()))
	case !now.Before(k.expiry):
		k.fail(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the request had expired before it could be sent on; try again"))
	default:
		k.dispatch()
	}
}

func (k *call) encode(request *pb.Request) error {
	size := request.SizeVT()
	k.encoded = slices.Grow(k.small[:0], size+len(k.token)+requestOverhead)[:size]
	_, err := request.MarshalToSizedBufferVT(k.encoded)
	if k.token != "" {
		k.encoded = appendBearer(k.encoded, k.token)
	}
	k.appendLabels()
	return err
}

// shortenPoll has the next attempt wait only for what is left of the wait. To begin it again would outlast the call.
func (k *call) shortenPoll() {
	rest := k.poll.CloneVT()
	left := uint32(max(k.poll.Wait()-time.Since(k.started), 0).Milliseconds())
	if changes := rest.GetChanges(); changes != nil {
		changes.WaitMs = left
	} else {
		rest.GetReadLog().WaitMs = left
	}
	_ = k.encode(rest) // It has been encoded before.
}

func (c *cluster) newKey() string { return c.keyPrefix + strconv.FormatUint(c.keys.Add(1), 36) }

// keyOf returns the place of a request's idempotency key, or nil if it takes none.
func keyOf(r *pb.Request) **string {
	switch {
	case r.GetCommit() != nil:
		return &r.GetCommit().IdempotencyKey
	case r.GetCreateTenant() != nil:
		return &r.GetCreateTenant().IdempotencyKey
	case r.GetSetQuota() != nil:
		return &r.GetSetQuota().IdempotencyKey
	case r.GetDeleteTenant() != nil:
		return &r.GetDeleteTenant().IdempotencyKey
	case r.GetPutIndex() != nil:
		return &r.GetPutIndex().IdempotencyKey
	case r.GetDeleteIndex() != nil:
		return &r.GetDeleteIndex().IdempotencyKey
	}
	return nil
}

// Do makes any request and waits for its answer. Like Send, it does nothing about tokens.
func (c *Client) Do(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	result, err := c.do(ctx, Call{Request: request})
	return result.Response, err
}

func (c *Client) do(ctx context.Context, spec Call) (Result, error) {
	if err := ctx.Err(); err != nil {
		return Result{}, err
	}
	spec.Timeout = limits.CallTimeout + spec.Request.Wait()
	if deadline, ok := ctx.Deadline(); ok {
		spec.Timeout = max(time.Until(deadline), 1)
	} else if spec.Request.Scans() { // it is retried no longer than the rest, but an attempt may take minutes
		spec.Expiry, spec.Timeout = time.Now().Add(spec.Timeout), spec.Timeout+limits.DigestWait
	}
	spec.RequestID, spec.Traceparent = pb.NewRequestID(), traceparentOf(ctx)
	ended := make(chan Result, 1)
	spec.Gone, spec.Done = ctx.Done(), func(r Result) { ended <- r }
	c.Send(spec)
	select {
	case result := <-ended:
		if result.Unconfirmed && c.config.OnUnconfirmed != nil && spec.Request.GetRoutes() == nil {
			c.config.OnUnconfirmed(result.answerer())
		}
		switch {
		case result.Err == nil:
			return result, nil
		case ctx.Err() != nil:
			return result, fmt.Errorf("%w: %w", ctx.Err(), result.Err)
		}
		return result, result.Err
	case <-ctx.Done():
		refusal := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no answer had come")
		refusal.OutcomeUnknown = spec.Request.Writes()
		refusal.RequestId = spec.RequestID.String()
		return Result{}, fmt.Errorf("%w: %w", ctx.Err(), refusal)
	}
}

// dispatch hands the call to the best node there is.
func (k *call) dispatch() {
	if k.over() {
		k.fail(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the client was closed, or the call given up"))
		return
	}
	if k.hasLapsed() {
		k.fail(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the gateway was frozen while it held this request, and cannot tell whether it is still wanted; try again"))
		return
	}
	if k.unknown && k.keyMayHaveExpired() {
		k.fail(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the write may have been applied, and its idempotency key is too old for a retry"))
		return
	}
	first, second := k.region, k.elsewhere()
	if second != nil && k.attempts == 0 && !first.suits(k) && second.suits(k) {
		first, second = second, first
	}
	for _, worst := range [...]health{answering, isolated, silent} {
		for _, r := range [...]*region{first, second} {
			if r == nil {
				continue
			}
			if n := r.choose(k, worst); n != nil {
				k.attemptAt(n)
				return
			}
			r.noteUnreachable()
		}
	}
	k.refused(k.region.whyUnreachable())
}

func (k *call) attemptAt(n *node) {
	if k.poll != nil && k.attempts > 0 {
		k.shortenPoll()
	}
	k.region, k.node = n.region, n
	if k.isGet && k.hasToken && k.traits.ofRecords {
		// A client has a token for every tenant that it has ever written, and so for nearly every get.
		k.traits.prompt = k.tokenFrom == n.region.name && !n.region.written.has(k.tenant)
	}
	n.enqueue(k)
}

// elsewhere returns the other region, if the call may go there.
func (k *call) elsewhere() *region {
	if !k.traits.roams || k.traits.staysOnceSent && k.attempts > 0 && !k.turnedAway() {
		return nil
	}
	return k.cluster.region(k.region.name.Other())
}

// turnedAway reports whether a fence or a cut has refused the call, and no attempt can have had any effect.
func (k *call) turnedAway() bool {
	code := k.earlier.GetCode()
	return !k.unknown && (code == pb.Code_CODE_FENCED || code == pb.Code_CODE_OWNER_UNREACHABLE)
}

func (k *call) over() bool { return k.abandoned() || k.cluster.ctx.Err() != nil }

func (k *call) hasLapsed() bool { return k.traits.writes && k.lapsed != nil && k.lapsed() }

func (k *call) abandoned() bool {
	select {
	case <-k.gone:
		return true
	default:
		return false
	}
}

// answered takes a node's response to an attempt.
func (k *call) answered(response *pb.Response) {
	response.MarkBody()
	refusal := response.GetError()
	if response.Unconfirmed {
		k.region.invalidateRoutes()
	}
	if !refusal.GetCode().Passing() {
		k.leaveWord(true)
	}
	switch {
	case refusal == nil:
		k.cluster.budget.earn(creditPerAnswer)
		k.cluster.borrow(k.token)
		k.noteStall()
		k.settle(Result{
			Response: response, Region: k.sentTo(), Attempts: k.attempts, Unconfirmed: response.Unconfirmed,
			AnsweredBy: response.AnsweredBy,
		})
	case refusal.Code.Passing() || k.mayAppeal(refusal):
		k.refused(refusal)
	case k.mayRetryWithoutKey(refusal):
		k.retryWithoutKey()
	default:
		result := k.failure(refusal)
		result.Unconfirmed, result.AnsweredBy = response.Unconfirmed, response.AnsweredBy
		k.settle(result)
	}
}

// endsWith reports whether nothing will point at the call once it has taken this response. A call that was ever
// refused may be known to a timer or a waiting room, and so may a write, or one whose answer is unconfirmed.
func (k *call) endsWith(response *pb.Response) bool {
	return response.GetError() == nil && !response.Unconfirmed && !k.traits.writes && k.attempts == 1 && k.earlier == nil
}

func (k *call) fail(refusal *pb.Error) { k.end(k.failure(refusal)) }

func (k *call) failure(refusal *pb.Error) Result {
	result := Result{Err: refusal.CloneVT(), Attempts: k.attempts}
	result.Err.OutcomeUnknown = k.traits.writes && (k.unknown || refusal.OutcomeUnknown)
	if k.region != nil {
		result.Region = k.sentTo()
	}
	return result
}
