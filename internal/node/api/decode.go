package api

import (
	"context"

	"tidewell.dev/homeport/internal/core/quota"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A request within both of these is decoded at once, since that costs no more than to ask whether it may be.
const (
	lightBytes = 16 << 10
	lightItems = 16
)

// decode turns a caller's protobuf into a request, which may lack all but its id if it is refused.
//
// A batch of 8 MB can name four million tenants to move. If it were decoded first and found forbidden afterwards,
// any token could have a node make garbage faster than it collects it. So a request that is not light is authorized,
// and its memory reserved, on the strength of its head. Server.admit judges the whole of it afterwards.
func (s *Server) decode(ctx context.Context, caller *pb.Credential, encoded []byte) (request *pb.Request, refusal *pb.Error) {
	outline, refusal := validate.Measure(encoded)
	switch {
	case refusal != nil:
		request = &pb.Request{Id: outline.ID}
	case len(encoded) <= lightBytes && outline.Messages+outline.Strings <= lightItems:
		request, refusal = outline.Decode()
	case ctx.Err() != nil: // Its connection is no longer charged for these bytes, so they must be let go of soon.
		request, refusal = &pb.Request{Id: outline.ID}, errGone
	default:
		request, refusal = s.decodeHeavy(caller, &outline, len(encoded))
	}
	if refusal != nil {
		s.meter.tallyOf(request).count(refusal.Code)
	}
	return request, refusal
}

func (s *Server) decodeHeavy(caller *pb.Credential, outline *validate.Outline, encoded int) (*pb.Request, *pb.Error) {
	head := outline.Head()
	if refusal := auth.Authorize(caller, head); refusal != nil {
		return head, refusal
	}
	p := pass{operator: fromOperator(caller, head), writes: head.Writes()}
	p.held = quota.Holding{Payer: payerOf(caller, head), Bytes: quota.Weight(head, encoded) + quota.ListWeight(outline.Messages, outline.Strings)}
	if !p.operator && s.time.farOverdrawn(&p, s.now()) {
		return head, errNoTime
	}
	if !s.memoryOf(&p).Reserve(p.held) {
		return head, errNoMemory
	}
	defer s.memoryOf(&p).Release(p.held)
	return outline.Decode()
}
