package hostile

import (
	"testing"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A gateway has a node's own gate. These are the attacks on what it adds: the requests and answers that it holds
// for the nodes, and the connections to them that all its callers share.
func TestAttacksOnAGateway(t *testing.T) {
	s := besiege(t, true)
	for name, attack := range map[string]func(*assault){
		"routes": func(a *assault) {
			a.flood(4, a.tokens[hog], 0, batch(limits.BatchRequests, &pb.Request{Body: &pb.Request_Routes{Routes: &pb.RoutesRequest{}}}))
		},
		"large lists":                           func(a *assault) { a.flood(1, a.tokens[hog], pause, batch(256, list(hog, ""))) },
		"made-up tokens":                        madeUpTokens,
		"calls left unread on many connections": func(a *assault) { callsLeftUnread(a, 300) },
	} {
		t.Run(name, func(t *testing.T) { s.withstand(t, attack) })
	}
}
