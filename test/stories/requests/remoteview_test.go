package requests

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestTheOtherRegionIsShownWhileItAnswers(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Converge()
	status := &pb.Request{Far: true, Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	remote := c.Must(West, status).GetStatus()
	Equal(c, "region", remote.Region, East)
	Equal(c, "tenants owned", remote.TenantsOwned, 1)

	c.Cut()
	c.Expect(pb.Code_CODE_UNAVAILABLE, West, status)
	c.Heal()
	c.Eventually("east answers again", func() bool { return c.Do(West, status).GetStatus() != nil })
}

// The API refuses these too, but the receiver does not rely on that.
func TestNoOrderCrossesTheLinkAsAQuestion(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Converge()
	c.Expect(pb.Code_CODE_INVALID, West, &pb.Request{Far: true, Body: &pb.Request_Move{Move: &pb.MoveRequest{To: West, Tenants: []string{"acme"}}}})
}
