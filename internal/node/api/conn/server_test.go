package conn

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/gate"
	"tidewell.dev/homeport/internal/node/api/lean"
	"tidewell.dev/homeport/internal/system/quiet"
)

// testServer is the least server of HTTP on a table. It reads no body, and takes any token for the credential "shop".
type testServer struct {
	connections *Table
	address     string
}

func newTestServer() *testServer {
	usage := &quota.Usage{}
	return &testServer{connections: NewTable(gate.New(usage, 4, 4), usage, 64<<20)}
}

// serve listens until the test ends. Both arguments may be nil.
func (s *testServer) serve(t *testing.T, security *tls.Config, yield func()) {
	server := Gated(&http.Server{
		MaxHeaderBytes:    limits.HeaderBytes,
		ReadHeaderTimeout: limits.HeaderTime,
		ReadTimeout:       limits.TransferTime,
		WriteTimeout:      limits.TransferTime,
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "" {
				from := HTTPConnectionOf(r.Context()).Raw
				from.UsedBy("shop")
				from.HadItsChance()
			}
			io.WriteString(w, "ok")
		}),
	})
	front := lean.New(server, "/v1/tenants/")
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	s.address = listener.Addr().String()
	go front.Serve(s.connections.ListenHTTP(quiet.Listener{Listener: listener, Yield: yield}, security))
	t.Cleanup(func() {
		front.Shutdown(t.Context())
		server.Close()
	})
}

func await(condition func() bool) {
	for !condition() {
		time.Sleep(time.Millisecond)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
