package hostile

import "testing"

// A gateway has a node's own gate. These are the attacks on what it adds: the requests and answers that it holds
// for the nodes, and the connections to them that all its callers share.
func TestAttacksOnAGateway(t *testing.T) {
	s := besiege(t, true)
	for name, attack := range map[string]func(*assault){
		"frames left unread": framesLeftUnread,
		"large lists":        func(a *assault) { a.flood(1, a.tokens[hog], pause, batch(256, list(hog, ""))) },
		"large commits":      func(a *assault) { a.flood(1, a.tokens[hog], pause, batch(2, largeCommit(hog))) },
	} {
		t.Run(name, func(t *testing.T) { s.withstand(t, attack) })
	}
}
