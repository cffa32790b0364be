package api

import (
	"maps"
	"net"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func borne(token string, request *pb.Request) *pb.Request {
	request.Bearer = token
	return request
}

// answers returns the next so many responses, by id.
func (c framesCaller) answers(t *testing.T, count int) map[uint64]*pb.Response {
	t.Helper()
	responses := map[uint64]*pb.Response{}
	for len(responses) < count {
		batch, refusal := c.receive()
		if refusal != nil {
			t.Fatalf("the stream ended: %v", refusal)
		}
		for _, response := range batch.Responses {
			responses[response.Id] = response
		}
	}
	return responses
}

func TestEachRequestOfAGatewayIsJudgedByItsOwnToken(t *testing.T) {
	s, _ := start(t, answering(func(request *pb.Request) *pb.Response {
		if request.Bearer != "" {
			t.Error("a token reached the backend")
		}
		return record([]byte("1"))
	}))
	c := greet(t, s, frames.Gateway+" "+adminToken)
	c.send(borne(adminToken, get(1, "other")), borne(tenantToken, get(2, "other")), borne("a guess", get(3, "acme")),
		borne(tenantToken, get(4, "acme")), get(5, "acme"), borne(adminToken, get(6, "acme")),
		borne(tenantToken, &pb.Request{Id: 7, Body: &pb.Request_WhoAmI{WhoAmI: &pb.WhoAmIRequest{}}}))
	responses, got := c.answers(t, 7), map[uint64]string{}
	for id, response := range responses {
		got[id] = response.GetError().GetCode().Name()
	}
	const served = "unspecified"
	want := map[uint64]string{1: served, 2: "forbidden", 3: "unauthenticated", 4: served, 5: "unauthenticated", 6: served, 7: served}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if caller := responses[7].GetCaller(); caller.GetTenant() != "acme" || caller.SecretHash != nil {
		t.Errorf("the tenant's token was said to be of %v", caller)
	}
}

func TestARevocationRefusesAWaitingReadAndSparesTheGatewaysStream(t *testing.T) {
	backend, held := holding()
	s, _ := start(t, backend)
	c := greet(t, s, frames.Gateway+" "+tenantToken)
	c.send(borne(tenantToken, get(1, "acme")))
	reply := <-held
	backend.revoked.Store(true)
	reply(record([]byte("1")))
	if got := c.answers(t, 1)[1]; got.GetError().GetCode() != pb.Code_CODE_UNAUTHENTICATED {
		t.Errorf("a read that waited while its token was revoked got %v", got)
	}
	c.send(borne(adminToken, get(2, "acme")))
	(<-held)(record([]byte("1")))
	if got := c.answers(t, 1)[2]; got.GetGet() == nil {
		t.Errorf("the gateway's other caller got %v", got)
	}
}

func TestAStrangerWhoClaimsToBeAGatewayMaySendNoLargeBatch(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }))
	large := borne(adminToken, get(2, strings.Repeat("x", smallFrameBytes)))
	c := greet(t, s, frames.Gateway+" a guess")
	c.send(large)
	c.expectEnd(t, pb.Code_CODE_UNAVAILABLE)

	c = greet(t, s, frames.Gateway)
	c.send(borne(tenantToken, get(1, "acme")))
	c.answers(t, 1)
	c.send(large)
	c.answers(t, 1)
}

func TestOneTokenHasOneShareHoweverManyGatewaysItClaimsToBe(t *testing.T) {
	s, _ := start(t, &script{})
	open := func(address string, tokens ...string) string {
		near, _ := net.Pipe()
		shared := newSharedStream(s.connections.Open(remote{near, address}))
		for _, token := range tokens {
			_, _ = shared.identify(t.Context(), s, token)
		}
		return shared.from.Owner()
	}
	impostor := open("192.0.2.1", tenantToken)
	if open("192.0.2.2", tenantToken, tenantToken) != impostor || open("192.0.2.1", tenantToken, adminToken) == impostor {
		t.Error("a second address gave a second share, or a real gateway shares the fate of its first caller")
	}
}

func TestAStreamWithNoValidTokenEndsThoughItKeepsQuiet(t *testing.T) {
	backend := answering(func(*pb.Request) *pb.Response { return record([]byte("1")) })
	s, _ := start(t, backend)
	ordinary, revoked, unproven, honest := dialFrames(t, s, tenantToken), greet(t, s, frames.Gateway), greet(t, s, frames.Gateway), greet(t, s, frames.Gateway)
	for _, c := range []framesCaller{ordinary, revoked, honest} {
		c.send(borne(tenantToken, get(1, "acme")))
		c.answers(t, 1)
	}
	honest.send(borne(adminToken, get(2, "acme")))
	honest.answers(t, 1)
	backend.revoked.Store(true)
	for c, code := range map[framesCaller]pb.Code{ordinary: pb.Code_CODE_UNAUTHENTICATED, revoked: pb.Code_CODE_UNAVAILABLE, unproven: pb.Code_CODE_UNAVAILABLE} {
		must(0, c.SetReadDeadline(time.Now().Add(3*limits.HeaderTime)))
		c.expectEnd(t, code)
	}
	honest.send(borne(adminToken, get(3, strings.Repeat("x", smallFrameBytes))))
	honest.answers(t, 1)
}
