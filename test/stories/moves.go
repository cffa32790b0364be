package stories

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Slowest is the longest that each kind of request has taken.
type Slowest map[string]time.Duration

// Poll repeats a request until its answer passes a test.
func (c *Cluster) Poll(region pb.Region, request *pb.Request, test func(*pb.Response) bool) (response *pb.Response) {
	c.Helper()
	for end := c.Now() + time.Minute; ; c.Run(100 * time.Millisecond) {
		if response = c.Do(region, request.CloneVT()); test(response) {
			return response
		}
		if c.Now() > end {
			c.Fatalf("%s still answers %v with %v", region.Name(), request, response)
		}
	}
}

func (c *Cluster) Owns(region pb.Region, tenants uint64) {
	c.Helper()
	c.Poll(region, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}, func(r *pb.Response) bool {
		s := r.GetStatus()
		return s != nil && s.ShardsSilent == 0 && s.TenantsOwned == tenants
	})
}

func (c *Cluster) Begin(region pb.Region, request *pb.Request) *pb.Operation {
	c.Helper()
	return c.Must(region, request).GetOperation()
}

// Ended waits for an operation to end, and checks how.
func (c *Cluster) Ended(region pb.Region, o *pb.Operation, state string) *pb.Operation {
	c.Helper()
	o = c.Poll(region, GetOperation(o.GetId()), func(r *pb.Response) bool {
		return r.GetOperation() != nil && r.GetOperation().GetState() != "running"
	}).GetOperation()
	if o.GetState() != state {
		c.Fatalf("want %s, got %v", state, o)
	}
	return o
}

func (c *Cluster) Done(region pb.Region, o *pb.Operation, tenants uint64) {
	c.Helper()
	if o = c.Ended(region, o, "done"); o.GetDone() != tenants || o.GetTotal() != tenants {
		c.Fatalf("want %d tenants, got %v", tenants, o)
	}
}

// CutBehind has a cut catch acme's move, and that write before it.
func CutBehind(t *testing.T, write *pb.Request, configure ...func(*core.Config)) *Cluster {
	c := NewCluster(t, append(configure, func(config *core.Config) { config.Shards, config.MemoryBytes = 1, 64<<20 })...)
	c.Create("acme", East)
	c.Create("bolt", East)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.Must(East, write)
	c.Begin(East, Move(West, "acme"))
	c.Eventually("East gives acme up", func() bool { return c.Tenant(East, "acme").GetOwner() == West })
	c.Sever()
	return c
}

// CutAsTenantsAreGivenUp moves tenants out of a region, and cuts the link as it applies the first shard's move.
func (c *Cluster) CutAsTenantsAreGivenUp(owner pb.Region, tenants ...string) *pb.Operation {
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site.Region().Valid() && to.Site.Region() == from.Site.Region().Other() && slices.ContainsFunc(c.Nodes[owner], (*Node).HasMoved)
	}
	o := c.Begin(owner, Move(owner.Other(), tenants...))
	c.Run(time.Second)
	c.Sever()
	return o
}

func (n *Node) HasMoved() (moved bool) {
	n.Core.Replicas(func(s *shard.Shard) bool {
		moved = len(s.State().Orders) > 0
		return !moved
	})
	return moved
}
