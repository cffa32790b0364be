package requests

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestARegionWithoutALeaseAppliesNothing(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Isolate(East)
	c.Run(6 * time.Second)
	Equal(c, "outcome unknown", c.Expect(pb.Code_CODE_FENCED, East, Put("acme", "a", "1", "")).GetError().OutcomeUnknown, false)
	Equal(c, "unconfirmed", c.Expect(pb.Code_CODE_NOT_FOUND, East, Get("acme", "a", "")).Unconfirmed, true)
}

func TestAWriteThatOutlastsTheLeaseIsNotAcknowledged(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Isolate(East)
	c.Run(3 * time.Second)
	c.SlowDisks(East)
	withheld := false
	c.Stream(East, "acme", 3*time.Second, func(leader *Node, r *pb.Response) {
		if r.GetCommit() != nil && !leader.Core.Vitals().HoldsLease {
			t.Fatalf("%s has no lease, and answered %v", leader.Name, r)
		}
		withheld = withheld || r.GetError().GetCode() == pb.Code_CODE_FENCED && r.GetError().OutcomeUnknown
	})
	Equal(c, "that a write was in flight as the lease ended", withheld, true)
}

func TestWritesInFlightBehindAMoveGoToTheNewOwner(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.SlowDisks(East)
	c.Submit(East, Move(West, "acme"))
	var acknowledged uint64
	c.Stream(East, "acme", time.Second, func(_ *Node, r *pb.Response) {
		if r.GetCommit() != nil {
			acknowledged++
		}
	})
	c.Converge()
	Equal(c, "the owner", c.Tenant(West, "acme").Owner, West)
	Equal(c, "seq", c.Tenant(West, "acme").Seq, acknowledged)
}

func TestAGrantThatArrivesLateDoesNotLastLonger(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Lease = lease.Longest })
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site != to.Site && to.Site == machine.East {
			return 1500 * time.Millisecond
		}
		return usual(from, to)
	}
	c.Run(5 * time.Second)
	holds := func(n *Node) bool { return n.Core.Vitals().HoldsLease }
	Equal(c, "that late grants give a lease", slices.ContainsFunc(c.Nodes[East], holds), true)
	c.Isolate(East)
	c.Run(5 * time.Second)
	Equal(c, "that it outlasts the last ask by a lease", slices.ContainsFunc(c.Nodes[East], holds), false)
}

// While the lease was out the region may have been taken over, and both directories may have forgotten that since.
// So the next lease says nothing of a write that was proposed under the last. This one waits for West meanwhile.
func TestAWriteIsNotAcknowledgedUnderALaterLease(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	leader, _ := c.LeaderOf(East, "acme")
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGrant })
	c.Run(2500 * time.Millisecond)
	c.Isolate(East)
	write := Put("acme", "a", "1", "")
	write.GetCommit().Both = true
	var answer *pb.Response
	leader.Core.Submit("test", []*pb.Request{write}, func(r *pb.Response) { answer = r.CloneVT() })
	c.RunUntil(time.Second, func() bool { return !leader.Core.Vitals().HoldsLease })
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.RunUntil(time.Second, func() bool { return leader.Core.Vitals().HoldsLease })
	Equal(c, "the lapses", leader.Core.Vitals().LeaseLapses, 1)
	Equal(c, "the answer so far", answer, nil)
	c.Heal()
	c.Run(3 * time.Second)
	Equal(c, "the answer", answer.GetError().GetCode(), pb.Code_CODE_FENCED)
	Equal(c, "outcome unknown", answer.GetError().GetOutcomeUnknown(), true)
}

// Each of these passes the fence as it arrives, and most then wait to be admitted until the lease has ended.
func TestAWriteThatWaitsUntilTheLeaseHasEndedIsNotProposed(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	leader, _ := c.LeaderOf(East, "acme")
	c.Isolate(East)
	c.Run(2900 * time.Millisecond)
	c.SlowDisks(East)
	responses, await := c.SendAll(leader, slices.Repeat([]*pb.Request{Put("acme", "a", "1", "")}, 10000)...)
	c.Run(time.Millisecond)
	Equal(c, "that they came under the lease", leader.Core.Vitals().HoldsLease, true)
	await()
	var proposed, fenced uint64
	for _, r := range responses {
		if r.GetCommit() != nil || r.GetError().GetOutcomeUnknown() {
			proposed++
		} else if r.GetError().GetCode() == pb.Code_CODE_FENCED {
			fenced++
		}
	}
	Equal(c, "that the fence stopped some", fenced > 0, true)
	Equal(c, "seq", c.Tenant(East, "acme").Seq, proposed)
}
