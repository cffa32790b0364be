package api

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/gate"
	"tidewell.dev/homeport/internal/node/api/validate"
)

// tolerate lets in a call that needs no token: reflection, like the OpenAPI document, is public.
// Such calls are few and short.
func (s *Server) tolerate(ctx context.Context) (context.Context, error) {
	if s.tokenless.Add(1) > limits.TokenlessCalls {
		s.tokenless.Add(-1)
		return nil, statusOf(errNoMemory)
	}
	ctx, cancel := context.WithTimeout(ctx, limits.TransferTime)
	context.AfterFunc(ctx, func() {
		cancel()
		s.tokenless.Add(-1)
	})
	return ctx, nil
}

// guardedRegistrar registers gRPC's reflection service so that it sees only guardedStreams.
type guardedRegistrar struct{ *grpc.Server }

func registerReflection(server *grpc.Server) {
	options := reflection.ServerOptions{Services: server}
	grpc_reflection_v1.RegisterServerReflectionServer(guardedRegistrar{server}, reflection.NewServerV1(options))
	grpc_reflection_v1alpha.RegisterServerReflectionServer(guardedRegistrar{server}, reflection.NewServer(options))
}

func (r guardedRegistrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	guarded, stream := *service, service.Streams[0]
	handle := stream.Handler
	stream.Handler = func(server any, stream grpc.ServerStream) error {
		from := connectionOf(stream.Context())
		turn := from.raw.NewTurn()
		defer turn.End()
		return handle(server, guardedStream{stream, from, turn})
	}
	guarded.Streams = []grpc.StreamDesc{stream}
	r.Server.RegisterService(&guarded, implementation)
}

// guardedStream keeps a stranger's questions small, since each answer repeats its question. Each is answered in a turn.
type guardedStream struct {
	grpc.ServerStream
	from *grpcConnection
	turn *gate.Turn
}

func (s guardedStream) RecvMsg(question any) error {
	var frame codec.Frame
	if err := s.ServerStream.RecvMsg(&frame); err != nil {
		return err
	}
	if len(frame) > limits.OpaqueBytes {
		return statusOf(validate.TooLarge("a question for reflection may take %d bytes", limits.OpaqueBytes))
	}
	if !s.from.raw.Begin(s.turn) {
		return statusOf(errGone)
	}
	callOf(s.Context()).consumed(len(frame))
	return proto.Unmarshal(frame, question.(proto.Message))
}

// SendMsg counts an answer until its connection closes, since nothing says when the stranger has taken it.
func (s guardedStream) SendMsg(answer any) error {
	s.from.raw.Hold(proto.Size(answer.(proto.Message)))
	s.turn.End()
	return s.ServerStream.SendMsg(answer)
}
