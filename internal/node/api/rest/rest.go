// Package rest is the HTTP interface of docs/reference/api.md. It turns each HTTP request into a pb.Request, and
// the pb.Response into JSON.
//
// A route is described once, in a file routes_*.go, and is both served and documented from that.
// Documents pass through byte for byte: see render.go.
package rest

import (
	"net/http"
	"net/http/pprof"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/plain"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const jsonType = "application/json"

// Node is the server behind the routes. It is safe from any goroutine.
type Node interface {
	// Identify returns the credential in a request's Authorization header.
	Identify(*http.Request) (*pb.Credential, *pb.Error)
	// Call serves a request, and calls deliver once before it returns.
	Call(r *http.Request, caller *pb.Credential, request *pb.Request, deliver func(*pb.Response))
	// Refused is told of a request that cannot be given to Call.
	Refused(r *http.Request, caller *pb.Credential, request *pb.Request, refusal *pb.Error)
	// Unready is what /readyz says, or nil.
	Unready() *pb.Error
}

type server struct{ node Node }

func allRoutes() []*route {
	return slices.Concat(dataRoutes(), indexRoutes(), logRoutes(), ownershipRoutes(), reconcilingRoutes(), adminRoutes())
}

// Handler serves every path of a node. It passes /metrics and the console's files to those handlers.
func Handler(node Node, metrics, console http.Handler) http.Handler {
	s, mux := server{node}, http.NewServeMux()
	methods := map[string][]string{}
	handle := func(method, path string, handler http.Handler) {
		mux.Handle(method+" "+path, handler)
		methods[path] = append(methods[path], method)
	}
	for _, route := range allRoutes() {
		handle(route.method, muxPattern(route.path), s.serve(route))
	}
	alive, ready := probe(func() *pb.Error { return nil }), probe(node.Unready)
	// HAProxy checks with OPTIONS unless it is told otherwise, and by default for "/".
	handle("OPTIONS", "/healthz", taking(nil, alive))
	handle("OPTIONS", "/readyz", taking(nil, ready))
	handle("OPTIONS", "/{$}", taking(nil, ready))
	for path, handler := range map[string]http.Handler{
		"/openapi.json": fixed(OpenAPI()),
		"/healthz":      alive,
		"/readyz":       ready,
		"/metrics":      metrics,
		"/{$}":          console,
		"/console/":     console,
	} {
		handle("GET", path, taking(nil, handler))
	}
	for path, allowed := range methods {
		mux.Handle(path, wrongMethod(allowed))
	}
	mux.Handle("GET /debug/pprof/", s.profiles(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", s.profiles(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", s.profiles(pprof.Trace))
	mux.HandleFunc("/debug/pprof", s.unknownPath) // ServeMux would redirect it
	mux.HandleFunc("/", s.unknownPath)
	return sharingStatus(unredirected(mux))
}

// taking guards a handler that is not a route as a route is guarded: it is given no parameters but these.
func taking(parameters []*parameter, handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if refusal := newInput(r, parameters).refusal; refusal != nil {
			refuse(w, r, refusal)
			return
		}
		handler.ServeHTTP(w, r)
	}
}

// sharingStatus lets a page from another origin ask for the status and the verdict, as another node's console does
// when that node cannot. That gives a stranger's page nothing: it needs a token, which no browser adds by itself.
func sharingStatus(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if (r.URL.Path == "/v1/status" || r.URL.Path == "/v1/verdict") && r.Header.Get("Origin") != "" {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			if r.Method == http.MethodOptions {
				w.Header().Set("Access-Control-Allow-Headers", "Authorization")
				w.WriteHeader(http.StatusNoContent)
				return
			}
		}
		next.ServeHTTP(w, r)
	}
}

// folders are the only paths that end with a slash, besides the root.
var folders = []string{"/console/", "/debug/pprof/"}

// unredirected refuses every path that ServeMux would tidy and redirect: a write to the key ".." must not
// become a write to something else.
func unredirected(mux *http.ServeMux) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if p := r.URL.EscapedPath(); path.Clean(p) != p && !slices.Contains(folders, p) {
			refuse(w, r, validate.Invalid(`a name in the path is empty, "." or ".."; does the base URL end with a slash?`))
			return
		}
		mux.ServeHTTP(w, r)
	}
}

