package api

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/rest"
	"tidewell.dev/homeport/internal/node/console"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (s *Server) newHTTP() *http.Server {
	metrics := promhttp.HandlerFor(s.config.Registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
	return &http.Server{
		Handler:           rest.Handler(overHTTP{s}, metrics, console.Handler(s.config.RemoteURLs)),
		MaxHeaderBytes:    limits.HeaderBytes,
		ReadHeaderTimeout: limits.HeaderTime,
		ReadTimeout:       limits.TransferTime,
		WriteTimeout:      limits.TransferTime,
		IdleTimeout:       limits.IdleTime,
		ErrorLog:          slog.NewLogLogger(s.config.Log.Handler(), slog.LevelWarn),
	}
}

// overHTTP is the server as a [rest.Node].
type overHTTP struct{ *Server }

func (s overHTTP) Identify(authorization string) (*pb.Credential, *pb.Error) {
	_, caller, refusal := s.authenticate(authorization)
	return caller, refusal
}

func (s overHTTP) Upload(tenant string, bytes int) (done func(), _ *pb.Error) {
	who, weight := s.gates.shareOf(tenant), bytes/unitBytes
	if !s.gates.uploads.enter(who, weight, time.Now()) {
		return nil, errOverloaded()
	}
	return func() { s.gates.uploads.leave(who, weight) }, nil
}

func (s overHTTP) Call(ctx context.Context, caller *pb.Credential, request *pb.Request, deliver func(*pb.Response)) {
	s.call(ctx, caller, request, deliver)
}

func (s overHTTP) CountRefusal(request *pb.Request, refusal *pb.Error) {
	s.meter.tallyOf(request).count(refusal.Code)
}

func (s overHTTP) Ready() bool {
	return s.config.Backend.Ready() && !s.config.Backend.Avoided() && s.draining.Err() == nil
}
