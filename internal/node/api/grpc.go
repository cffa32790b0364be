package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/node/api/tracing"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// Fixed windows also turn off gRPC's pings for measuring the link, which are packets too.
	streamWindowBytes     = 2 << 20
	connectionWindowBytes = 16 << 20
	// gRPC takes a buffer for writing from a pool, and only while it writes. One for reading is part of conn.QuietBytes.
	readBufferBytes  = 8 << 10
	writeBufferBytes = 64 << 10
	// A client holds back any call beyond streamsPerConnection, without a word. So calls that last cannot take them all.
	streamsPerConnection = limits.LastingCalls + 64
	// So many goroutines serve one call after another, and any further call gets its own.
	// A new one must grow its stack.
	callWorkers = 128
	// envelopeBytes has room for the tags and the id around a unary call's message.
	envelopeBytes = 20
)

func (s *Server) newGRPC() *grpc.Server {
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(codec.Proto{}), grpc.InTapHandle(s.tap), grpc.StreamInterceptor(countStream),
		experimental.BufferPool(framePool()), grpc.NumStreamWorkers(callWorkers),
		grpc.MaxRecvMsgSize(limits.BatchBytes), grpc.MaxHeaderListSize(limits.HeaderBytes),
		grpc.MaxConcurrentStreams(streamsPerConnection), grpc.ConnectionTimeout(limits.HeaderTime),
		grpc.StaticStreamWindowSize(streamWindowBytes), grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(0), grpc.WriteBufferSize(writeBufferBytes), // A grpcConnection has the buffer for reading.
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: limits.IdleTime, Time: limits.IdleTime, Timeout: limits.TransferTime}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: limits.HeaderTime / 2, PermitWithoutStream: true}),
	}
	security := insecure.NewCredentials()
	if s.config.TLS != nil {
		security = credentials.NewTLS(withFrames(s.config.TLS))
	}
	server := grpc.NewServer(append(options, grpc.Creds(countingCredentials{security, s}))...)
	server.RegisterService(s.service(), nil)
	server.RegisterService(s.healthService(), nil)
	registerReflection(server)
	return server
}

func withFrames(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{frames.Protocol} // gRPC adds its own
	return config
}

