package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A write that has waited at a follower for an election must not be given its whole time again by the new leader.
func TestAWriteThatWaitsForAnElectionDiesWithItsTimeout(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	leader, others := c.leaderOf(east, "acme")
	leader.kill()
	c.Blocked = func(from, to machine.Peer) bool {
		return from == others[0].peer && to == others[1].peer || from == others[1].peer && to == others[0].peer
	}
	c.Run(time.Second)
	var refusals []*pb.Error
	for _, n := range others {
		write := put("acme", n.name, "1", n.name)
		write.TimeoutMs = 100
		n.core.Submit("test", []*pb.Request{write}, func(r *pb.Response) { refusals = append(refusals, r.GetError().CloneVT()) })
	}
	c.Run(time.Second)
	c.heal()
	c.Run(10 * time.Second)

	equal(c, "the writes that were proposed after their timeout", c.tenant(east, "acme").Seq, 0)
	equal(c, "the answers", len(refusals), len(others))
}

func TestAChangeThatArrivesAfterItsExpiryIsNotMade(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	for _, n := range c.everyNode() {
		move := &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{To: west, Tenants: []string{"acme"}}}}
		for _, change := range []*pb.Request{put("acme", "k", "1", ""), setQuota("acme", new(uint64(1))), move} {
			change.Expiry, change.TimeoutMs = 1, 10_000
			var refusal *pb.Error
			n.core.Submit("test", []*pb.Request{change}, func(r *pb.Response) { refusal = r.GetError().CloneVT() })
			c.Run(time.Second)
			if refusal.GetCode() != pb.Code_CODE_UNAVAILABLE || refusal.OutcomeUnknown {
				t.Errorf("%s answered %v with %v", n.name, change, refusal)
			}
		}
	}
	tenant := c.tenant(east, "acme")
	equal(c, "whether the tenant is untouched", tenant.Seq == 0 && tenant.MaxBytes == nil && tenant.Owner == east, true)
}
