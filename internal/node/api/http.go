package api

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewell.dev/homeport/internal/core/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/rest"
	"tidewell.dev/homeport/internal/node/auth"
	"tidewell.dev/homeport/internal/node/console"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (s *Server) newHTTP() *http.Server {
	metrics := promhttp.HandlerFor(s.config.Registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
	server := &http.Server{
		Handler:           rest.Handler(overHTTP{s}, metrics, console.Handler(s.config.RemoteURLs)),
		MaxHeaderBytes:    limits.HeaderBytes,
		ReadHeaderTimeout: limits.HeaderTime,
		ReadTimeout:       limits.TransferTime,
		WriteTimeout:      limits.TransferTime,
		IdleTimeout:       limits.IdleTime,
		ErrorLog:          slog.NewLogLogger(s.config.Log.Handler(), slog.LevelWarn),
	}
	countHeaders(server)
	return server
}

// overHTTP is the server as a [rest.Node].
type overHTTP struct{ *Server }

func (s overHTTP) Identify(r *http.Request) (*pb.Credential, *pb.Error) {
	_, caller, refusal := s.authenticate(r.Context(), httpConnectionOf(r.Context()).connection, r.Header.Get("Authorization"))
	return caller, refusal
}

func (s overHTTP) Reserve(caller *pb.Credential, tenant string, bytes int) (release func(), _ *pb.Error) {
	memory, held := s.memory, quota.Holding{Payer: quota.PayerOf(caller.Name, cmp.Or(caller.Tenant, tenant)), Bytes: bytes}
	if caller.Role == auth.Admin && tenant == "" {
		memory = s.operatorMemory
	}
	if !memory.Reserve(held) {
		return nil, errNoMemory
	}
	return func() { memory.Release(held) }, nil
}

func (s overHTTP) Call(ctx context.Context, caller *pb.Credential, request *pb.Request, deliver func(*pb.Response)) {
	s.call(ctx, caller, request, request.SizeVT(), deliver)
}

func (s overHTTP) Refused(r *http.Request, caller *pb.Credential, request *pb.Request, refusal *pb.Error) {
	s.meter.tallyOf(request).count(refusal.Code)
	read := min(max(r.ContentLength, 0), limits.RequestBytes)
	s.time.holdBack(r.Context(), payerOf(caller, request), refusalTime(loneRefusalTime, request, int(read)), s.now())
}

func (s overHTTP) Ready() bool {
	return s.config.Backend.Ready() && !s.config.Backend.Avoided() && s.draining.Err() == nil
}
