package api

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	health "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func codeOf(err error) pb.Code {
	for _, detail := range status.Convert(err).Details() {
		return detail.(*pb.Error).Code
	}
	return 0
}

func TestUnaryCallsTakeTheSamePathAsTheRest(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }))
	homeport := pb.NewHomeportClient(dial(t, s))
	for _, c := range []struct {
		token, tenant, key string
		want               pb.Code
	}{
		{tenantToken, "acme", "k", 0},
		{tenantToken, "rival", "k", pb.Code_CODE_FORBIDDEN},
		{adminToken, "acme", "..", pb.Code_CODE_INVALID},
		{"a guess", "acme", "k", pb.Code_CODE_UNAUTHENTICATED},
	} {
		answer, err := homeport.Get(bearing(t, c.token), &pb.GetRequest{Tenant: c.tenant, Key: c.key})
		if codeOf(err) != c.want || (c.want == 0) != (string(answer.GetValue()) == "1") {
			t.Errorf("%v gave %v, %v", c, answer, err)
		}
	}
	if got, want := len(s.service().Methods), len(pb.Homeport_ServiceDesc.Methods); got != want {
		t.Errorf("%d of %d unary methods are served", got, want)
	}
}

func TestEveryCodeHasAStatus(t *testing.T) {
	if len(statuses) != len(pb.Code_name)-1 {
		t.Error("some code has no status")
	}
}

func TestReflectionDescribesTheService(t *testing.T) {
	s, _ := start(t, &script{})
	stream := must(reflectionpb.NewServerReflectionClient(dial(t, s)).ServerReflectionInfo(t.Context()))
	ask := &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "homeport.v1.Homeport"}
	if err := stream.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: ask}); err != nil {
		t.Fatal(err)
	}
	if answer := must(stream.Recv()); len(answer.GetFileDescriptorResponse().GetFileDescriptorProto()) == 0 {
		t.Errorf("got %v", answer)
	}
}

func TestStrangersGetOnlyAFewStreamsAtOnce(t *testing.T) {
	s, _ := start(t, &script{})
	reflection := reflectionpb.NewServerReflectionClient(dial(t, s))
	ask := func(ctx context.Context) error {
		stream := must(reflection.ServerReflectionInfo(ctx))
		_ = stream.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{}})
		_, err := stream.Recv()
		return err
	}
	ctx, leave := context.WithCancel(t.Context())
	for range limits.TokenlessCalls {
		must(0, ask(ctx))
	}
	if err := ask(ctx); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("one stream too many gave %v", err)
	}
	for leave(); ask(t.Context()) != nil; {
		time.Sleep(time.Millisecond)
	}
}

// exchangeOn opens a stream and sends one batch.
func exchangeOn(t *testing.T, s *Server, token string, requests ...*pb.Request) pb.Homeport_ExchangeClient {
	stream := must(pb.NewHomeportClient(dial(t, s)).Exchange(bearing(t, token)))
	if err := stream.Send(&pb.RequestBatch{Requests: requests}); err != nil {
		t.Fatal(err)
	}
	return stream
}

func TestOneBadRequestDoesNotSpoilItsBatch(t *testing.T) {
	backend := answering(func(*pb.Request) *pb.Response { return record([]byte("1")) })
	s, _ := start(t, backend)
	huge := &pb.CommitRequest{Tenant: "acme", Ops: make([]*pb.Op, limits.CommitOps+1)}
	stream := exchangeOn(t, s, tenantToken, get(7, "acme"), get(7, "acme"), get(8, "rival"), &pb.Request{Id: 9, Body: &pb.Request_Commit{Commit: huge}})
	_ = stream.CloseSend()
	want := map[uint64]pb.Code{7: 0, 8: pb.Code_CODE_FORBIDDEN, 9: pb.Code_CODE_TOO_LARGE}
	answers := 0
	for batch, err := stream.Recv(); !errors.Is(err, io.EOF); batch, err = stream.Recv() {
		for _, response := range must(batch, err).Responses {
			answers++
			if code, asked := want[response.Id]; !asked || response.GetError().GetCode() != code {
				t.Errorf("got %v", response)
			}
		}
	}
	if answers != 4 || backend.submitted.Load() != 2 {
		t.Errorf("%d answers, of which the backend gave %d", answers, backend.submitted.Load())
	}
}

func TestOnlyACommitThatHasExpiredIsRefusedUnread(t *testing.T) {
	backend := answering(func(*pb.Request) *pb.Response { return record([]byte("1")) })
	s, _ := start(t, backend)
	commit := func(id uint64, expiry int64) *pb.Request {
		r := &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "a", Value: []byte("1")}}}
		return &pb.Request{Id: id, Expiry: expiry, Body: &pb.Request_Commit{Commit: r}}
	}
	read := get(4, "acme")
	read.Expiry = 1
	stream := exchangeOn(t, s, tenantToken, commit(1, 1), commit(2, 1<<62), commit(3, 0), read)
	_ = stream.CloseSend()
	for batch, err := stream.Recv(); !errors.Is(err, io.EOF); batch, err = stream.Recv() {
		for _, response := range must(batch, err).Responses {
			e := response.GetError()
			if refused := e.GetCode() == pb.Code_CODE_UNAVAILABLE && !e.OutcomeUnknown; refused != (response.Id == 1) {
				t.Errorf("got %v", response)
			}
		}
	}
	if backend.submitted.Load() != 3 {
		t.Errorf("the backend was given %d requests", backend.submitted.Load())
	}
}