func wrongMethod(allowed []string) http.HandlerFunc {
	allow := strings.Join(allowed, ", ")
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Allow", allow)
		refuseWith(w, r, http.StatusMethodNotAllowed, validate.Invalid("this path takes %s", allow))
	}
}

func (s server) unknownPath(w http.ResponseWriter, r *http.Request) {
	if strings.HasPrefix(r.URL.Path, "/v1/") && s.authenticate(w, r) == nil {
		return
	}
	refuse(w, r, pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no such path; /openapi.json lists them"))
}

func fixed(document []byte) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { respond(w, jsonType, document) }
}

func probe(trouble func() *pb.Error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if refusal := trouble(); refusal != nil {
			refuse(w, r, refusal)
			return
		}
		respond(w, "text/plain; charset=utf-8", []byte("ok\n"))
	}
}

// profileParameters are those that net/http/pprof reads.
var profileParameters = []*parameter{{In: "query", Name: "seconds"}, {In: "query", Name: "debug"}, {In: "query", Name: "gc"}}

// profiles serves one of its handlers, to admins.
func (s server) profiles(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		caller := s.authenticate(w, r)
		if caller == nil {
			return
		}
		// A gateway may remember a token that has been revoked, and no node sees this request. So one is asked.
		refusal := pb.Errorf(pb.Code_CODE_FORBIDDEN, "this needs an admin's token")
		s.node.Call(r, caller, whoAmI(nil), func(response *pb.Response) {
			if response.GetError() != nil || response.GetCaller().GetRole() == auth.Admin {
				refusal = response.GetError()
			}
		})
		if refusal != nil {
			refuse(w, r, refusal)
			return
		}
		taking(profileParameters, handler)(w, r)
	}
}

// authenticate returns the caller's credential, or answers and returns nil.
func (s server) authenticate(w http.ResponseWriter, r *http.Request) *pb.Credential {
	caller, refusal := s.node.Identify(r)
	if refusal != nil {
		refuse(w, r, refusal)
	}
	return caller
}

// serve translates a route's HTTP request, has it served, and translates the response.
func (s server) serve(route *route) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		caller := s.authenticate(w, r)
		if caller == nil {
			return
		}
		in := newInput(r, route.parameters)
		in.caller = caller
		in.screen(route)
		if route.takes == nil && r.ContentLength != 0 {
			in.decode(smallBody, &struct{}{}) // Any field is unknown, and may be a guard.
		}
		request := route.request(in)
		if in.refusal != nil {
			s.node.Refused(r, caller, request, in.refusal)
			refuse(w, r, in.refusal)
			return
		}
		s.node.Call(r, caller, request, func(response *pb.Response) {
			answer := answers.Get().(*plain.Answer)
			defer answers.Put(answer)
			defer answer.Reset()
			route.respond(answer, in, response)
			send(w, answer)
		})
	}
}

var answers = sync.Pool{New: func() any { return &plain.Answer{} }}

// respond translates the response to a request of the route.
func (r *route) respond(w *plain.Answer, in *input, response *pb.Response) {
	if response.Unconfirmed {
		response.MarkBody()
		w.Add(unconfirmedHeader, "true")
	}
	if response.AnsweredBy.Valid() {
		w.Add(answeredByHeader, response.AnsweredBy.Name())
	}
	if refusal := response.GetError(); refusal != nil {
		addProblem(w, in.method, refusal)
	} else if r.answer != nil {
		r.answer(w, in, response)
	} else {
		respondJSON(w, r.status(), JSON(response.Message()))
	}
}

func respondJSON(w *plain.Answer, status int, body []byte) {
	w.Respond(status, jsonType, append(body, '\n'))
}

func respond(w http.ResponseWriter, contentType string, body []byte) {
	answer := &plain.Answer{}
	answer.Respond(http.StatusOK, contentType, body)
	send(w, answer)
}

func send(w http.ResponseWriter, answer *plain.Answer) {
	// The time to take an answer starts when there is one. The call fails only for a client that has left.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(limits.TransferTime))
	answer.Send(w)
}
