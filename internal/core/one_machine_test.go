package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Something else has nearly filled the leader's disk. The shard's other two replicas have room.
func TestLeadershipLeavesANearlyFullDisk(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	leader, _ := c.leaderOf(east, "acme")
	leader.disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 400 << 20, TotalBytes: 8 << 30})
	c.Run(10 * time.Second)
	c.must(east, put("acme", "a", "1", ""))
}

// One machine of five is dead. Another is drained, and its process restarts just after it has given up a replica.
func TestGivingUpAReplicaLeavesTheOthersTheirProof(t *testing.T) {
	const shards = 10
	c := newClusterOf(t, 5, func(c *core.Config) { c.Shards = shards })
	var tenants [shards]string
	for i, found := 0, 0; found < shards; i++ {
		if name := fmt.Sprint("shop", i); tenants[pb.ShardOf(name, shards)] == "" {
			c.must(east, creation(name, east))
			tenants[pb.ShardOf(name, shards)], found = name, found+1
		}
	}
	dead, drained := c.nodes[east][3], c.nodes[east][4]
	dead.kill()
	c.Run(10 * time.Second)

	replicas := len(drained.core.Vitals().Replicas)
	c.must(east, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: drained.name, Change: "drain"}}})
	equal(c, "that it gives up a replica", c.RunUntil(time.Minute, func() bool { return len(drained.core.Vitals().Replicas) < replicas }), true)
	drained.crash()
	c.startNode(east, drained, drained.disk)

	c.Run(20 * time.Second)
	for _, tenant := range tenants {
		c.must(east, put(tenant, "k", "1", ""))
	}
}
