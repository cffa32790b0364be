package api

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// Fixed windows also turn off gRPC's pings for measuring the link, which are packets too.
	streamWindowBytes     = 2 << 20
	connectionWindowBytes = 16 << 20
	socketBufferBytes     = 64 << 10
	streamsPerConnection  = 256
)

func (s *Server) newGRPC() *grpc.Server {
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(codec.Proto{}), grpc.InTapHandle(s.screen),
		grpc.MaxRecvMsgSize(limits.BatchBytes), grpc.MaxHeaderListSize(limits.HeaderBytes),
		grpc.MaxConcurrentStreams(streamsPerConnection), grpc.ConnectionTimeout(limits.HeaderTime),
		grpc.StaticStreamWindowSize(streamWindowBytes), grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(socketBufferBytes), grpc.WriteBufferSize(socketBufferBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: limits.IdleTime, Time: limits.IdleTime, Timeout: limits.TransferTime}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: limits.HeaderTime / 2, PermitWithoutStream: true}),
	}
	if s.config.TLS != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(s.config.TLS)))
	}
	server := grpc.NewServer(options...)
	server.RegisterService(s.service(), nil)
	reflection.Register(server)
	return server
}

// service is the generated description with other handlers. Each unary method is the Request whose
// body is its input, so that it takes the same path as every other request.
func (s *Server) service() *grpc.ServiceDesc {
	service := pb.Homeport_ServiceDesc
	service.Streams = []grpc.StreamDesc{{StreamName: "Exchange", ServerStreams: true, ClientStreams: true, Handler: s.exchange}}
	service.Methods = nil
	methods := pb.File_proto_homeportv1_homeport_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		for _, field := range requestKinds() {
			if field.Message() == method.Input() {
				service.Methods = append(service.Methods, grpc.MethodDesc{MethodName: string(method.Name()), Handler: s.unary(field)})
			}
		}
	}
	return &service
}

// requestKinds returns the fields of a Request that can be its body.
func requestKinds() (kinds []protoreflect.FieldDescriptor) {
	fields := (&pb.Request{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for i := range fields.Len() {
		kinds = append(kinds, fields.Get(i))
	}
	return kinds
}

type tokenKey struct{}

// screen turns a stranger away on seeing the headers, before a byte of the message is kept.
func (s *Server) screen(ctx context.Context, call *tap.Info) (context.Context, error) {
	if !strings.HasPrefix(call.FullMethodName, "/"+pb.Homeport_ServiceDesc.ServiceName+"/") {
		return s.tolerate(ctx)
	}
	token, _, refusal := s.authenticate(strings.Join(call.Header.Get("authorization"), ","))
	if refusal != nil {
		return nil, statusOf(refusal)
	}
	return context.WithValue(ctx, tokenKey{}, token), nil
}

// tolerate lets in a call that needs no token: reflection, like the OpenAPI document, is public.
// Each could hold a whole message's worth of memory, so they are few and short.
func (s *Server) tolerate(ctx context.Context) (context.Context, error) {
	if s.tokenless.Add(1) > limits.TokenlessCalls {
		s.tokenless.Add(-1)
		return nil, statusOf(errOverloaded())
	}
	ctx, cancel := context.WithTimeout(ctx, limits.TransferTime)
	context.AfterFunc(ctx, func() {
		cancel()
		s.tokenless.Add(-1)
	})
	return ctx, nil
}

// caller returns the credential of a call that passed the screen, as it is now.
func (s *Server) caller(ctx context.Context) (*pb.Credential, *pb.Error) {
	return s.keyring.Identify(ctx.Value(tokenKey{}).(auth.Hash))
}

func (s *Server) unary(field protoreflect.FieldDescriptor) grpc.MethodHandler {
	return func(_ any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (answer any, err error) {
		var body codec.Frame
		if err := receive(&body); err != nil {
			return nil, err
		}
		caller, refusal := s.caller(ctx)
		if refusal != nil {
			return nil, statusOf(refusal)
		}
		request, refusal := validate.Decode(protowire.AppendBytes(protowire.AppendTag(nil, field.Number(), protowire.BytesType), body))
		if refusal != nil {
			s.meter.unknown.count(refusal.Code)
			return nil, statusOf(refusal)
		}
		s.call(ctx, caller, request, func(response *pb.Response) {
			if response.AnsweredBy.Valid() {
				_ = grpc.SetHeader(ctx, metadata.Pairs("homeport-answered-by", response.AnsweredBy.Name())) // As below.
			}
			if response.Unconfirmed {
				_ = grpc.SetHeader(ctx, metadata.Pairs("homeport-unconfirmed", "true")) // Fails only if the caller has left.
			}
			if refusal := response.GetError(); refusal != nil {
				err = statusOf(refusal)
			} else {
				answer = response.Message()
			}
		})
		return answer, err
	}
}
