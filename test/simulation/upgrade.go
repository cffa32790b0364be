package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// The seeds from firstUpgradeSeed on repeat all the others, in a cluster that is founded at the oldest
// feature level. Its nodes are upgraded amid the faults, and an operator then keeps trying to finish the upgrade.
// Both releases are this tree's code, so these runs try the rules of each level and the change between them.
// test/upgrade runs the previous release's own binary.
const firstUpgradeSeed = 10_000_000_000_000

// The seeds from firstRollingSeed on do the same from the previous release's level.
const firstRollingSeed = 2 * firstUpgradeSeed

// upgrade is how far a run has come with one.
type upgrade struct {
	from release.Level
	// installed has the names of the nodes whose next start is of the new release.
	installed map[string]bool
	planned   bool
}

// upgradeOf returns the upgrade that a seed's run makes, or nil.
func upgradeOf(seed uint64) *upgrade {
	switch {
	case seed >= firstRollingSeed:
		return &upgrade{from: release.Previous, installed: map[string]bool{}}
	case seed >= firstUpgradeSeed:
		return &upgrade{from: release.Oldest, installed: map[string]bool{}}
	}
	return nil
}

// newestLevelOf returns the highest level that a node's binary knows.
func (r *run) newestLevelOf(p *process) release.Level {
	if r.upgrade != nil && !r.upgrade.installed[p.name] {
		return r.upgrade.from
	}
	return release.Newest
}

// planUpgrade restarts each node on the new release, in the first half of a run's first faults. A quarter of the runs
// never finish the upgrade, and so meet every ordeal at the old level.
func (r *run) planUpgrade(plan *rand.Rand) {
	if r.upgrade == nil || r.upgrade.planned {
		return
	}
	r.upgrade.planned = true
	for _, p := range slices.Concat(r.nodes[pb.East], r.nodes[pb.West]) {
		r.later(between(plan, 0, r.duration/2), func() {
			r.log.Warn("UPGRADE", "node", p.label)
			r.upgrade.installed[p.name] = true
			r.kill(p, false)
			r.revive(p)
		})
	}
	if plan.IntN(4) != 0 {
		r.world.After(r.duration/2, func() { r.finishUpgrade(plan) })
	}
}

// finishUpgrade repeats the order for as long as the clients work, until it is taken.
func (r *run) finishUpgrade(plan *rand.Rand) {
	if !r.clients.working {
		return
	}
	order := &pb.Request{Body: &pb.Request_FinishUpgrade{FinishUpgrade: &pb.FinishUpgradeRequest{}}}
	r.clients.send(pick(plan, regions[:]...), order, func(call *history.Call) {
		if !call.OK() {
			r.world.After(time.Second, func() { r.finishUpgrade(plan) })
		}
	})
}

// checkOneLevel demands, of a cluster at rest, that an upgrade which was finished has reached every node.
func (r *run) checkOneLevel() {
	if r.upgrade == nil {
		return
	}
	r.await("one feature level", func() error {
		nodes := slices.Concat(r.running(pb.East), r.running(pb.West))
		for _, p := range nodes {
			if own, first := p.core.Level(), nodes[0].core.Level(); own != first {
				return fmt.Errorf("%s is at level %d, and %s at %d", p.label, own, nodes[0].label, first)
			}
		}
		return nil
	})
}
