package client

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// A replica is passed over for reads while it takes half as long again as another, and this much more,
// or owes twice as many answers, and this many more.
const (
	slackTime  = 300 * time.Microsecond
	slackCalls = 64
)

// speed is how long a node has lately taken to answer a plain read, or a write. Updates may race; it is only a guide.
type speed struct{ mean atomic.Int64 }

func (s *speed) get() time.Duration { return time.Duration(s.mean.Load()) }

func (s *speed) observe(took time.Duration) {
	s.mean.Add(int64(min(took, time.Second)-s.get()) / 16)
}

// fade runs once a tick, so that a node that is passed over is in time tried again.
func (s *speed) fade() { s.mean.Add(-s.mean.Load() / 64) }

func (n *node) keepsUpWith(replicas []*node, shard uint32) bool {
	for _, other := range replicas {
		if other.serves(shard) &&
			(n.owed.Load() > 2*other.owed.Load()+slackCalls || n.speed.get() > other.speed.get()*3/2+slackTime) {
			return false
		}
	}
	return true
}

// reader returns the replica for a read. The leader has all the writes of its cell to see to, so it is
// asked only when it is much quicker than both the others.
func reader(replicas []*node, shard uint32, avoid *node) *node {
	if len(replicas) == 0 {
		return nil
	}
	if n := quickest(replicas[1:], replicas, shard, avoid); n != nil {
		return n
	}
	if n := quickest(replicas[:1], replicas, shard, avoid); n != nil {
		return n
	}
	// One may be the slower while the other owes more. A replica that is behind owes nothing, and is no better for that.
	return lessBusy(slices.DeleteFunc(slices.Clone(replicas), func(n *node) bool { return !n.serves(shard) }), avoid, answering)
}

// quickest returns a candidate that keeps up with all the replicas: the one whose batch is about to leave, or any.
func quickest(candidates, replicas []*node, shard uint32, avoid *node) (chosen *node) {
	first := rand.IntN(max(1, len(candidates)))
	for i := range candidates {
		n := candidates[(first+i)%len(candidates)]
		boarding := n.boarding.Load()
		if (chosen == nil || boarding) && n != avoid && n.serves(shard) && n.keepsUpWith(replicas, shard) {
			chosen = n
			if boarding {
				break
			}
		}
	}
	return chosen
}
