package api

import (
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// mostLentBytes bounds an answer that is delivered from the backend's own memory. It fits in any server's buffer, so
// the delivery cannot wait for the caller.
const mostLentBytes = 2 << 10

// loneAttempt is what came of trying a lone read at once. See at_once.go.
type loneAttempt struct {
	tried, delivered bool
	// made is an answer that has yet to be delivered.
	made *pb.Response
}

// callAtOnce tries a lone request if that is a brief read. A bulky answer is left for its quota account to pay for.
func (s *Server) callAtOnce(l *lone, deliver func(*pb.Response)) (a loneAttempt) {
	if s.reader == nil || l.request == nil || !s.mayTry(l.caller, l.request) || !s.beginAtOnce(l.turn) {
		return a
	}
	began, size := l.arrived.Add(l.turn.Waited()), 0
	finish := func(response *pb.Response) {
		l.consumed()
		if refusal := s.keyring.Recheck(l.caller); refusal != nil {
			response = refusal.Response()
		}
		p := pass{tally: s.meter.tallyOf(l.request), hasToken: hasToken(l.request)}
		p.trace = requestTrace{id: l.id, tenant: l.request.Tenant()}
		now := s.now()
		p.tally.observe(response.GetError().GetCode(), journeyOf(&p, response, s.config.Region), now.Sub(began))
		s.conclude(l.caller, &p, response, now.Sub(l.arrived))
		deliver(response)
		a.delivered = true
	}
	s.tryReads([]*pb.Request{l.request}, func(response *pb.Response) bool {
		s.endAtOnce(l.turn)
		if response == reads.AwaitsDisk {
			return false
		}
		size = response.SizeVT()
		a.tried = true
		switch {
		case response == nil:
		case size <= mostLentBytes:
			finish(response)
		default:
			a.made = response.CloneVT()
			a.made.Id = 0 // which is its place in a batch of one
		}
		return false
	})
	if a.made != nil && size < bulkyAnswer {
		l.from.Hold(loneCopies * size)
		defer l.from.Hold(-loneCopies * size)
		finish(a.made)
	}
	return a
}

// decodeIfRead returns nil unless a request may be worth trying at once. Its bytes must never change.
func (s *Server) decodeIfRead(encoded []byte) *pb.Request {
	if !s.looksBrief(encoded) {
		return nil
	}
	return new(validate.Room).Decode(encoded)
}
