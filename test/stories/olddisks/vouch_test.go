package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// afterAPowerLossInACut also returns a tenant of East's, and its shard's machines, which hold no directory.
func afterAPowerLossInACut(t *testing.T) (*Cluster, string, []*Node) {
	c := NewClusterOf(t, 6, ManualFailover, func(config *core.Config) { config.Shards = 4 })
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Cut()
	c.RestartWith(East, c.Disks(East))
	c.Run(10 * time.Second)
	return c, tenant, machines
}

// An operator speaks of the disks that the region has at the time. The directory stays up here, so its vouch still stands.
func TestAVouchDoesNotCoverAShardThatLosesPowerLater(t *testing.T) {
	c, tenant, machines := afterAPowerLossInACut(t)
	c.Must(East, Vouch("region"))
	c.EpochOfAWrite(East, tenant)

	var old []*memfs.FS
	for _, n := range machines {
		old = append(old, n.Synced())
	}
	c.Must(East, Put(tenant, "b", "1", ""))
	var current []*memfs.FS
	for i, n := range machines {
		n.Kill()
		current = append(current, n.Disk)
		c.StartNode(East, n, old[i])
	}
	c.Run(20 * time.Second)
	c.Expect(pb.Code_CODE_FENCED, East, Get(tenant, "b", ""))

	for i, n := range machines {
		n.Kill()
		c.StartNode(East, n, current[i])
	}
	c.Run(10 * time.Second)
	c.Must(East, Vouch("region"))
	c.EpochOfAWrite(East, tenant)
	c.Must(East, Get(tenant, "b", ""))
}
