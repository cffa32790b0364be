package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/peers"
	"tidewell.dev/homeport/internal/core/rota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
)

// A replica is looked over at every tick, for damage, comparisons and the like, and each heartbeat tells where it
// stands. On a node with many replicas, one to which nothing happens but ordinary writes rests (package rota). It is
// then looked over, and told of, once in limits.Rest. That is often enough to keep it current through a change of leader.
//
// A replica is stirred by a change of its status, its placement or its members, by a peer that comes or goes, by any
// news in another's standing, and by a member that lags. It stays so for as long as it is not at ease.

const (
	restBeats = int(limits.Rest / limits.RaftHeartbeat)
	// A busy replica is stirred after so many entries, since it remembers the checksums of only four times as many.
	stirringEntries = uint64(len(checksums{}.recent) / 4)
	// leastCurrentAtRest is how long a replica must yet be current, to be left until its next turn.
	leastCurrentAtRest = limits.StaleAfter / 2
)

// stir keeps a replica from resting for a while.
func (g *Group) stir() { g.seat.Unsettle(restBeats) }

// restless returns the groups that are stirred. After a pause that includes those whose proofs have run out unnoticed.
func (h *Host) restless() []*Group {
	now := int64(h.m.Now())
	for i, until := range h.readyUntils {
		if until <= now {
			h.sorted[i].seat.Stir()
		}
	}
	return h.rota.Stirred()
}

// groupsOfTheSecond returns those whose turn it is for what each does once a second. Many are spread over its ticks.
func (h *Host) groupsOfTheSecond() []*Group {
	part := max(rota.Few, len(h.sorted)/int(second)+1)
	from := min(int(h.now%second)*part, len(h.sorted))
	return h.sorted[from:min(from+part, len(h.sorted))]
}

// groupsForTick returns those that are to be looked over now. A beat of the rota is a round of heartbeats.
func (h *Host) groupsForTick() []*Group {
	if met := h.store.Engine().DamageMet(); met != h.damageMet {
		h.damageMet = met
		h.rota.StirAll() // A reader may be waiting for the repair.
	}
	if h.now%peers.HeartbeatEvery != 0 {
		return h.rota.Stirred()
	}
	h.rota.Beat(h.Level() >= release.Rolling) // An earlier release takes a standing that is left out for withdrawn.
	return h.rota.Due()
}

// reviewRest follows each round of heartbeats.
func (h *Host) reviewRest(groups []*Group) {
	for _, g := range groups {
		if h.rota.Rests() && !g.atEase() {
			g.seat.Stir()
		}
	}
}

// atEase reports whether a replica has nothing under way but ordinary writes.
func (g *Group) atEase() bool {
	ck, progress := &g.checker, &g.repairer.progress
	serves := g.id != DirectoryGroup && g.node != nil && g.status.Ready && (g.leader != nil || g.status.Leading) &&
		!g.verifier.unplaced() && g.Current(g.host.m.Now().Add(leastCurrentAtRest)) && !g.elector.fitness.lagging &&
		!g.busy()
	mends := progress.Busy || progress.Damaged > 0 || g.repairer.mayNeedItsLog() || len(g.log.head.Kept) > 0 || g.rescues()
	compares := ck.wantsComparison() || ck.needed || ck.compared.GetScanning() ||
		g.lead != nil && (g.lead.comparisons.running || len(g.lead.comparisons.later) > 0)
	behind := func(node string) bool { return node != g.host.name && g.host.Up(node) && !g.prover.knownCurrent(node) }
	return serves && !mends && !compares && !slices.ContainsFunc(g.membership().GetVoters(), behind) &&
		(g.lead == nil || g.memberKeeper.asPlaced())
}
