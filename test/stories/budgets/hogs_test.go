package budgets

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The hog sends two seconds of the link's bandwidth at once, in writes that each count as small.
func TestATenantThatFillsTheLinkFailsNoOthersRemoteWrite(t *testing.T) {
	c := NewSteadyCluster(t)
	c.Create("hog", East)
	c.NarrowLink(5 << 20)
	leader, _ := c.LeaderOf(West, "hog")
	var flood []*pb.Request
	for i := range 350 {
		flood = append(flood, Put("hog", fmt.Sprint(i), Noise(i, limits.SmallWriteBytes/2-1000), ""))
	}
	responses, await := c.SendAll(leader, flood...)
	for range 10 {
		c.Run(20 * time.Millisecond)
		c.Must(West, Put("east", "small", "1", ""))
	}
	await()
	saved := 0
	for _, r := range responses {
		if r.GetError() == nil {
			saved++
		} else {
			Equal(c, "the hog's refusal", r.GetError().Code, pb.Code_CODE_OVERLOADED)
		}
	}
	if saved < 50 {
		t.Errorf("only %d of the hog's writes were saved", saved)
	}
}

func TestTenantsAreNotCreatedBeyondTheMemoryForThem(t *testing.T) {
	const room = 48 // tenants
	c := NewCluster(t, func(config *core.Config) {
		config.HandoverBytes = room / config.Shards * apply.HandoverBytes(longName(0))
	})
	made := 0
	fill := func(credential string) int {
		for before := made; ; made++ {
			var response *pb.Response
			send := func() {
				c.Next(East).Core.Submit(credential, []*pb.Request{Creation(longName(made), East)}, func(r *pb.Response) { response = r.CloneVT() })
				c.Run(time.Second)
			}
			send()
			if response.GetError().GetOutcomeUnknown() { // A node that has restarted is taking its shards back.
				send()
			}
			if response.GetError() != nil || made > room {
				Equal(c, "the refusal", response.GetError().GetCode(), pb.Code_CODE_QUOTA_EXCEEDED)
				return made - before
			}
		}
	}
	hog := fill("hog")
	for _, region := range []pb.Region{East, West} {
		c.RestartInTurn(region)
		c.Converge()
	}
	Equal(c, "the tenants that new leaders let it add", fill("hog"), 0)
	if next := fill("shop"); hog < room/4 || next < room/8 {
		t.Errorf("the first credential made %d tenants, and the next %d", hog, next)
	}
	for i := range 20 {
		fill(fmt.Sprint(i))
	}
	for _, region := range []pb.Region{East, West} {
		c.Expect(pb.Code_CODE_QUOTA_EXCEEDED, region, Creation(longName(made), East))
		c.Must(region, Creation(longName(0), East))
		c.Must(region, Put(longName(0), "k", "1", ""))
	}
}

func longName(i int) string { return fmt.Sprintf("%0200d", i) }

// floodAs keeps some requests of a credential under way at a node, until the test ends.
func floodAs(c *Cluster, credential string, n *Node, underWay int, request func(i int) *pb.Request) {
	sent := 0
	var send func()
	send = func() {
		sent++
		n.Core.Submit(credential, []*pb.Request{request(sent)}, func(*pb.Response) { c.After(50*time.Millisecond, send) })
	}
	for range underWay {
		send()
	}
}

// The link carries 8 Mbit/s on each connection, and each flood has several seconds of that under way, over many tenants.
func TestACredentialThatFillsANarrowLinkFailsNobodyElse(t *testing.T) {
	t.Parallel()
	const tenants = 8
	hog := func(i int) string { return fmt.Sprint("hog", i%tenants) }
	for name, size := range map[string]int{"small writes": 20 << 10, "large writes": 100 << 10} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
			c.Create("acme", East)
			for i := range tenants {
				c.Must(East, Creation(hog(i), East))
			}
			c.Converge()
			c.NarrowLink(1 << 20)
			leader, _ := c.LeaderOf(West, "acme")
			document := Noise(0, size/2)
			floodAs(c, "hog", leader, 12<<20/size, func(i int) *pb.Request { return Put(hog(i), "k", document, "") })
			for range 6 {
				c.Run(300 * time.Millisecond)
				c.Must(West, Put("acme", "k", document, ""))
			}
		})
	}
}

