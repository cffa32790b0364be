package router

import (
	"slices"
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// caughtUpWithin is how close to its leader a replica must come before clients are called back. It is current well before
// that, but reads with a token would still wait for it, and the others would take the time that it needs to finish.
const caughtUpWithin = 4 * limits.RaftHeartbeat

// behind lists the shards that are placed on this node, and whose reads clients should send to another replica for now:
// those that are not current, and all of them while the node is sick.
//
// A replica that is not current passes its reads on to the leader, by way of both nodes' loops. That costs the leader
// many times what a client's own read does, just when it is also sending the replica its log.
type behind struct {
	m         machine.Machine
	directory *directory.Service
	local     *localReplicas

	shards atomic.Pointer[[]uint32] // ascending, and never changed once shared
}

func (b *behind) start(m machine.Machine, d *directory.Service, local *localReplicas) {
	b.m, b.directory, b.local = m, d, local
	b.shards.Store(new([]uint32))
	b.review()
}

func (b *behind) review() {
	now, topology, before := b.m.Now(), b.directory.Near(), *b.shards.Load()
	isSelf := func(member int) bool { return topology.Members[member].Name == b.m.Self().Name }
	var shards []uint32
	sick := b.local.host != nil && b.local.host.Health().Sick
	for id := range uint32(len(b.local.shards)) {
		until := now
		if _, was := slices.BinarySearch(before, id); was {
			until = now.Add(limits.StaleAfter - caughtUpWithin)
		}
		if s := b.local.shards[id].Load(); s != nil && s.Current(until) && !sick {
			continue
		}
		// A node that has yet to hear from its directory may be placed anywhere.
		if topology == nil || slices.ContainsFunc(topology.Shards[id], isSelf) {
			shards = append(shards, id)
		}
	}
	b.shards.Store(&shards)
}

// Behind returns the shards whose reads are better sent to another of their replicas. Safe from any goroutine.
func (r *Router) Behind() []uint32 { return *r.behind.shards.Load() }
