package api

import (
	"bytes"
	"log/slog"
	"net/http"
	"strconv"
	"strings"

	"github.com/prometheus/common/expfmt"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/node/api/rest"
	"tidewell.dev/homeport/internal/node/api/tracing"
	"tidewell.dev/homeport/internal/node/auth"
	"tidewell.dev/homeport/internal/node/console"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (s *Server) newHTTP() *http.Server {
	routes := rest.Handler(overHTTP{s}, s.metricsHandler(), console.Handler(s.config.NearURLs, s.config.RemoteURLs))
	if s.config.Cluster != nil {
		routes = rest.KeepingToCluster(s.config.Cluster, s.config.Region, routes)
	}
	return conn.Gated(&http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c := conn.HTTPConnectionOf(r.Context())
			c.RequestID = pb.NewRequestID()
			w.Header()[rest.RequestIDHeader] = []string{c.RequestID.String()}
			if s.withdrawn.Load() || s.revocationOf(c.Raw) != nil {
				w.Header().Set("Connection", "close")
			}
			if r.URL.Path == "/healthz" {
				w.Header().Set("Homeport-Region", s.config.Region.Name())
			}
			routes.ServeHTTP(w, r)
		}),
		MaxHeaderBytes:    limits.HeaderBytes,
		ReadHeaderTimeout: limits.HeaderTime,
		ReadTimeout:       limits.TransferTime,
		WriteTimeout:      limits.TransferTime,
		IdleTimeout:       limits.IdleTime,
		ErrorLog:          slog.NewLogLogger(s.config.Log.Handler(), slog.LevelWarn),
	})
}

// metricsHandler makes the whole page before it sends any. A scraper that does not read then holds only the page, and its
// connection is charged for that. A scrape needs no token, but one that has a token is no longer a stranger's.
func (s *Server) metricsHandler() http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		from := conn.HTTPConnectionOf(r.Context()).Raw
		readsAll := false
		if authorization := r.Header.Get("Authorization"); authorization != "" {
			_, caller, refusal := s.authenticate(r.Context(), from, authorization)
			// A gateway may remember a token that has been revoked, and no node sees this request.
			readsAll = refusal == nil && caller.Role != auth.Tenant && s.config.Upstream == nil
		}
		if from.IsStranger() { // A page takes milliseconds, so those who may yet show a token go first.
			from.HadItsChance()
			if from.Pause(); !from.Resume() {
				return
			}
		}
		families, err := s.config.Registry.Gather()
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		var page bytes.Buffer
		for _, family := range families {
			if readsAll || !countsBytesSent(family.GetName()) {
				_, _ = expfmt.MetricFamilyToText(&page, family) // Gather has checked it, and a buffer cannot fail.
			}
		}
		from.Hold(page.Cap())
		defer from.Hold(-page.Cap())
		w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
		w.Header().Set("Content-Length", strconv.Itoa(page.Len()))
		_, _ = w.Write(page.Bytes())
	}
}

// countsBytesSent reports whether a metric moves by the exact size of each write. On a quiet node that tells how long another tenant's
// document is, and how well it compressed. So only those who may read every tenant are shown it.
func countsBytesSent(metric string) bool {
	return metric == "homeport_peer_bytes_total" || strings.HasPrefix(metric, "process_network_")
}

// overHTTP is the server as a [rest.Node].
type overHTTP struct{ *Server }

func (s overHTTP) Identify(r *http.Request) (*pb.Credential, *pb.Error) {
	_, caller, refusal := s.authenticate(r.Context(), conn.HTTPConnectionOf(r.Context()).Raw, r.Header.Get("Authorization"))
	return caller, refusal
}

func (s overHTTP) Call(r *http.Request, caller *pb.Credential, request *pb.Request, deliver func(*pb.Response)) {
	ctx := r.Context()
	c := conn.HTTPConnectionOf(ctx)
	label(request, c.RequestID, r.Header["Traceparent"])
	size := request.SizeVT()
	if request.Writes() {
		var stop func()
		ctx, stop = c.Raw.UntilHangUp(ctx)
		defer stop()
	}
	admit := func() (pass, *pb.Error) { return s.admit(caller, request, size) }
	s.call(ctx, lone{
		caller: caller, from: c.Raw, turn: c.Raw.Turn, request: request, bytes: size, admit: admit, consumed: c.Consumed,
		overdue: c.Raw.Overdue(c.Raw.LastArrival()), id: c.RequestID,
	}, deliver)
}

func (s overHTTP) Refused(r *http.Request, caller *pb.Credential, request *pb.Request, refusal *pb.Error) {
	label(request, conn.HTTPConnectionOf(r.Context()).RequestID, r.Header["Traceparent"])
	s.refuseUnadmitted(caller, &pass{tally: s.meter.tallyOf(request), trace: s.traceOf(request)}, refusal, 0)
}

func label(request *pb.Request, id pb.RequestID, traceparent []string) {
	request.RequestId = uint64(id)
	request.Traceparent = tracing.Of(traceparent)
}
