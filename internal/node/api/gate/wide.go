package gate

import "tidewell.dev/homeport/internal/core/frontdoor/quota"

// narrowTime is how long a wide gate stays narrow after the last call of Narrow.
const narrowTime = quota.BurstTimeout

// More than floodGoroutines that wait for a thread show a flood before any request is late. One read can begin hundreds
// of gRPC's calls, and Go's scheduler does not know whose they are.
const floodGoroutines = 4 * mostGoroutines

// Wide returns the gate of a process that has no core to keep a processor for, such as a gateway. It has so many slots
// that a turn seldom waits, except in a flood. Go then shares the processors between the holders, so strangers may have
// half of them.
func Wide(usage *quota.Usage, processors int) *Gate {
	g := New(usage, processors, 0)
	g.sizeWide(processors)
	g.beWide()
	return g
}

func (g *Gate) sizeWide(processors int) {
	const slotsPerProcessor = 8
	reads := slotsPerProcessor * processors
	g.size(reads+1, reads, reads/2)
}

func (g *Gate) beWide() {
	g.slots = g.most
	g.usual = g.most
	g.narrowUntil = 0
	g.wide.Store(true)
}

// Narrow gives a wide gate a node's slots for a while. It is for a process that has fallen behind. Its callers' work
// would otherwise queue in Go's scheduler and in the kernel, in front of whatever runs outside a turn: for a gateway,
// all that it sends to the nodes and hears from them.
func (g *Gate) Narrow() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.wide.Load() {
		g.beNarrow()
	}
	g.narrowUntil = g.now().Add(narrowTime)
}

// widenIfDue waits until nobody does, since a free slot must mean that.
func (g *Gate) widenIfDue() {
	if g.narrowUntil != 0 && !g.watching && g.now() > g.narrowUntil {
		g.beWide()
	}
}
