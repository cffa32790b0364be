package client

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// A replica is passed over for reads while it takes half as long again as another, and slackTime more, or owes twice as
// many answers, and slackCalls more. That is much, since the leader has all the writes of its cell to see to, and seems
// quick only for as long as it gets few reads.
const (
	slackTime  = 10 * time.Millisecond
	slackCalls = batchRequests
)

// speed is how long a node has lately taken to answer a plain read. Updates may race; it is only a guide.
type speed struct{ mean atomic.Int64 }

func (s *speed) get() time.Duration { return time.Duration(s.mean.Load()) }

func (s *speed) observe(took time.Duration) {
	s.mean.Add(int64(min(took, time.Second)-s.get()) / 16)
}

// fade runs once a tick, so that a node that is passed over is in time tried again.
func (s *speed) fade() { s.mean.Add(-s.mean.Load() / 64) }

func (n *node) keepsUpWith(others []*node, shard uint32) bool {
	return !slices.ContainsFunc(others, func(other *node) bool {
		lags := n.owed.Load() > 2*other.owed.Load()+slackCalls || n.speed.get() > other.speed.get()*3/2+slackTime
		return lags && other.serves(shard)
	})
}

const (
	// busyMemory is how long a node's word that it is busy holds. It may be sent nothing more to answer.
	busyMemory = time.Second
	// A node whose reads have taken swampedSpeed for ticksToSwamp has more than a hiccup, and will soon refuse some.
	swampedSpeed = 30 * time.Millisecond
	ticksToSwamp = 20
	// copingMemory is how long it counts that a node has served a read, or has shed one.
	copingMemory = 250 * time.Millisecond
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

// anotherReplicaCopes reports whether a read that was shed is likely to be served elsewhere. To try that deepens no
// overload.
func (k *call) anotherReplicaCopes() bool {
	replicas, shard := k.region.routes.Load().replicas(k.tenant)
	now := int64(clock())
	return slices.ContainsFunc(replicas, func(n *node) bool {
		return n != k.node && n.serves(shard) && now < n.copesUntil.Load() && now >= n.shedsUntil.Load()
	})
}

// appeal is the weight with which a follower is drawn for a batch. If each client took the best, all would take the
// same one, and swamp each in turn. See journal/decisions/which-follower-reads.md.
func (n *node) appeal() float64 {
	const usualBatch = 32
	burden := float64(n.speed.get()+time.Millisecond) * float64(n.owed.Load()+usualBatch)
	return 1 / (burden * burden)
}

// reader returns the replica for a read. That is the follower whose batch is about to leave, since to choose again for
// each read would fill several batches at once. A new batch goes to a follower that keeps up, or else to the leader.
func reader(replicas []*node, shard uint32, avoid *node) *node {
	if len(replicas) == 0 {
		return nil
	}
	leader, followers := replicas[0], replicas[1:]
	for _, n := range followers {
		if n.boarding.Load() && n != avoid && n.serves(shard) && n.owed.Load() < slackCalls {
			return n
		}
	}
	spared := leader.spared(followers, shard)
	if spared {
		replicas = followers
	}
	usable := func(n *node) bool { return n != avoid && n.serves(shard) && n.keepsUpWith(replicas, shard) }
	var drawn *node
	var total float64
	for _, n := range followers {
		if !usable(n) {
			continue
		}
		if n.boarding.Load() {
			return n
		}
		appeal := n.appeal()
		total += appeal
		if rand.Float64()*total < appeal {
			drawn = n
		}
	}
	if drawn != nil {
		return drawn
	}
	if !spared && usable(leader) {
		return leader
	}
	// One may be the slower while the other owes more. A replica that is behind owes nothing, and is no better for
	// that.
	return lessBusy(slices.DeleteFunc(slices.Clone(replicas), func(n *node) bool { return !n.serves(shard) }), avoid,
		answering)
}
