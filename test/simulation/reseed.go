package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// The plan of faults always brings a region back with its disks, unless the other is whole. This file
// has the one story in which a region is gone for good while the other is in the middle of a re-seed.

// drawPieceBytes makes most runs send a snapshot in several pieces, so that faults strike between them.
// It has its own random numbers, as planBadLinks has.
func drawPieceBytes(r *rand.Rand) int { return pick(r, 0, 1<<10, 2<<10, 8<<10) }

// orphanReseed opens half the runs whose survivor would abandon its log. One region stays away past the
// log's budget, and the survivor loses its disks while it sends the snapshots. The history declares
// only that loss, so the checker demands every write that the returning region held.
func (r *run) orphanReseed(plan *rand.Rand) {
	if r.logBudgetBytes != tinyBudgetBytes || r.twoSites || r.manualFailover || r.regionLost.Valid() || plan.IntN(2) == 0 {
		return
	}
	f := &fault{run: r, rand: plan, region: pick(plan, regions[:]...)}
	r.world.Run(2 * time.Second) // so that there is something to lose
	if !f.stayAwayPastBudget() {
		return
	}
	// A shard whose snapshot is one piece is never seen half way.
	seeding := func(s *shard.Shard) bool { return s.ShardState().Phase == ownership.Phase_PHASE_SEEDING }
	if r.world.RunUntil(10*time.Second, func() bool { return r.anyReplica(f.region, seeding) }) {
		r.world.Run(between(plan, 0, pick(plan, 50*time.Millisecond, time.Second)))
		f.loseSurvivor()
	}
	r.awaitSettled("the re-seed")
}

// awaitSettled is awaitRest while clients still write.
func (r *run) awaitSettled(after string) {
	r.awaitWithOperator("a settlement after "+after, func() error { return history.Settled(r.clients.ask) })
}

func (r *run) anyReplica(region pb.Region, matches func(*shard.Shard) bool) bool {
	return slices.ContainsFunc(r.running(region), func(p *process) bool {
		return slices.ContainsFunc(slices.Collect(p.core.Replicas), matches)
	})
}

// stayAwayPastBudget keeps the region down until the survivor has abandoned the log of some shard.
func (f *fault) stayAwayPastBudget() bool {
	down := f.note("down", f.region.Name())
	for _, p := range f.nodes[f.region] {
		f.kill(p, true)
	}
	ok := f.awaitAbandonedLog(f.region.Other())
	down.End = f.world.Now()
	for _, p := range f.nodes[f.region] {
		f.revive(p)
	}
	return ok
}

// awaitAbandonedLog waits for as long as the survivor's logs grow within the budget. That is each node's own, so with
// several cells the clients may take longer than recoveryLimit to use it up.
func (r *run) awaitAbandonedLog(survivor pb.Region) bool {
	abandoned := func(s *shard.Shard) bool { return s.ShardState().ForkOpen() && s.Abandoned() }
	for len(r.errs) == 0 && !r.anyReplica(survivor, abandoned) {
		before := r.mostOwed(survivor)
		r.await("the end of the log's budget", func() error {
			owed := r.mostOwed(survivor)
			if r.anyReplica(survivor, abandoned) || before < owed && owed <= r.logBudgetBytes {
				return nil
			}
			return fmt.Errorf("the survivor keeps every log, with %d bytes on one node", owed)
		})
	}
	return len(r.errs) == 0
}

// mostOwed returns the most that one node keeps for the other region.
func (r *run) mostOwed(survivor pb.Region) (most uint64) {
	for _, p := range r.running(survivor) {
		var owed uint64
		for s := range p.core.Replicas {
			owed += uint64(s.BacklogBytes())
		}
		most = max(most, owed)
	}
	return most
}

// loseSurvivor destroys the survivor's disks, runs `homeport recover`, and then starts the survivor empty.
func (f *fault) loseSurvivor() {
	survivor := f.region.Other()
	faults := []*history.Fault{f.note(history.LostDisks, survivor.Name()), f.note(history.Rivals, survivor.Name())}
	f.truth.disksLost[survivor] = f.world.Now()
	f.truth.noteRollback(survivor, 0)
	for _, p := range f.nodes[survivor] {
		f.kill(p, true)
		p.swapDisk(true)
	}
	f.awaitRecovery("a takeover from a survivor that is gone", func() error {
		awaitsSeed := func(s *shard.Shard) bool { return s.ShardState().AwaitsSeed() }
		if !f.hasTakenOver(f.region) || f.anyReplica(f.region, awaitsSeed) {
			return errors.New("the region has not taken over, or a shard awaits its seed")
		}
		return nil
	})
	for _, p := range f.nodes[survivor] {
		f.revive(p)
	}
	f.world.Run(time.Second)
	f.awaitSettled("the survivor's return")
	for _, fault := range faults {
		fault.End = f.world.Now()
	}
}

// hasTakenOver reports whether a region's takeover is in effect, and follows the other's.
func (r *run) hasTakenOver(survivor pb.Region) bool {
	return slices.ContainsFunc(r.running(survivor), func(p *process) bool {
		standing := p.core.Vitals().Standing
		return p.pauses == 0 && standing.OldLeaseExpired && standing.Term > r.latest[survivor.Other()]
	})
}
