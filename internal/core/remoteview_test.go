package core_test

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestTheOtherRegionIsShownWhileItAnswers(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.converge()
	status := &pb.Request{Far: true, Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	remote := c.must(west, status).GetStatus()
	equal(c, "region", remote.Region, east)
	equal(c, "tenants owned", remote.TenantsOwned, 1)

	c.cut()
	c.expect(pb.Code_CODE_UNAVAILABLE, west, status)
	c.heal()
	c.eventually("east answers again", func() bool { return c.do(west, status).GetStatus() != nil })
}

// The API refuses these too, but the receiver does not rely on that.
func TestNoOrderCrossesTheLinkAsAQuestion(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.converge()
	c.expect(pb.Code_CODE_INVALID, west, &pb.Request{Far: true, Body: &pb.Request_Move{Move: &pb.MoveRequest{To: west, Tenants: []string{"acme"}}}})
}
