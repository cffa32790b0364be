package api

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var changesField = (&pb.Request{}).ProtoReflect().Descriptor().Fields().ByName("changes")

// changesOverGRPC serves the change feed as one unary call after another. So each page is authorized and charged like
// any request, and the next is not read until gRPC has taken the last.
func (s *Server) changesOverGRPC(_ any, stream grpc.ServerStream) error {
	ctx := stream.Context()
	var body codec.Frame
	if err := inTime(ctx, func() error { return stream.RecvMsg(&body) }); err != nil {
		return err
	}
	for first := true; ; first = false {
		var (
			page any
			next string
			err  error
		)
		s.callOverGRPC(ctx, changesField, body, first, func(response *pb.Response) {
			next = response.GetChanges().GetNext()
			page, err = s.unaryAnswer(ctx, response)
		})
		if err == nil {
			err = inTime(ctx, func() error { return stream.SendMsg(page) })
		}
		if err != nil {
			return err
		}
		body = following(body, next)
	}
}

// following returns the request for the page after the one that a valid request has been given.
func following(body []byte, next string) []byte {
	q := &pb.ChangesRequest{}
	_ = q.UnmarshalVT(body) // It has been decoded before.
	q.Cursor, q.WaitMs = next, cmp.Or(q.WaitMs, uint32(limits.FeedWait.Milliseconds()))
	return codec.Encode(q)
}

// inTime gives up on a caller that neither sends nor reads. The transfer ends once the stream's handler has returned.
func inTime(ctx context.Context, transfer func() error) error {
	ended, tooLate := make(chan error, 1), time.NewTimer(limits.TransferTime)
	defer tooLate.Stop()
	go func() { ended <- transfer() }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return statusOf(errGone)
	case <-tooLate.C:
		return statusOf(pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"the stream stood still for %v; call again with the last page's next", limits.TransferTime))
	}
}
