package client

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// slack says when a replica is passed over for reads: while it takes half as long again as another, and this much more,
// or owes twice as many answers, and this many more.
type slack struct {
	time  time.Duration
	calls int32
}

var (
	// littleSlack chooses between the followers.
	littleSlack = slack{2 * time.Millisecond, 64}
	// The leader has all the writes of its cell to see to. It seems quick only for as long as it gets few reads.
	muchSlack = slack{10 * time.Millisecond, batchRequests}
)

// speed is how long a node has lately taken to answer a plain read. Updates may race; it is only a guide.
type speed struct{ mean atomic.Int64 }

func (s *speed) get() time.Duration { return time.Duration(s.mean.Load()) }

func (s *speed) observe(took time.Duration) {
	s.mean.Add(int64(min(took, time.Second)-s.get()) / 16)
}

// fade runs once a tick, so that a node that is passed over is in time tried again.
func (s *speed) fade() { s.mean.Add(-s.mean.Load() / 64) }

func (n *node) keepsUpWith(others []*node, shard uint32, s slack) bool {
	return !slices.ContainsFunc(others, func(other *node) bool {
		lags := n.owed.Load() > 2*other.owed.Load()+s.calls || n.speed.get() > other.speed.get()*3/2+s.time
		return lags && other.serves(shard)
	})
}

const (
	// busyMemory is how long a node's word that it is busy holds. It may be sent nothing more to answer.
	busyMemory = time.Second
	// A node whose reads have taken swampedSpeed for ticksToSwamp has more than a hiccup, and will soon refuse some.
	swampedSpeed = 30 * time.Millisecond
	ticksToSwamp = 20
)

// reviewSpeed runs once a tick.
func (n *node) reviewSpeed() {
	n.speed.fade()
	if n.speed.get() < swampedSpeed {
		n.slowTicks.Store(0)
	} else {
		n.slowTicks.Add(1)
	}
}

// spared reports whether a leader is to get no reads, though its followers are slow. It could serve few of them, and
// writes would wait behind those on their connection. But it must help a lone follower, or followers that are swamped.
func (n *node) spared(followers []*node, shard uint32) bool {
	until := time.Duration(n.busyUntil.Load())
	if until == 0 || clock() >= until {
		return false
	}
	copes := func(follower *node) bool { return follower.slowTicks.Load() < ticksToSwamp }
	unfit := func(follower *node) bool { return !follower.serves(shard) }
	return len(followers) > 1 && !slices.ContainsFunc(followers, unfit) && slices.ContainsFunc(followers, copes)
}

// reader returns the replica for a read. That is the follower whose batch is about to leave, since to choose again for
// each read would fill several batches at once. A new batch goes to any follower that keeps up, or else to the leader.
func reader(replicas []*node, shard uint32, avoid *node) *node {
	if len(replicas) == 0 {
		return nil
	}
	leader, followers := replicas[0], replicas[1:]
	spared := leader.spared(followers, shard)
	if spared {
		replicas = followers
	}
	usable := func(n *node) bool { return n != avoid && n.serves(shard) && n.keepsUpWith(replicas, shard, muchSlack) }
	for _, n := range followers {
		if n.boarding.Load() && usable(n) {
			return n
		}
	}
	first := rand.IntN(max(1, len(followers)))
	for _, s := range [...]slack{littleSlack, muchSlack} {
		for i := range followers {
			n := followers[(first+i)%len(followers)]
			if usable(n) && n.keepsUpWith(followers, shard, s) {
				return n
			}
		}
	}
	if !spared && usable(leader) {
		return leader
	}
	// One may be the slower while the other owes more. A replica that is behind owes nothing, and is no better for
	// that.
	return lessBusy(slices.DeleteFunc(slices.Clone(replicas), func(n *node) bool { return !n.serves(shard) }), avoid,
		answering)
}
