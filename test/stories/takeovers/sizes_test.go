package takeovers

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Leases, reports, surveys and lag probes all change their ways with size. See journal/details/thresholds.md.
func TestATakeoverAndASlowRejoinAtTheLargestSizes(t *testing.T) {
	for name, size := range map[string]struct{ nodes, shards int }{
		"many shards on a node": {3, 170},
		"many nodes":            {132, 44},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, size.nodes, func(c *core.Config) { c.Shards, c.MemoryBytes = size.shards, 64<<20 })
			c.Create("acme", East)
			c.Freeze(East)
			c.AwaitOwner("acme", West)
			c.Must(West, Put("acme", "a", "1", ""))
			c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
			c.Thaw(East)
			c.Run(limits.LongestLease + time.Second)
			c.Reunite()
			Equal(c, "the record", string(c.Must(East, Get("acme", "a", "")).GetGet().Value), "1")
		})
	}
}

// Moves, listings, re-seeds and the directory's changes are all made a few shards at a time.
func TestAMoveAReseedAndADrainOfManyShards(t *testing.T) {
	const shards, tenants = 140, 420
	c := NewClusterOf(t, 4, func(c *core.Config) { c.Shards, c.MemoryBytes = shards, 64<<20 })
	names := createMany(c, tenants)
	wantAll := func(region pb.Region) {
		list := &pb.Request{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{Limit: 1000}}}
		Equal(c, "the tenants in "+region.Name(), len(c.Must(region, list).GetListTenants().GetItems()), tenants)
	}
	c.Done(East, c.Begin(East, Move(West, names...)), tenants)
	c.Owns(West, tenants)

	c.Kill(East)
	for _, n := range c.Nodes[East] {
		c.StartNode(East, n, memfs.NewCrashable())
	}
	c.Converge()
	wantAll(East)

	drained := c.Nodes[West][0]
	drain := &pb.ChangeNodeRequest{Name: drained.Name, Change: "drain"}
	c.Must(West, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: drain}})
	c.Eventually("the node is empty", func() bool { return !HasShard(drained) })
	wantAll(West)
}

func createMany(c *Cluster, count int) (names []string) {
	var creations []*pb.Request
	for i := range count {
		names = append(names, fmt.Sprint("shop-", i))
		create := &pb.CreateTenantRequest{Tenant: names[i], Home: East}
		creations = append(creations, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}})
	}
	responses, await := c.SendAll(c.Nodes[East][0], creations...)
	await()
	for _, r := range responses {
		Equal(c, "the refusal of a creation", r.GetError(), nil)
	}
	return names
}

// Each shard claims a page in the directory as it first starts, and only so many are changed at once.
func TestAClusterOfOver512ShardsIsFounded(t *testing.T) {
	c := NewCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes = 540, 128<<20 })
	c.Eventually("every shard is writable", func() bool { return c.Statuses().ShardsWritable() })
}
