package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An operator speaks of the disks that the region has at the time. The directory stays up here, so its vouch still stands.
func TestAVouchDoesNotCoverAShardThatLosesPowerLater(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover, func(config *core.Config) { config.Shards = 4 })
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.cut()
	c.restartWith(east, c.disks(east))
	c.Run(10 * time.Second)
	c.must(east, vouch("region"))
	c.epochOfAWrite(east, tenant)

	var old []*memfs.FS
	for _, n := range machines {
		old = append(old, n.synced())
	}
	c.must(east, put(tenant, "b", "1", ""))
	var current []*memfs.FS
	for i, n := range machines {
		n.kill()
		current = append(current, n.disk)
		c.startNode(east, n, old[i])
	}
	c.Run(20 * time.Second)
	c.expect(pb.Code_CODE_FENCED, east, get(tenant, "b", ""))

	for i, n := range machines {
		n.kill()
		c.startNode(east, n, current[i])
	}
	c.Run(10 * time.Second)
	c.must(east, vouch("region"))
	c.epochOfAWrite(east, tenant)
	c.must(east, get(tenant, "b", ""))
}

// tenantApartFromTheDirectory returns a name whose shard is on machines that hold no replica of the directory.
func (c *cluster) tenantApartFromTheDirectory(region pb.Region) (tenant string, machines []*node) {
	holds := func(n *node, id replica.GroupID) bool {
		return slices.ContainsFunc(n.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == id })
	}
	for tenant = "a"; len(tenant) < 50; tenant += "a" {
		machines = slices.DeleteFunc(slices.Clone(c.nodes[region]), func(n *node) bool {
			return holds(n, replica.DirectoryGroup) || !holds(n, replica.GroupID(pb.ShardOf(tenant, c.config.Shards)))
		})
		if len(machines) == 3 {
			return tenant, machines
		}
	}
	c.Fatal("every shard shares a machine with the directory")
	return "", nil
}
