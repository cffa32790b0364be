package api

import (
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A request within both of these is decoded at once, since that costs no more than to ask whether it may be.
const (
	lightBytes = 16 << 10
	lightItems = 16
)

var (
	unreadCommit = &pb.Request_Commit{Commit: &pb.CommitRequest{}}
	errExpired   = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the request expired before this node had read it; try again")
)

// admitEncoded is admit for a caller's protobuf.
//
// A batch of 8 MB can name four million tenants to move. If it were decoded first and found forbidden afterwards,
// any token could have a node make garbage faster than it collects it. So a request that is not light is authorized,
// and its memory reserved, on the strength of its head.
func (s *Server) admitEncoded(caller *pb.Credential, encoded []byte) (pass, *pb.Error) {
	outline, refusal := validate.Measure(encoded)
	if refusal != nil {
		return s.passFor(caller, &pb.Request{Id: outline.ID}, 0), refusal
	}
	if outline.IsExpiredCommit() { // In an overload most have expired in their sockets.
		return s.passFor(caller, &pb.Request{Id: outline.ID, Body: unreadCommit}, 0), errExpired
	}
	if len(encoded) <= lightBytes && outline.Messages+outline.Strings <= lightItems {
		request, refusal := outline.Decode()
		if refusal != nil {
			return s.passFor(caller, request, 0), refusal
		}
		return s.admit(caller, request, len(encoded))
	}
	head := s.passFor(caller, outline.Head(), len(encoded))
	head.held.Bytes += quota.ListWeight(outline.Messages, outline.Strings)
	if refusal := auth.Authorize(caller, head.request); refusal != nil {
		return head, refusal
	}
	if !s.memoryOf(&head).Reserve(head.held) {
		return head, errNoMemory
	}
	request, refusal := outline.Decode()
	if s.memoryOf(&head).Release(head.held); refusal != nil {
		return head, refusal
	}
	return s.admit(caller, request, len(encoded))
}
