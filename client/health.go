package client

import (
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A node's silence is counted in ticks and not read from a clock, so that a pause of this process
// does not make every node look dead. A node answers a ping at once, however long its calls take.
const (
	tick        = 25 * time.Millisecond
	ticksToPing = 3
	// After ticksToAvoid new calls go to other nodes, and reads that wait are taken back.
	ticksToAvoid = 12
	// After ticksToRetry the other calls are taken back too. That doubles every few attempts, or a
	// large write over a slow link would never arrive.
	ticksToRetry  = 20
	ticksToRedial = 400
	// callsPerTick is how many calls of a node that answers are looked at in a tick, on average. New calls wait while
	// that is done, and a backlog of tens of thousands would take the whole tick.
	callsPerTick = 4096
)

// health is how a node seems, from the best to the worst.
type health int32

const (
	answering health = iota // or not yet tried
	isolated                // it answers, but says that it has lost the other nodes
	silent                  // it has owed an answer for ticksToAvoid
	broken                  // there is no connection to it
)

func (n *node) health() health {
	switch {
	case n.broke.Load() != nil:
		return broken
	case n.quiet.Load() >= ticksToAvoid:
		return silent
	case n.noNodes.Load():
		return isolated
	}
	return answering
}

func (n *node) noteBehind(shards []uint32) {
	if len(shards) > 0 {
		n.behind.Store(new(shards))
	} else if n.behind.Load() != nil {
		n.behind.Store(nil)
	}
}

// serves reports whether the node is answering, and would not pass a read of the shard on to another.
func (n *node) serves(shard uint32) bool {
	if behind := n.behind.Load(); behind != nil {
		if _, found := slices.BinarySearch(*behind, shard); found {
			return false
		}
	}
	return n.health() == answering
}

// sweep runs once a tick: it probes a quiet node, and takes back the calls that should wait no longer.
func (n *node) sweep(now time.Time) {
	n.speed.fade()
	// A node that is behind may be sent no calls, so only a ping would show that it has caught up.
	if n.owed.Load() == 0 && n.quiet.Load() == 0 && n.behind.Load() == nil && !n.noNodes.Load() {
		n.parked.Store(0)
		return
	}
	quiet := int(n.quiet.Add(1))
	n.mu.Lock()
	n.idleTicks++
	switch {
	case quiet == ticksToPing:
		n.ping = true
		n.signal()
	case quiet%ticksToRedial == 0 && n.hangUp != nil:
		n.hangUp()
	}
	n.mu.Unlock()
	if quiet == ticksToAvoid {
		// It may be the whole region. Better to find out now than by one lost call a node.
		for _, other := range n.region.routes.Load().nodes {
			other.probe()
		}
	}
	if n.unsweptTicks++; n.health() == answering && n.unsweptTicks*callsPerTick < int(n.owed.Load()) {
		return
	}
	ticks := n.unsweptTicks
	n.unsweptTicks = 0
	parked, longAgo := int32(0), now.Sub(programStart)-tick
	defer func() { n.parked.Store(parked) }()
	n.takeBack(func(k *call, sent bool) bool {
		if sent && k.hasToken && k.left < longAgo && quiet < ticksToPing {
			parked++
		}
		if now.After(k.deadline) || !sent && now.After(k.expiry) || k.abandoned() {
			return true
		}
		if (!sent || !k.once && k.traits.repeatable) && n.isDeadEndFor(k) {
			return true
		}
		if !sent {
			return quiet >= k.timeout() && k.betterOffElsewhere(n)
		}
		if n.stalls(k, ticks) {
			return true
		}
		if !k.traits.writes && now.After(k.expiry) {
			return false // A scan or a page may have no further attempt, so this one's work is all that it has.
		}
		return !k.once && k.traits.repeatable && quiet >= k.timeout()<<min((k.attempts-1)/attemptsPerRegion, 4)
	}, func(*call) *pb.Error {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s did not answer in time", n.address)
	})
}

// timeout returns how many ticks of silence a call sits through. Any replica serves a tenant's read, whereas
// a write gains little by leaving before there is a new leader.
func (k *call) timeout() int {
	if k.tenant != "" && !k.traits.writes {
		return ticksToAvoid
	}
	return ticksToRetry
}

// probe starts to count the silence of a node that is connected, even if it owes nothing.
func (n *node) probe() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stop != nil {
		n.quiet.CompareAndSwap(0, 1)
	}
}

// betterOffElsewhere reports whether a node other than n is answering.
func (k *call) betterOffElsewhere(n *node) bool {
	other := k.elsewhere()
	return lessBusy(k.region.routes.Load().nodes, n, answering) != nil || other != nil && other.choose(k, answering) != nil
}

// isDeadEndFor reports whether the node is cut off, and the call has a better one to go to.
func (n *node) isDeadEndFor(k *call) bool { return n.noNodes.Load() && k.betterOffElsewhere(n) }
