package cache

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var Absent = &keyspace.Row{}

// Census counts a shard's tenants, and their bytes.
type Census struct {
	All, Owned int
	// Those that are foreign have their home in the other region, and are away if they are owned here.
	Foreign, Away int
	Bytes         int64
}

func (c *Census) Add(name string, r *keyspace.Row, here pb.Region, n int) {
	if name == keyspace.Uncreated || !r.Live() {
		return
	}
	c.All += n
	c.Bytes += int64(n) * r.Size.Bytes
	if r.Home != here {
		c.Foreign += n
	}
	if r.Owner == here {
		c.Owned += n
		if r.Home != here {
			c.Away += n
		}
	}
}

// FirstUncreated gives half the shards to each region.
func FirstUncreated(shard uint32) *keyspace.Row {
	owner := pb.East + pb.Region(shard%2)
	return &keyspace.Row{Home: owner, Owner: owner, Epoch: ownership.NextEpoch(0, owner)}
}
