package conn

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
)

// sendOverHTTP returns a new server, and a connection to it on which so much has been sent.
func sendOverHTTP(t *testing.T, sent string) (*testServer, net.Conn) {
	s := newTestServer()
	s.serve(t, nil, nil)
	conn := must(net.Dial("tcp", s.address))
	t.Cleanup(func() { conn.Close() })
	must(io.WriteString(conn, sent))
	return s, conn
}

// The lobby closes only strangers that have stalled.
func TestAStrangerWhoWithholdsABodyThatNoRouteReadsHasStalled(t *testing.T) {
	s, _ := sendOverHTTP(t, "GET /openapi.json HTTP/1.1\r\nHost: h\r\nContent-Length: 9\r\n\r\n")
	stalled := func() bool {
		s.connections.mu.Lock()
		defer s.connections.mu.Unlock()
		for _, o := range s.connections.Strangers.owners {
			for c := range o.connections {
				return c.handled.Load() && c.stalling() && c.judged.Load()
			}
		}
		return false
	}
	for began := time.Now(); !stalled(); time.Sleep(time.Millisecond) {
		if time.Since(began) > limits.TransferTime*2/3 {
			t.Fatal("the wait for the body counts as the node's time")
		}
	}
}

// shortNames returns so many names of headers, each followed by a suffix.
func shortNames(count int, suffix string) string {
	var names strings.Builder
	for i := range count {
		fmt.Fprintf(&names, "%x%s", i, suffix)
	}
	return names.String()
}

func TestARequestIsChargedForAsLongAsTheServerKeepsIt(t *testing.T) {
	const count = 2000
	for name, headers := range map[string]string{
		"headers":  "Content-Length: 9\r\n" + shortNames(count, ":\r\n"),
		"trailers": "Transfer-Encoding: chunked\r\nTrailer: " + shortNames(count, ",") + "\r\n",
	} {
		s, conn := sendOverHTTP(t, "GET /healthz HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\n"+headers+"\r\n")
		must(conn.Read(make([]byte, 1))) // The handler has returned, and the server waits for the body.
		if held := s.connections.Strangers.held.Load(); held < QuietBytes+count*parsedHeaderBytes {
			t.Errorf("with %d %s, the connection is charged for %d bytes", count, name, held)
		}
	}
}

func TestTheChargeForARequestEndsWithIt(t *testing.T) {
	s, conn := sendOverHTTP(t, "GET /healthz HTTP/1.1\r\nHost: h\r\n"+shortNames(2000, ":\r\n")+"\r\n")
	must(conn.Read(make([]byte, 1)))
	await(func() bool { return s.connections.Strangers.held.Load() < QuietBytes+1000*parsedHeaderBytes })
}

func TestARequestThatNoHandlerSeesIsChargedForItsTrailers(t *testing.T) {
	const count = 2000
	s, conn := sendOverHTTP(t, "GET /healthz HTTP/1.1\r\nHost: h\r\nExpect: x\r\nTransfer-Encoding: chunked\r\nTrailer: "+shortNames(count, ",")+"\r\n\r\n")
	must(conn.Read(make([]byte, 1)))
	if held := s.connections.Strangers.held.Load(); held < QuietBytes+count*parsedHeaderBytes {
		t.Errorf("the connection is charged for %d bytes", held)
	}
}

func TestHeadersThatComeWithTheEndOfABodyAreChargedFor(t *testing.T) {
	const count = 500
	s, conn := sendOverHTTP(t, "GET /healthz HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\n")
	await(func() bool { return s.connections.Strangers.held.Load() > QuietBytes })
	time.Sleep(50 * time.Millisecond) // so that the handler reads what follows
	must(io.WriteString(conn, "1GET /healthz HTTP/1.1\r\n"+shortNames(count, ":\r\n")))
	for began := time.Now(); s.connections.Strangers.held.Load() < QuietBytes+count*parsedHeaderBytes; time.Sleep(time.Millisecond) {
		if time.Since(began) > limits.TransferTime {
			t.Fatal("they were never charged for")
		}
	}
}
