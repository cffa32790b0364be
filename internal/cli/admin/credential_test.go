package admin

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/node/api"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// oneAnswer is a node that gives the same answer to every request.
type oneAnswer struct {
	api.Backend
	response *pb.Response
}

func (oneAnswer) Soon(f func())    { go f() }
func (oneAnswer) CutOff() bool     { return false }
func (oneAnswer) Behind() []uint32 { return nil }

func (n oneAnswer) Submit(_ string, requests []*pb.Request, reply func(*pb.Response)) {
	for _, request := range requests {
		response := n.response.CloneVT()
		response.Id = request.Id
		reply(response)
	}
}

// sessionAnswered returns a session whose regions answer so, and its output.
func sessionAnswered(t *testing.T, east, west *pb.Response) (*session.Session, *bytes.Buffer) {
	serve := func(response *pb.Response) []string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := api.New(api.Config{
			Backend: oneAnswer{response: response}, AdminToken: "admin", MemoryBytes: 1 << 30,
			Registry: prometheus.NewRegistry(), Log: slog.Default(),
		})
		go server.ServeGRPCOn(listener)
		t.Cleanup(func() { server.Shutdown(t.Context()) })
		return []string{listener.Addr().String()}
	}
	c, err := client.New(client.Config{East: serve(east), West: serve(west), Token: "admin"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	out := &bytes.Buffer{}
	s := &session.Session{Ctx: ctx, Client: c, Regions: []pb.Region{pb.East, pb.West}}
	s.Terminal = session.Terminal{Out: bufio.NewWriter(out), Side: io.Discard}
	return s, out
}

func TestATokenIsShownUnlessItIsSureNotToBeInForce(t *testing.T) {
	for _, unknown := range []bool{false, true} {
		refusal := &pb.Error{Code: pb.Code_CODE_UNAUTHENTICATED, OutcomeUnknown: unknown}
		s, out := sessionAnswered(t, refusal.Response(), refusal.Response())
		err := issue(s, s.Client, &pb.Credential{Name: "ops", Role: "admin"})
		if s.Flush() != nil || err == nil || strings.HasPrefix(out.String(), "hp_") != unknown {
			t.Errorf("with an unknown outcome %v, it printed %q and ended with %v", unknown, out, err)
		}
	}
}

func TestARegionThatRefusesTheCallerCountsOnlyIfItHasRecordedTheRevocation(t *testing.T) {
	for _, provisional := range []bool{false, true} {
		done := &pb.Response{Body: &pb.Response_Done{Done: &pb.Done{Provisional: provisional}}}
		s, _ := sessionAnswered(t, done, pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "revoked").Response())
		if err := revoke(s, "ops"); (err != nil) != provisional {
			t.Errorf("with provisional %v, it ended with %v", provisional, err)
		}
	}
}
