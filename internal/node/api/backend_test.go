package api

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	memoryBytes = 64 << 20
	adminToken  = "admin"
	opsToken    = "an admin's, which can be revoked"
	tenantToken = "acme's"
)

// script is a backend that answers when and how a test says. The tests under test/ have the real one.
type script struct {
	serve     func(request *pb.Request, reply func(*pb.Response))
	submitted atomic.Int64
	revoked   atomic.Bool
	avoided   atomic.Bool
	// prompt says that serve replies before it returns. Otherwise reads must wait, and are served once they are posted.
	prompt bool
}

func (s *script) Soon(f func())    { go f() }
func (s *script) Ready() bool      { return true }
func (s *script) CutOff() bool     { return false }
func (s *script) Behind() []uint32 { return nil }
func (s *script) Avoided() bool    { return s.avoided.Load() }

func (s *script) Credential(hash auth.Hash) (*pb.Credential, bool) {
	if hash == auth.HashOf(opsToken) && !s.revoked.Load() {
		return &pb.Credential{Name: "ops", Role: auth.Admin, SecretHash: hash[:]}, true
	}
	if hash != auth.HashOf(tenantToken) || s.revoked.Load() {
		return nil, true
	}
	return &pb.Credential{Name: "shop", Role: auth.Tenant, Tenant: "acme", SecretHash: hash[:]}, true
}

func (s *script) Submit(_ string, requests []*pb.Request, reply func(*pb.Response)) {
	for _, request := range requests {
		s.submitted.Add(1)
		s.serve(request, func(response *pb.Response) {
			response.Id = request.Id
			reply(response)
		})
	}
}

func (s *script) Read(requests []*pb.Request, take func(*pb.Response) bool) {
	for _, request := range requests {
		var response *pb.Response
		if s.prompt {
			s.Submit("", []*pb.Request{request.CloneVT()}, func(r *pb.Response) { response = r })
		}
		if !take(response) {
			return
		}
	}
}

func (s *script) Post(actor string, requests []*pb.Request, reply func(*pb.Response)) {
	s.Submit(actor, requests, reply)
}

func answering(answer func(*pb.Request) *pb.Response) *script {
	return &script{prompt: true, serve: func(request *pb.Request, reply func(*pb.Response)) { reply(answer(request)) }}
}

func record(value []byte) *pb.Response {
	return &pb.Response{Body: &pb.Response_Get{Get: &pb.GetResponse{Value: value, Etag: "e", Token: "t"}}}
}

func get(id uint64, tenant string) *pb.Request {
	return &pb.Request{Id: id, Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: tenant, Key: "k"}}}
}

// start returns a server, and a function that shuts it down gracefully.
func start(t testing.TB, backend Backend) (*Server, func()) {
	s := New(Config{
		Backend: backend, Usage: &quota.Usage{}, AdminToken: adminToken, MemoryBytes: memoryBytes,
		Registry: prometheus.NewRegistry(), Log: slog.Default(),
	})
	ctx, cancel := context.WithCancel(context.Background())
	shutdown := sync.OnceFunc(func() { s.Shutdown(ctx) })
	t.Cleanup(func() {
		cancel()
		shutdown()
	})
	return s, shutdown
}

func dial(t *testing.T, s *Server) *grpc.ClientConn {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go s.ServeGRPCOn(listener)
	conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	t.Cleanup(func() { conn.Close() })
	return conn
}

func bearing(t *testing.T, token string) context.Context {
	return metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
