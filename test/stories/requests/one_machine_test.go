package requests

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Something else has nearly filled the leader's disk. The shard's other two replicas have room.
func TestLeadershipLeavesANearlyFullDisk(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	leader, _ := c.LeaderOf(East, "acme")
	leader.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 400 << 20, TotalBytes: 8 << 30})
	c.Run(10 * time.Second)
	c.Must(East, Put("acme", "a", "1", ""))
}

// One machine of five is dead. Another is drained, and its process restarts just after it has given up a replica.
func TestGivingUpAReplicaLeavesTheOthersTheirProof(t *testing.T) {
	const shards = 10
	c := NewClusterOf(t, 5, func(c *core.Config) { c.Shards = shards })
	var tenants [shards]string
	for i, found := 0, 0; found < shards; i++ {
		if name := fmt.Sprint("shop", i); tenants[pb.ShardOf(name, shards)] == "" {
			c.Must(East, Creation(name, East))
			tenants[pb.ShardOf(name, shards)], found = name, found+1
		}
	}
	dead, drained := c.Nodes[East][3], c.Nodes[East][4]
	dead.Kill()
	c.Run(10 * time.Second)

	replicas := len(drained.Core.Vitals().Replicas)
	c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: drained.Name, Change: "drain"}}})
	Equal(c, "that it gives up a replica", c.RunUntil(time.Minute, func() bool { return len(drained.Core.Vitals().Replicas) < replicas }), true)
	drained.Crash()
	c.StartNode(East, drained, drained.Disk)

	c.Run(20 * time.Second)
	for _, tenant := range tenants {
		c.Must(East, Put(tenant, "k", "1", ""))
	}
}
