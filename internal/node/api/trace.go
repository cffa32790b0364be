package api

import (
	"strings"
	"time"

	"tidewell.dev/homeport/internal/node/api/tracing"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// requestTrace is what a pass keeps of its request, to tell of it if it is traced or turns out slow.
type requestTrace struct {
	id       pb.RequestID
	span     *tracing.Span
	tenant   string
	expected time.Duration
}

func (s *Server) traceOf(request *pb.Request) requestTrace {
	return requestTrace{
		id: pb.RequestID(request.RequestId), span: s.tracer.Begin(request.Traceparent),
		tenant: request.Tenant(), expected: request.ExpectedWait(),
	}
}

// isTraced reports whether a request may need spans. It is then admitted like any that waits, and not tried at once.
func (s *Server) isTraced(request *pb.Request) bool {
	return request.Traceparent != "" && s.tracer.Exports()
}

// passTraceOn leaves in an admitted request what the backend is to see. A gateway with no collector is transparent.
func (s *Server) passTraceOn(p *pass) {
	atGateway := s.config.Upstream != nil
	switch {
	case p.trace.span != nil:
		p.request.Traceparent = p.trace.span.Header()
	case atGateway:
		p.request.Traceparent = tracing.Sampled(p.request.Traceparent)
	default:
		p.request.Traceparent = ""
	}
	if !atGateway {
		p.request.RequestId = 0
	}
}

// conclude tells of a request that is traced or slow, and takes the timeline out of its response.
func (s *Server) conclude(caller *pb.Credential, p *pass, response *pb.Response, took time.Duration) {
	timeline := response.Timeline
	if timeline != nil {
		response.Timeline = nil
	}
	if p.trace.span == nil && !tracing.IsSlow(took, p.trace.expected) {
		return
	}
	r := &tracing.Request{
		ID: p.trace.id, Span: p.trace.span, Operation: p.tally.operation,
		Code: response.GetError().GetCode(), OutcomeUnknown: response.GetError().GetOutcomeUnknown(),
		Ended: time.Now(), Took: took, Expected: p.trace.expected, Timeline: timeline.CloneVT(),
	}
	if validate.Tenant(p.trace.tenant) == nil {
		r.Tenant = strings.Clone(p.trace.tenant)
	}
	if s.config.Upstream == nil { // A gateway names a credential by the hash of its token.
		r.Credential = caller.GetName()
	}
	s.tracer.Tell(r)
}

// refuseUnadmitted counts a refusal that the backend has had no part in, and returns it as a response.
func (s *Server) refuseUnadmitted(caller *pb.Credential, p *pass, refusal *pb.Error, took time.Duration) *pb.Response {
	response := refusal.Response()
	p.tally.count(refusal.Code)
	s.conclude(caller, p, response, took)
	return response
}