// service is the generated description with other handlers. Each unary method is the Request whose
// body is its input, so that it takes the same path as every other request.
func (s *Server) service() *grpc.ServiceDesc {
	service := pb.Homeport_ServiceDesc
	service.Streams = []grpc.StreamDesc{
		{StreamName: "Exchange", ServerStreams: true, ClientStreams: true, Handler: s.exchangeOverGRPC},
		{StreamName: "Changes", ServerStreams: true, Handler: s.changesOverGRPC},
	}
	service.Methods = nil
	methods := pb.File_homeportv1_homeport_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		for _, field := range requestKinds() {
			if field.Message() == method.Input() && !method.IsStreamingServer() {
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

// tap is the first that we hear of a call. gRPC reads no further frame of the connection until it returns.
func (s *Server) tap(ctx context.Context, call *tap.Info) (context.Context, error) {
	ctx, err := s.screen(ctx, call)
	if err != nil {
		return nil, err
	}
	connectionOf(ctx).newest.traceparent = tracing.Of(call.Header[tracing.Header])
	connectionOf(ctx).closeAfterFreeze()
	bytes := grpcCallBytes
	if call.FullMethodName == pb.Homeport_Exchange_FullMethodName {
		bytes = grpcStreamBytes
	}
	return connectionOf(ctx).accept(ctx, bytes+len(call.FullMethodName)+conn.HeadersBytes(call.Header)), nil
}

// screen turns a stranger away on seeing the headers, before a byte of the message is kept.
func (s *Server) screen(ctx context.Context, call *tap.Info) (context.Context, error) {
	if len(call.Header) > limits.HeaderFields {
		return nil, statusOf(validate.TooLarge("a call's metadata may have %d names", limits.HeaderFields))
	}
	if len(call.FullMethodName) > longestPath {
		return nil, statusOf(validate.TooLarge("a call's path may have %d bytes", longestPath))
	}
	// All that HTTP has in headers of its own is in the messages here.
	none := func(string) bool { return false }
	names := slices.AppendSeq(make([]string, 0, 16), maps.Keys(call.Header))
	if refusal := cmp.Or(validate.Headers(names, none), validate.Guards(names, false, none)); refusal != nil {
		return nil, statusOf(refusal)
	}
	if !strings.HasPrefix(call.FullMethodName, "/"+pb.Homeport_ServiceDesc.ServiceName+"/") {
		if refusal := s.revocationOf(connectionOf(ctx).raw); refusal != nil { // so that the connection stays idle, and is closed for that
			return nil, statusOf(refusal)
		}
		return s.tolerate(ctx)
	}
	token, _, refusal := s.authenticate(ctx, connectionOf(ctx).raw, strings.Join(call.Header.Get("authorization"), ","))
	if refusal != nil {
		return nil, statusOf(refusal)
	}
	return context.WithValue(ctx, tokenKey{}, token), nil
}

// caller returns the credential of a call that passed the screen, as it is now.
func (s *Server) caller(ctx context.Context) (*pb.Credential, *pb.Error) {
	if shared, is := ctx.Value(tokenKey{}).(*sharedStream); is {
		return shared.holder.Load(), nil
	}
	return s.keyring.Identify(ctx.Value(tokenKey{}).(auth.Hash))
}

func (s *Server) exchangeOverGRPC(_ any, stream grpc.ServerStream) error {
	from := connectionOf(stream.Context())
	err := s.exchange(stream.Context(), grpcWire{stream, callOf(stream.Context())}, from.raw, from.raw.NewTurn())
	switch refusal, ours := errors.AsType[*pb.Error](err); {
	case refusal == errAllAnswered:
		return nil
	case ours:
		return statusOf(refusal)
	}
	return err
}

// grpcWire is an Exchange stream as a wire.
type grpcWire struct {
	stream grpc.ServerStream
	*grpcCall
}

func (w grpcWire) receive(batch *codec.Frame) error { return w.stream.RecvMsg(batch) }
func (w grpcWire) send(p *parcel) error             { return w.stream.SendMsg(p.buffer(w.grpcCall)) }

func (s *Server) unary(field protoreflect.FieldDescriptor) grpc.MethodHandler {
	return func(_ any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (answer any, err error) {
		call, err := beginCall(ctx)
		if err != nil {
			return nil, err
		}
		defer call.served()
		var received codec.Frame
		if err := receive(&received); err != nil {
			return nil, err
		}
		body := received
		received = nil // gRPC may keep the pointer for as long as the call waits
		s.callOverGRPC(ctx, field, body, true, func(response *pb.Response) { answer, err = s.unaryAnswer(ctx, response) })
		return answer, err
	}
}

// callOverGRPC serves the request that has this body. If the call has received that, it is charged for it until its turn.
func (s *Server) callOverGRPC(
	ctx context.Context, field protoreflect.FieldDescriptor, body []byte, received bool, deliver func(*pb.Response),
) {
	call := callOf(ctx)
	call.id = cmp.Or(call.id, pb.NewRequestID())
	from := call.from.raw
	size, turn := len(body), from.NewTurn()
	if !from.Begin(turn) {
		deliver(errGone.Response())
		return
	}
	defer turn.End()
	if received {
		call.consumed(size)
	}
	caller, refusal := s.caller(ctx)
	if refusal != nil {
		deliver(refusal.Response())
		return
	}
	encoded := make([]byte, 0, len(body)+len(call.traceparent)+envelopeBytes)
	encoded = protowire.AppendBytes(protowire.AppendTag(encoded, field.Number(), protowire.BytesType), body)
	encoded = pb.AppendLabels(encoded, call.id, call.traceparent)
	admit := func() (pass, *pb.Error) {
		p, refusal := s.admitEncoded(caller, encoded)
		if refusal == nil && isLongPoll(p.request) && !call.mayLast() {
			s.memoryOf(&p).Release(p.held)
			return p, errTooManyLasting
		}
		return p, refusal
	}
	s.call(ctx, lone{
		caller: caller, from: from, turn: turn, request: s.decodeIfRead(encoded), bytes: size, admit: admit, consumed: func() { encoded = nil },
		id: call.id, unfrozenPeriod: call.unfrozenPeriod, overdue: received && from.Overdue(call.lastArrival()),
	}, deliver)
}

func (s *Server) unaryAnswer(ctx context.Context, response *pb.Response) (any, error) {
	if response.AnsweredBy.Valid() {
		_ = grpc.SetHeader(ctx, metadata.Pairs("homeport-answered-by", response.AnsweredBy.Name())) // As below.
	}
	if response.Unconfirmed {
		// A stream has headers only before its first page.
		response.MarkBody()
		_ = grpc.SetHeader(ctx, metadata.Pairs("homeport-unconfirmed", "true")) // Fails only if the caller has left.
	}
	if refusal := response.GetError(); refusal != nil {
		return nil, refuseCall(ctx, refusal)
	}
	to, body := connectionOf(ctx).raw, response.Message().(encodable)
	size := body.SizeVT()
	if size >= bulkyAnswer && to.Crowded() {
		return nil, refuseCall(ctx, errNoMemory)
	}
	_ = grpc.SetHeader(ctx, callOf(ctx).idMetadata()) // As above.
	p := newParcel(to)
	p.encode(body, size)
	return p.handOver().buffer(callOf(ctx)), nil
}

// refuseCall gives the request's id in the trailers. A header would keep a stock client from retrying.
func refuseCall(ctx context.Context, refusal *pb.Error) error {
	call := callOf(ctx)
	_ = grpc.SetTrailer(ctx, call.idMetadata()) // Fails only if the caller has left.
	refusal = refusal.CloneVT()
	refusal.RequestId = call.id.String()
	return statusOf(refusal)
}

func (call *grpcCall) idMetadata() metadata.MD {
	return metadata.MD{"homeport-request-id": {call.id.String()}}
}
