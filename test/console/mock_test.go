package console

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/node/api/rest"
	"tidewell.dev/homeport/internal/node/auth"
	"tidewell.dev/homeport/internal/node/console"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	east, west            = pb.Region_REGION_EAST, pb.Region_REGION_WEST
	nearStatus, farStatus = "GET /v1/status", "GET /v1/status far"
	whoAmI                = "GET /v1/whoami"
)

// mock is a console at a node of East whose API says what a test tells it to, for states that a real cluster takes long
// to reach. Its answers are rendered by the API's own code.
type mock struct {
	*tab
	url string
	// Both are keyed by route: a method and a path, and then " far" for the other region.
	handlers, bodies sync.Map
}

// withMocks gives each case a mock of its own. They share a tab, which is slow to open.
func withMocks(t *testing.T, cases map[string]func(*mock)) {
	t.Parallel()
	browser := launch(t, findBrowser(t))
	for name, run := range cases {
		t.Run(name, func(t *testing.T) {
			m := &mock{}
			mux := http.NewServeMux()
			mux.Handle("/", console.Handler(nil, nil))
			mux.Handle("/v1/", m)
			mux.Handle("/v1/verdict", rest.Handler(judge{}, mux, mux))
			server := httptest.NewServer(mux)
			t.Cleanup(server.Close)
			m.url = server.URL
			m.tab = &tab{t: t, ctx: browser.ctx}
			t.Cleanup(func() { m.open("about:blank") })
			m.answer(nearStatus, serving(east))
			m.answer(farStatus, serving(west))
			m.answer(whoAmI, admin)
			run(m)
		})
	}
}

var admin = &pb.Credential{Name: "ops", Role: auth.Admin}

// judge is as much of a node as the API needs to give a verdict.
type judge struct{ rest.Node }

func (judge) Identify(*http.Request) (*pb.Credential, *pb.Error) { return admin, nil }

func (judge) Call(_ *http.Request, _ *pb.Credential, _ *pb.Request, deliver func(*pb.Response)) {
	deliver(&pb.Response{})
}

func serving(region pb.Region) *pb.StatusResponse {
	return &pb.StatusResponse{
		Region: region, State: "serving", Witness: "up", Link: &pb.Link{Up: true}, StrandedComplete: true,
	}
}

// ServeHTTP gives an empty list for a route that has no answer.
func (m *mock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	route := r.Method + " " + r.URL.Path
	if r.URL.Query().Has("far") {
		route += " far"
	}
	body, _ := io.ReadAll(r.Body)
	m.bodies.Store(route, string(body))
	if handler, found := m.handlers.Load(route); found {
		handler.(http.HandlerFunc)(w, r)
	} else {
		answering(&pb.ListTenantsResponse{})(w, r)
	}
}

func (m *mock) handle(route string, handler http.HandlerFunc) { m.handlers.Store(route, handler) }
func (m *mock) answer(route string, message proto.Message)    { m.handle(route, answering(message)) }

func answering(message proto.Message) http.HandlerFunc {
	body := rest.JSON(message)
	return func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) }
}

func unconfirmed(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Homeport-Unconfirmed", "true")
		handler(w, r)
	}
}

func refusing(status int, code, outcome, detail string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(map[string]string{"code": code, "outcome": outcome, "detail": detail})
	}
}

func hangingUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func (m *mock) cut() {
	status := serving(east)
	status.Link = &pb.Link{LagSeconds: 30}
	m.answer(nearStatus, status)
	m.handle(farStatus, refusing(http.StatusServiceUnavailable, "unavailable", "", "west does not answer"))
}

func (m *mock) visit(page string) {
	m.t.Helper()
	m.signInAt(m.url+"/#/"+page, "a-token")
}
