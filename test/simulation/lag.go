package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// This file holds every status to the truth about lag, in whatever state its region is, and with no tolerance.

const (
	askStatusEvery = 200 * time.Millisecond
	lookEvery      = 20 * time.Millisecond
)

// truth is what lag is judged by.
type truth struct {
	// written has each log's acknowledged writes, in the order of their acknowledgements.
	written map[logName][]*written
	// heard is when any node of a region last received anything from the other.
	heard map[pb.Region]time.Duration
	// disksLost is when a region last lost its disks. What it had been sent by then may never cross the link.
	disksLost map[pb.Region]time.Duration
	// forgot says that it may have lost a revocation or a takeover with them.
	forgot map[pb.Region]bool
	// rolledBackTo has the times of the disks that it was then given.
	rolledBackTo map[pb.Region][]time.Duration
	// voted is the attempt of a region's for which the witness holds a vote, if any.
	voted map[pb.Region]uint64
}

func newTruth() truth {
	return truth{
		written:      map[logName][]*written{},
		heard:        map[pb.Region]time.Duration{},
		disksLost:    map[pb.Region]time.Duration{},
		forgot:       map[pb.Region]bool{},
		rolledBackTo: map[pb.Region][]time.Duration{},
		voted:        map[pb.Region]uint64{},
	}
}

type logName struct {
	origin pb.Region
	shard  uint32
}

type written struct {
	ownership.Position
	by *history.Call
	// kept says that its own region had it, when that was last seen with a replica that was ready.
	kept bool
}

func (r *run) noteWritten(call *history.Call) {
	tenant := call.Request.Tenant()
	if p, ok := ownership.ParseToken(tenant, call.Response.GetCommit().GetToken()); ok {
		log := logName{p.Origin, pb.ShardOf(tenant, r.shards)}
		r.truth.written[log] = append(r.truth.written[log], &written{Position: p, by: call})
	}
}

// watchLag asks for statuses far more often than the clients do, for as long as faults go on.
func (r *run) watchLag(draw *rand.Rand) {
	r.world.After(askStatusEvery, func() {
		if !r.clients.working {
			return
		}
		if p := pick(draw, r.processes...); p.core != nil {
			r.clients.sendNode(p, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}, func(*history.Call) {})
		}
		r.watchLag(draw)
	})
}

// checkingLag returns done, with a check before it. A status claims that at some time during the call
// its region had all that the other had written, as long before the call as its lag.
func (r *run) checkingLag(call *history.Call, done func(*history.Call)) func(*history.Call) {
	replicas := r.replicas(call.Region)
	lackedAtFirst := r.oldestLacked(call.Region, replicas)
	answered := false
	var look func()
	look = func() { // A replica that is held goes back to its last checkpoint, so the call's two ends do not show all that it had.
		if !answered {
			for id, write := range r.oldestLacked(call.Region, r.replicas(call.Region)) {
				if write == nil || lackedAtFirst[id] != nil && write.End > lackedAtFirst[id].End {
					lackedAtFirst[id] = write
				}
			}
			r.world.After(lookEvery, look)
		}
	}
	if r.damaging {
		r.world.After(lookEvery, look)
	}
	return func(*history.Call) {
		answered = true
		if link := call.Response.GetStatus().GetLink(); link != nil && len(r.errs) == 0 {
			claim := call.Start - time.Duration(link.LagSeconds*float64(time.Second))
			if heard := r.truth.heard[call.Region]; claim > heard {
				r.failf("a lag of %.3f s, though the region last heard from the other at %v: %v", link.LagSeconds, heard, call)
			}
			for id, write := range r.oldestLacked(call.Region, slices.Concat(replicas, r.replicas(call.Region))) {
				if first := lackedAtFirst[id]; write != nil && first != nil && claim > max(write.End, first.End) {
					r.failf("a lag of %.3f s in %v, though no copy there had %v", link.LagSeconds, call, write)
				}
			}
		}
		done(call)
	}
}

// caughtUp is for a cluster at rest. Without it, a lag that is for ever unknown would never be found untrue.
func (r *run) caughtUp() error {
	for _, region := range regions {
		call := r.clients.ask(region, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}})
		if !call.OK() || call.Response.GetStatus().Link.LagSeconds > 1 {
			return fmt.Errorf("not caught up: %v", call)
		}
	}
	return nil
}

func (r *run) replicas(region pb.Region) (replicas []*shard.Shard) {
	for _, p := range up(r.machines(region)) {
		replicas = slices.AppendSeq(replicas, p.core.Replicas)
	}
	return replicas
}

// oldestLacked returns, for each shard, the other region's first write that none of the copies has,
// in its inbox or its ledger, or nil.
func (r *run) oldestLacked(region pb.Region, replicas []*shard.Shard) []*history.Call {
	origin, oldest := region.Other(), make([]*history.Call, r.shards)
	if r.truth.disksLost[origin] != 0 && len(r.rifts) > 0 {
		return oldest // the writes of one side of a rift never cross the link, and no answer says which side made it
	}
	for id := range uint32(r.shards) {
		for _, w := range r.truth.written[logName{origin, id}] {
			holds := func(s *shard.Shard) bool {
				log := s.ShardState().Log(origin)
				return s.ID == id && (log.Has(w.Incarnation, w.Offset) || log.StrandingOf(w.Incarnation, w.Offset) != nil)
			}
			if w.by.Start > r.truth.disksLost[origin] && !slices.ContainsFunc(replicas, holds) && !r.wasLost(id, w) {
				oldest[id] = w.by
				break
			}
		}
	}
	return oldest
}

// wasLost reports whether a loss of disks took a write, though a repeat of it was answered after that fault began.
func (r *run) wasLost(id uint32, w *written) bool {
	lostAt := r.truth.disksLost[w.Origin]
	givenUp := func(f *history.Fault) bool {
		return f.Kind == history.GivenUp && f.Target == w.Origin.Name() && f.Start >= w.by.Start
	}
	if lostAt == 0 && !slices.ContainsFunc(r.history.Faults, givenUp) {
		return false
	}
	ready := slices.DeleteFunc(r.replicas(w.Origin), func(s *shard.Shard) bool { return s.ID != id || !s.Status().Ready })
	if len(ready) > 0 {
		w.kept = slices.ContainsFunc(ready, func(s *shard.Shard) bool {
			return s.ShardState().Outbox.Has(w.Incarnation, w.Offset)
		})
	}
	// A region that was given up may have trimmed it. Once that is re-seeded, no log has it to send.
	// So may one that wrote on old disks after a false word.
	if lostAt == 0 || r.excused(w.by.End) && r.firstSent(w.by) > lostAt {
		return len(ready) > 0 && !w.kept
	}
	return !w.kept && r.firstSent(w.by) <= lostAt
}
