package recovery

import (
	"bufio"
	"net"
	"strings"
	"testing"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/operate/recovery"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The client has no address in East, so it refuses an order for that region.
func TestRecoverListsNoRefusedStepAsGiven(t *testing.T) {
	west, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer west.Close()
	c, err := client.New(client.Config{West: []string{west.Addr().String()}, Token: "token"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	var said strings.Builder
	r := &recoverer{Session: &session.Session{Terminal: session.Terminal{Out: bufio.NewWriter(&said), Side: &said, JSON: true}, Ctx: t.Context(), Client: c}}
	word := &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "disks"}}}
	r.give(&recovery.Step{Does: "let east go on", Orders: []recovery.Order{{Region: pb.East, Request: word}}})
	r.report(recovery.Statuses{})
	if err := r.Flush(); err != nil || !strings.Contains(said.String(), `"steps":[]`) {
		t.Errorf("it said %q: %v", &said, err)
	}
}