// West gets none of East's entries, so it passes on every read that has a new token.
func TestACredentialThatFloodsRemoteReadsFailsNobodyElses(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]struct{ bytes, underWay int }{"small answers": {10 << 10, 9000}, "large answers": {800 << 10, 20}} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
			for _, tenant := range []string{"acme", "hog"} {
				c.Create(tenant, East)
				c.Must(East, Put(tenant, "k", "1", ""))
			}
			c.Converge()
			c.NarrowLink(1 << 20)
			narrow := c.Sent
			c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
			drop := c.Sent
			c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
				narrow(from, to, topic, body)
				drop(from, to, topic, body)
			}
			read := func(tenant, document string) *pb.Request {
				request := Get(tenant, "k", c.Must(East, Put(tenant, "k", document, "")).GetCommit().Token)
				request.GetGet().WaitMs = 1
				return request
			}
			n, own, hogs := c.Nodes[West][0], read("acme", "2"), read("hog", Noise(0, load.bytes/2))
			floodAs(c, "hog", n, load.underWay, func(int) *pb.Request { return hogs.CloneVT() })
			for i := range 5 { // The first comes while the node is still making its first remote read of the shard.
				c.Run(time.Duration(1+5*i) * 20 * time.Millisecond)
				c.ReadsFrom(East, n, own.CloneVT(), "2")
			}
		})
	}
}

// The hog's writes are local, so only the link's backlog can hold them back. It offers thirty times what the link carries.
func TestACredentialThatOutrunsTheLinkFailsNoOthersWaitForTheOtherRegion(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Create("hog", East)
	c.Converge()
	c.NarrowLink(2 << 20)
	both := Put("acme", "k", "1", "")
	both.GetCommit().Both = true
	c.Must(East, both.CloneVT())
	leader, _ := c.LeaderOf(East, "hog")
	document := Noise(0, 20<<10)
	floodAs(c, "hog", leader, 100, func(int) *pb.Request { return Put("hog", "k", document, "") })
	for i := range 3 {
		c.Run(time.Second)
		c.Must(East, both.CloneVT())
		c.Must(East, Creation(fmt.Sprint("new", i), West))
	}
}

// West's rounds of Raft are slow, as they are while its nodes refuse a flood, so East's writes queue there to be applied. The quiet
// shard's come in many small batches, and the hog's in full ones.
func TestAFloodOfOtherShardsFailsNoWaitForASlowRegion(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards = 8 })
	c.Create("acme", East)
	var hogs []string
	for i := 0; len(hogs) < 24; i++ {
		if name := fmt.Sprint("hog", i); pb.ShardOf(name, 8) != pb.ShardOf("acme", 8) {
			c.Must(East, Creation(name, East))
			hogs = append(hogs, name)
		}
	}
	c.Converge()
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site == machine.West && to.Site == machine.West {
			return 100 * time.Millisecond
		}
		return usual(from, to)
	}
	both := Put("acme", "k", "1", "")
	both.GetCommit().Both = true
	c.Must(East, both.CloneVT())
	leader, _ := c.LeaderOf(East, "acme")
	document := Noise(0, 2<<10)
	floodAs(c, "hog", leader, 150, func(i int) *pb.Request { return Put(hogs[i%len(hogs)], "k", document, "") })
	for range 2 {
		for range 40 {
			c.Run(20 * time.Millisecond)
			c.Must(East, Put("acme", "k", "1", ""))
		}
		c.Must(East, both.CloneVT())
	}
}

// Two credentials write, and one has waited for delivery, so the busier could be held for lag. It has not caused this lag.
func TestNobodyIsHeldForTheBacklogOfACut(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	both := Put("acme", "k", "1", "")
	both.GetCommit().Both = true
	c.Must(East, both)
	leader, _ := c.LeaderOf(East, "acme")
	document := Noise(0, 40<<10)
	write := func(count int) {
		for range count {
			var response *pb.Response
			leader.Core.Submit("shop", []*pb.Request{Put("acme", "k", document, "")}, func(r *pb.Response) { response = r.CloneVT() })
			if !c.RunUntil(500*time.Millisecond, func() bool { return response != nil }) || response.GetError() != nil {
				t.Fatalf("a write was held or refused: %v", response)
			}
		}
	}
	write(1)
	c.Cut()
	write(100)
	c.Heal()
	c.NarrowLink(512 << 10)
	c.Run(2 * time.Second)
	write(60)
	Equal(c, "that the backlog is still draining", c.Status(East).Link.BacklogEvents > 60, true)
}
