package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// slowRounds makes each round of Raft in a region take so long, as on machines that are short of processors.
func (c *cluster) slowRounds(region pb.Region, round time.Duration) {
	c.slowTopic(region, machine.TopicRaft, round/2)
}

// slowTopic makes a region's messages of one topic take so long.
func (c *cluster) slowTopic(region pb.Region, slowed machine.Topic, delay time.Duration) {
	usual, slow := c.Delay, false
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		slow = from.Site == machine.Site(region) && topic == slowed
	}
	c.Delay = func(from, to machine.Peer) time.Duration {
		if slow {
			return delay
		}
		return usual(from, to)
	}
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
			c := newCluster(t)
			c.create("acme", east)
			n, others := c.leaderOf(east, "acme")
			if entry == "a follower" {
				n = others[0]
			}
			c.slowRounds(east, 800*time.Millisecond)
			responses, await := c.sendAll(n, bulkCommits("acme", 100)...)
			await()
			served := c.servedOrShed(responses)
			c.Run(5 * time.Second)
			equal(c, "seq", c.tenant(east, "acme").Seq, served)
		})
	}
}

func TestAForwardedWriteOutlastsABusyOwner(t *testing.T) {
	t.Parallel()
	for name, busy := range map[string]func(c *cluster, owner *node){
		"slow rounds": func(c *cluster, _ *node) { c.slowRounds(east, 1200*time.Millisecond) },
		"a queue": func(c *cluster, owner *node) {
			c.slowRounds(east, 500*time.Millisecond)
			var burst []*pb.Request
			for i := range 900 {
				burst = append(burst, put("east", fmt.Sprint(i), "1", ""))
			}
			c.sendAll(owner, burst...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSteadyCluster(t)
			owner, _ := c.leaderOf(east, "east")
			leader, others := c.leaderOf(west, "east")
			for i, n := range []*node{leader, others[0], others[1]} {
				key := [...]string{"", "", "key"}[i]
				usual := c.Delay
				busy(c, owner)
				equal(c, "the error at "+n.name, c.doAt(n, put("east", "forwarded", "1", key)).GetError(), nil)
				c.Delay = usual
				c.Run(5 * time.Second)
			}
		})
	}
}

// The owner answers throughout. But a write's last attempt may have too little time left to cross the link.
func TestAForwardedFloodIsServedOrShed(t *testing.T) {
	c := newSteadyCluster(t)
	leader, others := c.leaderOf(west, "east")
	before := c.tenant(east, "east").Seq
	c.slowRounds(east, 800*time.Millisecond)
	var floods [][]*pb.Response
	var awaits []func()
	for i := range 150 {
		responses, await := c.sendAll([]*node{leader, others[0]}[i%2], bulkCommits("east", 2)...)
		floods, awaits = append(floods, responses), append(awaits, await)
		c.Run(20 * time.Millisecond)
	}
	var served uint64
	for i, responses := range floods {
		awaits[i]()
		served += c.servedOrShed(responses)
	}
	c.Run(5 * time.Second)
	equal(c, "seq", c.tenant(east, "east").Seq, before+served)
}

// servedOrShed counts the writes that were served, and demands that the others were refused as overloaded and not applied.
func (c *cluster) servedOrShed(responses []*pb.Response) (served uint64) {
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
	c := newSteadyCluster(t)
	leader, _ := c.leaderOf(west, "east")
	c.slowTopic(west, machine.TopicRemoteWrite, 800*time.Millisecond)
	equal(c, "the writes served", c.servedOrShed([]*pb.Response{c.doAt(leader, put("east", "k", "1", ""))}), 0)
}

// A write can run out of time before it comes to be admitted: here it waits for a worker to read its tenant from the disk.
func TestAWriteThatWaitsForAWorkerUntilItsTimeIsUpIsShed(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.TenantCacheBytes = 2000 })
	c.create("acme", east)
	for i := range 60 {
		c.create(fmt.Sprint("shop-", i), east) // These take its place in the cache.
	}
	leader, _ := c.leaderOf(east, "acme")
	leader.machine.Slowness = time.Hour
	equal(c, "the writes served", c.servedOrShed([]*pb.Response{c.doAt(leader, put("acme", "k", "1", ""))}), 0)
}
