package client

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// A replica is passed over for reads while it takes half as long again as another, and slackTime more, or owes twice as
// many answers, and slackCalls more.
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

// backlog is what the node owes for want of time. In a cut, thousands of reads may wait there for the other region.
func (n *node) backlog() int32 { return max(0, n.owed.Load()-n.parked.Load()) }

func (n *node) keepsUpWith(others []*node, shard uint32) bool {
	return !slices.ContainsFunc(others, func(other *node) bool {
		lags := n.backlog() > 2*other.backlog()+slackCalls || n.speed.get() > other.speed.get()*3/2+slackTime
		return lags && other.serves(shard)
	})
}

const (
	// busyMemory is how long a node's word that it is busy holds. It may be sent nothing more to answer.
	busyMemory = time.Second
	// copingMemory is how long it counts that a node has served a read, or has shed one.
	copingMemory = 250 * time.Millisecond
	// A leader's reads count as taking busyHandicap longer while writes keep its machine full, and otherwise slackTime.
	// Its writes wait behind them.
	busyHandicap = 30 * time.Millisecond
)

// anotherReplicaCopes reports whether a read that was shed is likely to be served elsewhere. To try that deepens no
// overload.
func (k *call) anotherReplicaCopes() bool {
	replicas, shard := k.region.routes.Load().replicas(k.tenant)
	now := int64(clock())
	return slices.ContainsFunc(replicas, func(n *node) bool {
		return n != k.node && n.serves(shard) && now < n.copesUntil.Load() && now >= n.shedsUntil.Load()
	})
}

// raffle draws a replica for a batch of reads, by the inverse square of its burden. If each client took the best, all
// would take the same one, and swamp each in turn. See journal/decisions/which-replica-reads.md.
type raffle struct {
	drawn *node
	total float64
}

func (r *raffle) enter(n *node, handicap time.Duration) {
	const usualBatch = 32
	burden := float64(n.speed.get()+handicap+time.Millisecond) * float64(n.backlog()+usualBatch)
	weight := 1 / (burden * burden)
	r.total += weight
	if rand.Float64()*r.total < weight {
		r.drawn = n
	}
}

// handicap is that of a leader. One that has a lone follower must help it, however busy.
func (n *node) handicap(followers int) time.Duration {
	if until := time.Duration(n.busyUntil.Load()); followers > 1 && until != 0 && clock() < until {
		return busyHandicap
	}
	return slackTime
}

// reader returns the replica for a read, or nil. That is the one whose batch is about to leave, since to choose again for
// each read would fill several batches at once. A new batch goes to a follower that keeps up with the other. The leader
// is drawn too, once no follower is quicker than its handicap.
func reader(replicas []*node, shard uint32, avoid *node) *node {
	if len(replicas) == 0 {
		return nil
	}
	leader, followers := replicas[0], replicas[1:]
	usable := func(n *node) bool { return n != avoid && n.serves(shard) }
	for _, n := range followers {
		if n.boarding.Load() && usable(n) && n.backlog() < slackCalls {
			return n
		}
	}
	var draw raffle
	serving, quickest := 0, never
	for _, n := range followers {
		if !usable(n) {
			continue
		}
		serving++
		if n.backlog() < slackCalls {
			quickest = min(quickest, n.speed.get())
		}
		if avoid != nil || n.keepsUpWith(followers, shard) {
			draw.enter(n, 0)
		}
	}
	if handicap := leader.handicap(serving); usable(leader) && (quickest > handicap || draw.drawn == nil) {
		if leader.hasReads.Load() && leader.backlog() < slackCalls {
			return leader
		}
		draw.enter(leader, handicap)
	}
	if draw.drawn == nil && serving > 1 { // One is the slower, and the other owes more.
		return lessBusy(followers, avoid, answering)
	}
	return draw.drawn
}
