package retries

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A write that has waited at a follower for an election must not be given its whole time again by the new leader.
func TestAWriteThatWaitsForAnElectionDiesWithItsTimeout(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	leader, others := c.LeaderOf(East, "acme")
	leader.Kill()
	c.Blocked = func(from, to machine.Peer) bool {
		return from == others[0].Peer && to == others[1].Peer || from == others[1].Peer && to == others[0].Peer
	}
	c.Run(time.Second)
	var refusals []*pb.Error
	for _, n := range others {
		write := Put("acme", n.Name, "1", n.Name)
		write.TimeoutMs = 100
		n.Core.Submit("test", []*pb.Request{write}, func(r *pb.Response) { refusals = append(refusals, r.GetError().CloneVT()) })
	}
	c.Run(time.Second)
	c.Heal()
	c.Run(10 * time.Second)

	Equal(c, "the writes that were proposed after their timeout", c.Tenant(East, "acme").Seq, 0)
	Equal(c, "the answers", len(refusals), len(others))
}

func TestAChangeThatArrivesAfterItsExpiryIsNotMade(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	for _, n := range c.EveryNode() {
		move := &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{To: West, Tenants: []string{"acme"}}}}
		for _, change := range []*pb.Request{Put("acme", "k", "1", ""), SetQuota("acme", new(uint64(1))), move} {
			change.Expiry, change.TimeoutMs = 1, 10_000
			var refusal *pb.Error
			n.Core.Submit("test", []*pb.Request{change}, func(r *pb.Response) { refusal = r.GetError().CloneVT() })
			c.Run(time.Second)
			if refusal.GetCode() != pb.Code_CODE_UNAVAILABLE || refusal.OutcomeUnknown {
				t.Errorf("%s answered %v with %v", n.Name, change, refusal)
			}
		}
	}
	tenant := c.Tenant(East, "acme")
	Equal(c, "whether the tenant is untouched", tenant.Seq == 0 && tenant.MaxBytes == nil && tenant.Owner == East, true)
}
