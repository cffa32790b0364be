package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// upstream is the cluster, as the backend of a gateway's server.
type upstream struct {
	*callers
	// Large messages and floods have connections of their own: see bulk.
	nodes, bulkNodes *client.Client
	bulk             *bulk
	region           pb.Region

	retries, detours prometheus.Counter
}

func newUpstream(nodes, bulkNodes *client.Client, region pb.Region, registry *prometheus.Registry) *upstream {
	u := &upstream{
		callers: newCallers(nodes), nodes: nodes, bulkNodes: bulkNodes, bulk: newBulk(), region: region,
		retries: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "homeport_gateway_retries_total", Help: "Attempts beyond a request's first.",
		}),
		detours: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "homeport_gateway_detours_total", Help: "Requests whose last attempt went to the other region.",
		}),
	}
	registry.MustRegister(u.retries, u.detours, prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "homeport_gateway_tokens", Help: "Callers' tokens that the gateway remembers."},
		func() float64 { return float64(u.count()) }))
	for _, of := range []pb.Region{pb.East, pb.West} {
		registry.MustRegister(prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{
				Name: "homeport_gateway_nodes_answering", Help: "Nodes that the gateway is connected to and hears from.",
				ConstLabels: prometheus.Labels{"nodes_of": of.Name()},
			},
			func() float64 { return float64(nodes.Answering(of)) }))
	}
	return u
}

// Forward is part of api.Upstream.
func (u *upstream) Forward(
	gone <-chan struct{}, frozen func() bool, actor string, requests []*pb.Request, reply func(*pb.Response),
) {
	from := u.named(actor)
	for _, request := range requests {
		id := request.Id
		if from == nil { // A node has refused its token since it was admitted.
			reply(&pb.Response{Id: id, Body: &pb.Response_Error{Error: errUnknownToken}})
			continue
		}
		request.Scope = nil // Only a node knows it, and would take it for a second body.
		nodes := u.nodes
		flow, isBulk := u.bulk.begin(from, request)
		if isBulk {
			nodes = u.bulkNodes
		}
		onlyIn := request.OnlyIn
		requestID, traceparent := pb.RequestID(request.RequestId), request.Traceparent
		request.OnlyIn, request.RequestId, request.Traceparent = 0, 0, ""
		nodes.Send(client.Call{
			Request: request, Token: from.token, Prefer: onlyIn, Pinned: onlyIn != 0,
			RequestID: requestID, Traceparent: traceparent,
			Timeout: timeoutOf(request), Expiry: expiryOf(request), Gone: gone, Lapsed: frozen,
			Done: func(result client.Result) {
				response := u.responseOf(result)
				response.Id = id
				u.bulk.end(flow, response)
				if u.disownsToken(result.Err, onlyIn) {
					u.forget(from)
				}
				reply(response)
			},
		})
	}
}

// disownsToken reports whether the refusal of one call holds for all that have its token. A token that was made in a cut
// is known in one region only, so the other's answer to a call that was pinned there says nothing of the rest.
func (u *upstream) disownsToken(refusal *pb.Error, onlyIn pb.Region) bool {
	return refusal.GetCode() == pb.Code_CODE_UNAUTHENTICATED && onlyIn != u.region.Other()
}

// expiryOf returns the instant from which the caller wants no attempt at a change to start, or zero.
// A slow read has one too: an attempt may take minutes, but one that fails is not repeated for so long.
func expiryOf(request *pb.Request) time.Time {
	if overtime(request) > 0 {
		return time.Now().Add(limits.GatewayHold + request.Wait())
	}
	if request.Expiry == 0 || !request.Writes() {
		return time.Time{}
	}
	now := time.Now() // first, so that a pause before the next line can only bring the expiry forward
	reading := clock.Now()
	return now.Add(max(machine.Instant(request.Expiry), reading).Sub(reading))
}

func timeoutOf(request *pb.Request) time.Duration {
	timeout := limits.GatewayHold + request.Wait()
	if commit := request.GetCommit(); commit != nil {
		timeout += limits.TimeForSize(commit.SizeVT())
	}
	return timeout + overtime(request)
}

// overtime returns for how long an attempt is still awaited once no other may start.
//
// A page that has been asked for crosses the line whether or not anybody waits. If it were given up, its caller's next
// would queue behind it and be given up in turn, and the line would carry nothing but pages that are dropped.
func overtime(request *pb.Request) time.Duration {
	if request.Scans() {
		return limits.DigestWait
	}
	if request.Traits().Has(pb.Paged) {
		return limits.PageWait
	}
	return 0
}

func (u *upstream) responseOf(result client.Result) *pb.Response {
	response := result.Response
	if result.Err != nil {
		response = result.Err.Response()
		response.Unconfirmed, response.AnsweredBy = result.Unconfirmed, result.AnsweredBy
	}
	response.Timeline = result.Timeline
	if result.Attempts > 1 {
		u.retries.Add(float64(result.Attempts - 1))
	}
	if result.Region == u.region.Other() && result.Attempts > 0 {
		u.detours.Inc()
		if !response.AnsweredBy.Valid() {
			response.AnsweredBy = result.Region
		}
	}
	if routes := response.GetRoutes(); routes != nil {
		routes.ViaGateway = true
	}
	return response
}

// Ready is part of api.Backend, as is all that follows. Either region will do.
func (u *upstream) Ready() bool { return u.nodes.Answering(pb.East)+u.nodes.Answering(pb.West) > 0 }

func (u *upstream) Avoided() bool { return false }

func (u *upstream) CutOff() bool { return !u.Ready() }

func (u *upstream) Behind() []uint32 { return nil }

func (u *upstream) Soon(f func()) { go f() }

func (u *upstream) Submit(actor string, requests []*pb.Request, reply func(*pb.Response)) {
	u.Forward(nil, nil, actor, requests, reply)
}
