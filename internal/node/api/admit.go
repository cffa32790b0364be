package api

import (
	"context"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// pass is what an admitted request holds until it is answered.
type pass struct {
	tally    *tally
	arrived  time.Time
	writes   bool
	both     bool // a commit that waits for both regions
	hasToken bool // a get at or after a token
	share    share
	pending  *gate
	weight   int
}

// authenticate returns the token in an Authorization header, and whose it is.
func (s *Server) authenticate(authorization string) (token auth.Hash, caller *pb.Credential, refusal *pb.Error) {
	if token, refusal = auth.Bearer(authorization); refusal == nil {
		caller, refusal = s.keyring.Identify(token)
	}
	if refusal != nil {
		s.meter.unknown.count(refusal.Code)
	}
	return token, caller, refusal
}

// admit is the one way in. An admitted request must be given to submitted once the backend's Submit
// has returned, and to answered once it has replied.
func (s *Server) admit(caller *pb.Credential, request *pb.Request, now time.Time) (pass, *pb.Error) {
	p := pass{tally: s.meter.tallyOf(request), arrived: now, writes: request.Writes(), share: s.gates.shareOf(request.Tenant())}
	p.both, p.hasToken = request.GetCommit().GetBoth(), request.GetGet().GetAfter() != ""
	refusal := auth.Authorize(caller, request)
	if refusal == nil {
		refusal = validate.Request(request)
	}
	if refusal == nil && s.draining.Err() != nil {
		refusal = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this node is stopping; try another")
	}
	if refusal == nil {
		refusal = s.enter(&p, request)
	}
	if refusal != nil {
		p.tally.count(refusal.Code)
	}
	return p, refusal
}

func (s *Server) enter(p *pass, request *pb.Request) *pb.Error {
	p.pending, p.weight = s.gates.pendingFor(request)
	if p.pending.enter(p.share, p.weight, p.arrived) {
		if p.pending == s.gates.control || s.gates.work.enter(p.share, 1, p.arrived) {
			return nil
		}
		p.pending.leave(p.share, p.weight)
	}
	return errOverloaded()
}

func errOverloaded() *pb.Error {
	return pb.Errorf(pb.Code_CODE_OVERLOADED, "this node has more work than it can do; wait a second and send less")
}

func (s *Server) submitted(p *pass) {
	if p.pending != s.gates.control {
		s.gates.work.leave(p.share, 1)
	}
}

// smallAnswer is sent whatever else is waiting to be.
const smallAnswer = 4 << 10

// answered returns the response to send, and counts its size as unsent until the caller takes it off.
// The result of a read is shed if too much is unsent already: held is the client's own part of that.
func (s *Server) answered(p *pass, response *pb.Response, held int) (_ *pb.Response, size int) {
	p.pending.leave(p.share, p.weight)
	size = response.SizeVT()
	if size > smallAnswer && !p.writes && (held > limits.StreamUnsentBytes || s.unsent.Load() > limits.NodeUnsentBytes) {
		response = pb.Errorf(pb.Code_CODE_OVERLOADED, "answers are waiting to be read; read faster or ask for less at once").Response()
		size = response.SizeVT()
	}
	s.unsent.Add(int64(size))
	p.tally.observe(response.GetError().GetCode(), journeyOf(p, response, s.config.Region), time.Since(p.arrived))
	return response, size
}

// call serves one request on the caller's goroutine, and gives the response to deliver.
func (s *Server) call(ctx context.Context, caller *pb.Credential, request *pb.Request, deliver func(*pb.Response)) {
	if request.Writes() && s.thaw.abandoned(ctx) {
		deliver(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the call ended before the write began").Response())
		return
	}
	if refusal := s.keyring.Recheck(caller); refusal != nil { // its body may have taken half a minute to arrive
		deliver(refusal.Response())
		return
	}
	p, refusal := s.admit(caller, request, time.Now())
	if refusal != nil {
		deliver(refusal.Response())
		return
	}
	replies := make(chan *pb.Response, 1)
	s.config.Backend.Submit(caller.Name, []*pb.Request{request}, func(response *pb.Response) { replies <- response.CloneVT() })
	s.submitted(&p)
	finish := func(reply *pb.Response, deliver func(*pb.Response)) {
		response, size := s.answered(&p, reply, 0)
		defer s.unsent.Add(-int64(size))
		deliver(response)
	}
	select {
	case reply := <-replies:
		// A read may have waited, and must not show what was written after its caller was revoked.
		if refusal := s.keyring.Recheck(caller); refusal != nil && !p.writes {
			reply = refusal.Response()
		}
		finish(reply, deliver)
	case <-ctx.Done():
		// The backend still works on it, so it keeps its place.
		go func() { finish(<-replies, func(*pb.Response) {}) }()
		refusal := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the call ended before its answer came")
		refusal.OutcomeUnknown = p.writes
		deliver(refusal.Response())
	}
}
