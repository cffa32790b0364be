package api

import (
	"log/slog"
	"net/http"
	"net/http/pprof"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const jsonType = "application/json"

func (s *Server) newHTTP() *http.Server {
	mux := http.NewServeMux()
	methods := map[string][]string{}
	handle := func(method, path string, handler http.Handler) {
		mux.Handle(method+" "+path, handler)
		methods[path] = append(methods[path], method)
	}
	routes := slices.Concat(dataRoutes(), logRoutes(), ownershipRoutes(), adminRoutes())
	for _, route := range routes {
		handle(route.method, route.path, s.serve(route))
	}
	document := openAPI(routes)
	handle("GET", "/openapi.json", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { respond(w, http.StatusOK, jsonType, document) }))
	handle("GET", "/healthz", probe(func() bool { return true }))
	handle("GET", "/readyz", probe(func() bool { return s.config.Backend.Ready() && s.draining.Err() == nil }))
	handle("GET", "/metrics", promhttp.HandlerFor(s.config.Registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	handle("GET", "/debug/pprof/", s.forAdmins(pprof.Index))
	handle("GET", "/debug/pprof/profile", s.forAdmins(pprof.Profile))
	handle("GET", "/debug/pprof/trace", s.forAdmins(pprof.Trace))
	// The command line may hold the bootstrap token, so pprof's page for it is left out.
	if s.config.Console != nil {
		handle("GET", "/{$}", s.config.Console)
		handle("GET", "/console/", s.config.Console)
	}
	for path, allowed := range methods {
		if !strings.HasPrefix(path, "/debug/pprof/") {
			mux.Handle(path, wrongMethod(allowed))
		}
	}
	mux.HandleFunc("/", s.unknownPath)
	return &http.Server{
		Handler:           unredirected(mux),
		MaxHeaderBytes:    limits.HeaderBytes,
		ReadHeaderTimeout: limits.HeaderTime,
		ReadTimeout:       limits.TransferTime,
		WriteTimeout:      limits.TransferTime,
		IdleTimeout:       limits.IdleTime,
		ErrorLog:          slog.NewLogLogger(s.config.Log.Handler(), slog.LevelWarn),
	}
}

// unredirected refuses a path that ServeMux would tidy and redirect: a write to the key ".." must not
// become a write to something else.
func unredirected(mux *http.ServeMux) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if p := r.URL.EscapedPath(); strings.HasPrefix(p, "/v1/") && path.Clean(p) != p {
			refuse(w, r, invalid(`a name in the path is empty, "." or ".."`))
			return
		}
		mux.ServeHTTP(w, r)
	}
}

func wrongMethod(allowed []string) http.HandlerFunc {
	allow := strings.Join(allowed, ", ")
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Allow", allow)
		refuseWith(w, r, http.StatusMethodNotAllowed, invalid("this path takes %s", allow))
	}
}

func (s *Server) unknownPath(w http.ResponseWriter, r *http.Request) {
	if strings.HasPrefix(r.URL.Path, "/v1/") && s.authenticate(w, r) == nil {
		return
	}
	refuse(w, r, pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no such path; /openapi.json lists them"))
}

func probe(good func() bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !good() {
			refuse(w, r, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this node is catching up or stopping; use another"))
			return
		}
		respond(w, http.StatusOK, "text/plain; charset=utf-8", []byte("ok\n"))
	}
}

func (s *Server) forAdmins(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch caller := s.authenticate(w, r); {
		case caller == nil:
		case caller.Role != auth.Admin:
			refuse(w, r, pb.Errorf(pb.Code_CODE_FORBIDDEN, "this needs an admin's token"))
		default:
			handler(w, r)
		}
	}
}

// authenticate returns the caller's credential, or answers and returns nil.
func (s *Server) authenticate(w http.ResponseWriter, r *http.Request) (caller *pb.Credential) {
	token, refusal := auth.Bearer(r.Header.Get("Authorization"))
	if refusal == nil {
		caller, refusal = s.keyring.Identify(token)
	}
	if refusal != nil {
		s.meter.unknown.count(refusal.Code)
		refuse(w, r, refusal)
	}
	return caller
}

// serve translates a route's HTTP request, has it served, and translates the response.
func (s *Server) serve(route *route) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		caller := s.authenticate(w, r)
		if caller == nil {
			return
		}
		in := &input{server: s, http: r, caller: caller}
		request := route.request(in)
		if in.refusal != nil {
			s.meter.tallyOf(request).count(in.refusal.Code)
			refuse(w, r, in.refusal)
			return
		}
		s.call(r.Context(), caller, request, func(response *pb.Response) {
			if response.Unconfirmed {
				w.Header().Set(unconfirmedHeader, "true")
			}
			if refusal := response.GetError(); refusal != nil {
				refuse(w, r, refusal)
			} else if route.answer != nil {
				route.answer(w, in, response)
			} else {
				respondJSON(w, route.status(), appendMessage(nil, bodyOf(response)))
			}
		})
	}
}

func respondJSON(w http.ResponseWriter, status int, body []byte) {
	respond(w, status, jsonType, append(body, '\n'))
}

func respond(w http.ResponseWriter, status int, contentType string, body []byte) {
	// The time to take an answer starts when there is one. Neither call fails but for a client that has left.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(limits.TransferTime))
	header := w.Header()
	header["Content-Type"] = []string{contentType}
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	w.WriteHeader(status)
	_, _ = w.Write(body)
}
