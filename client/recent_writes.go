package client

import (
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// followersLag is how long after a write the followers of a busy leader may still lack it.
const followersLag = limits.Lump * 3 / 2

// recentWrites has when this client last wrote each tenant. A read with a token that soon after goes to the leader. A
// follower would make it wait, and would give up its lumps to fetch the write. Tenants share places, so it is a guide.
type recentWrites [4096]atomic.Int64

func (w *recentWrites) of(tenant string) *atomic.Int64 { return &w[pb.ShardOf(tenant, len(w))] }

func (w *recentWrites) note(tenant string, now time.Duration) {
	w.of(tenant).Store(int64(now + followersLag))
}

func (w *recentWrites) has(tenant string) bool { return int64(clock()) < w.of(tenant).Load() }

// leaderServes reports whether the first of a shard's replicas is fit for a read.
func leaderServes(replicas []*node, shard uint32, avoid *node) bool {
	if len(replicas) == 0 {
		return false
	}
	leader := replicas[0]
	return leader != avoid && leader.serves(shard) && leader.keepsUpWith(replicas, shard)
}
