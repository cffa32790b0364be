package apply

import (
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An idle tenant takes no memory, but a takeover or a failback hands over all of a shard's tenants in one entry, which
// is applied in one batch. So a shard may have only as many tenants as a node can hand over at once.
//
// A credential may create them only until it has made as much as is still free, and whoever
// comes next finds room. What it has made is counted in the shard, and so outlasts a leader. Only one region at a time
// may create tenants, and each region counts its own creations: after a takeover a credential gets one more share.

// mostRoomBytes keeps the entry that hands over a full shard well within limits.MessageBytes.
const mostRoomBytes = 128 << 20

// HandoverBytes returns the memory that a batch needs to hand a tenant over: for its part of the entry, its
// draft, and its row, history and watch in the store.
func HandoverBytes(name string) int { return 6*len(name) + 640 }

// takeRoom counts a new tenant against its creator, or refuses it.
func (w *handoverWriter) takeRoom(c *Change, r *shardpb.Create) *pb.Error {
	if r.RoomBytes == 0 {
		return nil
	}
	var made uint64
	key := c.Named(schema.Creators, r.Actor)
	keyspace.Uvarints(c.Get(key), &made)
	if c.State.HasDeletions { // Nothing says whose those tenants were, but it cannot have made more than are left.
		made = min(made, uint64(c.HandoverBytes))
	}
	made += uint64(HandoverBytes(r.Tenant))
	if made+uint64(c.HandoverBytes) > min(r.RoomBytes, mostRoomBytes) {
		return pb.Errorf(pb.Code_CODE_QUOTA_EXCEEDED,
			"this token has created its share of the tenants that shard %d has room for; choose another name, or use another token", c.Shard.ID)
	}
	c.Set(key, binary.AppendUvarint(c.scratch(), made))
	return nil
}
