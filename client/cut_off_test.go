package client_test

import (
	"testing"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// askAsACommand makes its calls through a new client, which has yet to hear any node.
func askAsACommand(t *testing.T, east []*actor, request *pb.Request) {
	t.Helper()
	c := open(t, client.Config{East: []string{east[0].address, east[1].address, east[2].address}, Token: adminToken})
	if _, err := c.Do(t.Context(), request); err != nil {
		t.Fatal(err)
	}
}

func TestANewClientSendsNothingToANodeThatIsCutOffUnlessNoOtherAnswers(t *testing.T) {
	status := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	move := &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{To: pb.West, Tenants: []string{"acme"}}}}
	east := stage(t, echo)
	east[1].cutOff.Store(true)
	for range 15 {
		askAsACommand(t, east, status)
		askAsACommand(t, east, move)
	}
	if got := seen(east[1]); len(got) > 0 {
		t.Errorf("it was sent %v", got)
	}

	east[0].stop()
	east[2].frozen.Store(true)
	askAsACommand(t, east, status)
}
