package stories

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Alike is one of many documents that a dictionary compresses well.
func Alike(kind string, n int) string {
	return fmt.Sprintf(`{"kind":%q,"n":%d,"status":"confirmed","lines":[{"item":"arabica beans","quantity":12},{"item":"olive oil"}]}`, kind, n)
}

// Skus is a document. Those of 10929 and of 66427 used to train two dictionaries with one ID.
func Skus(n int) string { return `"` + strings.Repeat(fmt.Sprintf("sku-%06d", n), 51) + `"` }

func (c *Cluster) Isolate(region pb.Region) {
	c.Blocked = func(from, to machine.Peer) bool {
		return (from.Site.Region() == region) != (to.Site.Region() == region)
	}
}

func (c *Cluster) SlowDisks(region pb.Region) {
	for _, n := range c.Nodes[region] {
		n.Machine.Slowness = 50 * time.Millisecond
	}
}

// Stream keeps writes to a tenant in flight at its shard's leader, and shows each answer as it is given.
func (c *Cluster) Stream(region pb.Region, tenant string, d time.Duration, answered func(leader *Node, r *pb.Response)) {
	leader, _ := c.LeaderOf(region, tenant)
	for end := c.Now() + d; c.Now() < end; c.Run(2 * time.Millisecond) {
		leader.Core.Submit("test", []*pb.Request{Put(tenant, "a", "1", "")}, func(r *pb.Response) { answered(leader, r) })
	}
	c.Run(2 * time.Second)
}

func (c *Cluster) EveryNode() []*Node { return slices.Concat(c.Nodes[East], c.Nodes[West]) }

func (c *Cluster) Submit(region pb.Region, request *pb.Request) {
	c.Next(region).Core.Submit("test", []*pb.Request{request}, func(*pb.Response) {})
}

func (c *Cluster) Crash(region pb.Region) {
	for _, n := range c.Nodes[region] {
		n.Crash()
	}
}

// LeaderOf returns the node that leads a tenant's shard, and the region's other nodes.
func (c *Cluster) LeaderOf(region pb.Region, tenant string) (leader *Node, others []*Node) {
	leads := func(s *pb.ShardStatus) bool { return s.Shard == pb.ShardOf(tenant, c.Config.Shards) }
	i := slices.IndexFunc(c.Nodes[region], func(n *Node) bool { return slices.ContainsFunc(n.Core.Vitals().Led, leads) })
	return c.Nodes[region][i], slices.Delete(slices.Clone(c.Nodes[region]), i, i+1)
}

// WithAFollower returns the leader of a tenant that has one record, and the two nodes that follow it.
func (c *Cluster) WithAFollower() (leader, follower, other *Node) {
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Run(5 * time.Second)
	leader, rest := c.LeaderOf(East, "acme")
	Equal(c, "readiness at first", rest[1].Core.Ready(), true)
	return leader, rest[1], rest[0]
}

// Starve loses the messages of some topics on their way to a node, until a heal.
func (c *Cluster) Starve(n *Node, topics ...machine.Topic) {
	var lost bool
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, _ []byte) {
		lost = to == n.Peer && slices.Contains(topics, topic)
	}
	c.Blocked = func(machine.Peer, machine.Peer) bool { return lost }
}

// NarrowLink has each connection between the regions carry only so many bytes a second.
func (c *Cluster) NarrowLink(bytesPerSecond int) {
	type connection struct {
		from, to machine.Peer
		lane     machine.Lane
	}
	busyUntil, usual := map[connection]time.Duration{}, c.Delay
	var queued time.Duration
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if queued = 0; from.Site != to.Site {
			on := connection{from.Peer, to, topic.Lane()}
			busyUntil[on] = max(busyUntil[on], c.Now()) + time.Duration(len(body))*time.Second/time.Duration(bytesPerSecond)
			queued = busyUntil[on] - c.Now()
		}
	}
	c.Delay = func(from, to machine.Peer) time.Duration { return usual(from, to) + queued }
}

// SendAll sends requests to a node at once. Each place of the result is filled when its answer comes.
func (c *Cluster) SendAll(n *Node, requests ...*pb.Request) (responses []*pb.Response, await func()) {
	responses, left := make([]*pb.Response, len(requests)), len(requests)
	for i, request := range requests {
		n.Core.Submit("test", []*pb.Request{request}, func(r *pb.Response) { responses[i], left = r.CloneVT(), left-1 })
	}
	return responses, func() { c.RunUntil(time.Minute, func() bool { return left == 0 }) }
}

// TokenOf makes a tenant's own credential, and returns what gives requests its scope, as a node does on admitting them.
func (c *Cluster) TokenOf(region pb.Region, holder, tenant string) func(*pb.Request) *pb.Request {
	c.Must(region, TenantCredential(holder, tenant))
	scope := &pb.TenantScope{}
	for _, made := range c.Must(region, &pb.Request{Body: &pb.Request_ListCredentials{ListCredentials: &pb.ListCredentialsRequest{}}}).GetListCredentials().Items {
		if made.Name == holder {
			scope.FirstHome, scope.Creation = made.TenantFirstHome, made.TenantCreation
			scope.FirstEpoch = made.TenantFirstEpoch
		}
	}
	return func(request *pb.Request) *pb.Request {
		request.Scope = scope
		return request
	}
}

// KeptFromBob demands that the ledger has Alice's document, and that Bob's token can neither see it nor decide on it.
func (c *Cluster) KeptFromBob(bob func(*pb.Request) *pb.Request) (item *pb.StrandedWrite) {
	c.Helper()
	items := c.Must(West, LedgerOfShop()).GetListStranded().Items
	item = items[len(items)-1]
	Equal(c, "the rescued document", string(item.Ops[0].Value), `"alice"`)
	if seen := c.Must(West, bob(LedgerOfShop())).GetListStranded().Items; len(seen) > 0 {
		c.Fatalf("Bob's token lists %v", seen)
	}
	c.Expect(pb.Code_CODE_NOT_FOUND, West, bob(Force(item.Id)))
	c.Expect(pb.Code_CODE_NOT_FOUND, West, bob(Resolve(item.Id, true)))
	return item
}

// SlowTopic makes a region's messages of one topic take so long.
func (c *Cluster) SlowTopic(region pb.Region, slowed machine.Topic, delay time.Duration) {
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
