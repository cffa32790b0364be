package requests

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// slowRounds makes each round of Raft in a region take so long, as on machines that are short of processors.
func slowRounds(c *Cluster, region pb.Region, round time.Duration) {
	c.SlowTopic(region, machine.TopicRaft, round/2)
}

func bulkCommits(tenant string, commits int) (requests []*pb.Request) {
	ops := make([]*pb.Op, 200)
	for i := range ops {
		ops[i] = &pb.Op{Key: fmt.Sprint(i), Value: []byte("1")}
	}
	for range commits {
		requests = append(requests, (&pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: tenant, Ops: ops}}}).CloneVT())
	}
	return requests
}

// The last writes to be admitted have waited for nearly all their time, and their round takes longer than is left.
func TestAFloodOnSlowMachinesIsServedOrShed(t *testing.T) {
	t.Parallel()
	for _, entry := range []string{"the leader", "a follower"} {
		t.Run("at "+entry, func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			n, others := c.LeaderOf(East, "acme")
			if entry == "a follower" {
				n = others[0]
			}
			slowRounds(c, East, 800*time.Millisecond)
			responses, await := c.SendAll(n, bulkCommits("acme", 100)...)
			await()
			served := servedOrShed(c, responses)
			c.Run(5 * time.Second)
			Equal(c, "seq", c.Tenant(East, "acme").Seq, served)
		})
	}
}

func TestAForwardedWriteOutlastsABusyOwner(t *testing.T) {
	t.Parallel()
	for name, busy := range map[string]func(c *Cluster, owner *Node){
		"slow rounds": func(c *Cluster, _ *Node) { slowRounds(c, East, 1200*time.Millisecond) },
		"a queue": func(c *Cluster, owner *Node) {
			slowRounds(c, East, 500*time.Millisecond)
			var burst []*pb.Request
			for i := range 900 {
				burst = append(burst, Put("east", fmt.Sprint(i), "1", ""))
			}
			c.SendAll(owner, burst...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewSteadyCluster(t)
			owner, _ := c.LeaderOf(East, "east")
			leader, others := c.LeaderOf(West, "east")
			for i, n := range []*Node{leader, others[0], others[1]} {
				key := [...]string{"", "", "key"}[i]
				usual := c.Delay
				busy(c, owner)
				Equal(c, "the error at "+n.Name, c.DoAt(n, Put("east", "forwarded", "1", key)).GetError(), nil)
				c.Delay = usual
				c.Run(5 * time.Second)
			}
		})
	}
}

// The owner answers throughout. But a write's last attempt may have too little time left to cross the link.
func TestAForwardedFloodIsServedOrShed(t *testing.T) {
	c := NewSteadyCluster(t)
	leader, others := c.LeaderOf(West, "east")
	before := c.Tenant(East, "east").Seq
	slowRounds(c, East, 800*time.Millisecond)
	var floods [][]*pb.Response
	var awaits []func()
	for i := range 150 {
		responses, await := c.SendAll([]*Node{leader, others[0]}[i%2], bulkCommits("east", 2)...)
		floods, awaits = append(floods, responses), append(awaits, await)
		c.Run(20 * time.Millisecond)
	}
	var served uint64
	for i, responses := range floods {
		awaits[i]()
		served += servedOrShed(c, responses)
	}
	c.Run(5 * time.Second)
	Equal(c, "seq", c.Tenant(East, "east").Seq, before+served)
}

// servedOrShed counts the writes that were served, and demands that the others were refused as overloaded and not applied.
func servedOrShed(c *Cluster, responses []*pb.Response) (served uint64) {
	for _, r := range responses {
		if e := r.GetError(); e == nil {
			served++
		} else if e.Code != pb.Code_CODE_OVERLOADED || e.OutcomeUnknown {
			c.Fatalf("a write was neither served nor shed: %v", e)
		}
	}
	return served
}

// The owner answers every probe, while each attempt waits so long behind other traffic that it arrives expired.
func TestAForwardedWriteThatExpiresOnABusyLinkIsShed(t *testing.T) {
	c := NewSteadyCluster(t)
	leader, _ := c.LeaderOf(West, "east")
	c.SlowTopic(West, machine.TopicRemoteWrite, 800*time.Millisecond)
	Equal(c, "the writes served", servedOrShed(c, []*pb.Response{c.DoAt(leader, Put("east", "k", "1", ""))}), 0)
}

// A write can run out of time before it comes to be admitted: here it waits for a worker to read its tenant from the disk.
func TestAWriteThatWaitsForAWorkerUntilItsTimeIsUpIsShed(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.TenantCacheBytes = 2000 })
	c.Create("acme", East)
	for i := range 60 {
		c.Create(fmt.Sprint("shop-", i), East) // These take its place in the cache.
	}
	leader, _ := c.LeaderOf(East, "acme")
	leader.Machine.Slowness = time.Hour
	Equal(c, "the writes served", servedOrShed(c, []*pb.Response{c.DoAt(leader, Put("acme", "k", "1", ""))}), 0)
}