// holding returns a backend that leaves each reply to the test.
func holding() (*script, chan func(*pb.Response)) {
	held := make(chan func(*pb.Response), 1000)
	return &script{serve: func(_ *pb.Request, reply func(*pb.Response)) { held <- reply }}, held
}

func TestRevocationEndsAnOpenStream(t *testing.T) {
	backend, held := holding()
	s, _ := start(t, backend)
	waiting, idle := exchangeOn(t, s, tenantToken, get(1, "acme")), exchangeOn(t, s, tenantToken)
	reply := <-held
	must(idle.Recv())
	backend.revoked.Store(true)
	reply(record([]byte("1")))
	_ = idle.Send(&pb.RequestBatch{Requests: []*pb.Request{get(2, "acme")}})
	for _, stream := range []pb.Homeport_ExchangeClient{waiting, idle} {
		if batch, err := stream.Recv(); status.Code(err) != codes.Unauthenticated {
			t.Errorf("got %v, %v", batch, err)
		}
	}
	if backend.submitted.Load() != 1 {
		t.Error("the backend saw a request made after the revocation")
	}
}

func TestClientThatDoesNotReadHoldsBoundedMemoryAndNeverTheBackend(t *testing.T) {
	backend, held := holding()
	s, _ := start(t, backend)
	requests := make([]*pb.Request, 1000)
	for i := range requests {
		requests[i] = get(uint64(i), "acme")
	}
	stream := exchangeOn(t, s, adminToken, requests...)
	document := make([]byte, limits.RecordBytes)
	for range requests {
		(<-held)(record(document))
	}
	if unsent := s.memory.Held(); unsent > memoryBytes/2+2*limits.RecordBytes {
		t.Errorf("%d bytes are unsent", unsent)
	}
	for answers := 0; answers < len(requests); {
		answers += len(must(stream.Recv()).Responses)
	}
	for s.memory.Held() != 0 {
		time.Sleep(time.Millisecond)
	}
}

func TestShutdownLetsRequestsFinish(t *testing.T) {
	backend, held := holding()
	s, shutdown := start(t, backend)
	stream := exchangeOn(t, s, adminToken, get(1, "acme"))
	reply := <-held
	go shutdown()
	<-s.draining.Done()
	_ = stream.Send(&pb.RequestBatch{Requests: []*pb.Request{get(2, "acme")}})
	if late := must(stream.Recv()).Responses[0]; late.GetError().GetCode() != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("a late request got %v", late)
	}
	reply(record([]byte("1")))
	if early := must(stream.Recv()).Responses[0]; early.GetGet() == nil {
		t.Errorf("a request under way got %v", early)
	}
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Errorf("the stream ended with %v", err)
	}
}

func decode(encoded []byte) (*pb.Request, *pb.Error) {
	outline, refusal := validate.Measure(encoded)
	if refusal != nil {
		return nil, refusal
	}
	return outline.Decode()
}

// FuzzBatch checks that whatever is admitted is still the same request when it is passed on.
func FuzzBatch(f *testing.F) {
	requests := []*pb.Request{
		{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{
			Key: "k", Value: []byte(awkward), IfMatch: new("e"),
		}}}}},
		{Body: &pb.Request_Move{Move: &pb.MoveRequest{To: pb.West, Tenants: []string{"acme"}}}},
	}
	for _, kind := range requestKinds() {
		request := &pb.Request{Id: 3}
		body := request.ProtoReflect().Mutable(kind).Message()
		if tenant := kind.Message().Fields().ByName("tenant"); tenant != nil {
			body.Set(tenant, protoreflect.ValueOf("acme"))
		}
		requests = append(requests, request)
	}
	for _, request := range requests {
		f.Add(must((&pb.RequestBatch{Requests: []*pb.Request{request, get(1, "acme")}}).MarshalVT()))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded, _ := validate.Batch(nil, data)
		for _, bytes := range encoded {
			request, refusal := decode(bytes)
			if refusal != nil || validate.Request(request) != nil {
				continue
			}
			again, refusal := decode(must(request.MarshalVT()))
			if refusal != nil || validate.Request(again) != nil || again.Id != request.Id || again.Tenant() != request.Tenant() {
				t.Errorf("%v is admitted, but would reach another node as %v, %v", request, again, refusal)
			}
		}
	})
}

func TestNoCompressedCallIsTaken(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }))
	channel, ctx := dial(t, s), bearing(t, tenantToken)
	homeport := pb.NewHomeportClient(channel)
	for name, want := range map[string]codes.Code{encoding.Identity: codes.OK, gzip.Name: codes.Unimplemented} {
		option, get := grpc.UseCompressor(name), &pb.GetRequest{Tenant: "acme", Key: "k"}
		_, unary := homeport.Get(ctx, get, option)
		_, probe := health.NewHealthClient(channel).Check(ctx, &health.HealthCheckRequest{}, option)
		stream := must(homeport.Exchange(ctx, option))
		_ = stream.Send(&pb.RequestBatch{Requests: []*pb.Request{{Body: &pb.Request_Get{Get: get}}}}) // Recv has its error.
		_, streamed := stream.Recv()
		for _, err := range []error{unary, probe, streamed} {
			if status.Code(err) != want {
				t.Errorf("with the encoding %s, got %v; want %v", name, err, want)
			}
		}
	}
}
