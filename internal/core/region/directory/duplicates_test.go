package directory

import (
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/machine"
)

// A greeting carries the ticket with which a controller hands over its map (bug 275).
func TestTheHintOfARunningNodesNamesakeIsNotFollowed(t *testing.T) {
	r := settledRegion(t, "...", 1)
	leader := r.leader()
	follower := r.nodes[slices.IndexFunc(r.nodes, func(n *node) bool { return n != leader })]
	isGreetedOnItsHint := func(from machine.Sender) (greeted bool) {
		r.world.Sent = func(_ machine.Sender, to machine.Peer, _ machine.Topic, _ []byte) {
			greeted = greeted || to == from.Peer
		}
		hint := &directorypb.Hint{Leader: from.Address}
		follower.receive(from, &directorypb.Message{Body: &directorypb.Message_Hint{Hint: hint}})
		return greeted
	}

	namesake := leader.machine.Self()
	namesake.Address = "former-" + namesake.Address
	namesake.BootID++
	if isGreetedOnItsHint(namesake) {
		t.Error("a node greets its controller's namesake, which says that it leads")
	}
	if !isGreetedOnItsHint(leader.machine.Self()) {
		t.Error("it does not greet the controller itself, on the same hint")
	}
}
