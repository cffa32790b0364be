package client

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/limits"
)

// A node can answer every ping and yet be of no use. Its shard may have lost its majority, or its disks may hang, and
// it then holds each write for seconds in the hope of a leader. The other region could serve its own tenants all along,
// and the rest once it has taken over. So the client judges each shard of a region too, and goes around a troubled one.

const (
	// ticksToStall is how long a node may hold a write while it answers no other. It outlasts a change of leader.
	ticksToStall = 48
	// stallMemory is how long a shard counts as troubled after that.
	stallMemory = 5 * time.Second
)

// trouble is the shards of one region that are unlikely to serve a call.
type trouble struct {
	shards atomic.Pointer[map[uint32]bool] // nil while there is none

	mu      sync.Mutex
	stalled map[uint32]time.Duration // until when
}

// fails reports whether the region is unfit, or the call's shard is troubled there.
func (r *region) fails(k *call) bool { return r.condition() == unfit || r.troubledFor(k) }

func (r *region) troubledFor(k *call) bool {
	troubled := r.trouble.shards.Load()
	if troubled == nil || k.tenant == "" {
		return false
	}
	_, shard := r.routes.Load().replicas(k.tenant)
	return (*troubled)[shard]
}

// reviewShards runs once a tick.
func (r *region) reviewShards() {
	t, routes, now := &r.trouble, r.routes.Load(), clock()
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.stalled, func(_ uint32, until time.Duration) bool { return now > until })
	unwell := func(n *node) bool { return n.health() != answering || n.behind.Load() != nil }
	if len(t.stalled) == 0 && !slices.ContainsFunc(routes.nodes, unwell) {
		t.shards.Store(nil)
		return
	}
	troubled := map[uint32]bool{}
	for shard := range uint32(len(routes.shards)) {
		if t.stalled[shard] != 0 || !routes.mayHaveLeader(shard) {
			troubled[shard] = true
		}
	}
	t.shards.Store(&troubled)
}

// mayHaveLeader reports whether a majority of a shard's replicas answer, and one of them is current.
func (r *routes) mayHaveLeader(shard uint32) bool {
	up, current := 0, false
	for _, n := range r.shards[shard] {
		if n.health() == answering {
			up++
			current = current || n.serves(shard)
		}
	}
	return current && 2*up > r.copies[shard]
}

// noteStall records that one region has served a call which the other's shard had kept waiting. The wait alone shows
// nothing: a healthy West holds a write to East's tenant for as long as a broken East does.
func (k *call) noteStall() {
	if k.stalledIn == nil || k.stalledIn == k.region {
		return
	}
	_, shard := k.stalledIn.routes.Load().replicas(k.tenant)
	t := &k.stalledIn.trouble
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stalled[shard] = clock() + stallMemory
}

// hasBetterRegion reports whether the call may go to the other region, and nothing is known against that.
func (k *call) hasBetterRegion() bool {
	other := k.elsewhere()
	return other != nil && other.suits(k)
}

// stalls counts ticks for which the node has held a write, and reports whether to try the other region instead. A node
// that is only busy goes on answering other writes, and to send it this one by way of the link would add to its load.
func (n *node) stalls(k *call, ticks int) bool {
	// A write for both regions needs this one wherever it enters.
	if !k.traits.writes || k.once || k.both {
		return false
	}
	k.heldTicks += ticks
	patience := ticksToStall << min(k.stalls, 4)
	if k.region.fails(k) {
		patience = ticksToRetry
	}
	patience += int(limits.TimeForSize(len(k.encoded)) / tick)
	if min(k.heldTicks, n.idleTicks) < patience || !k.hasBetterRegion() {
		return false
	}
	k.stalls++
	return true
}
