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
	// omissions has the first for each branch of a log.
	omissions map[logName][]omission
	// heard is when any node of a region last received anything from the other.
	heard map[pb.Region]time.Duration
	// disksLost is when a region last lost its disks.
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
		omissions:    map[logName][]omission{},
		heard:        map[pb.Region]time.Duration{},
		disksLost:    map[pb.Region]time.Duration{},
		forgot:       map[pb.Region]bool{},
		rolledBackTo: map[pb.Region][]time.Duration{},
		voted:        map[pb.Region]uint64{},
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
	had, answered := inboxes{}, false
	// A call's two ends do not show all that the region had. A replica that is held goes back to its last checkpoint,
	// and copies of a frozen node may come and go.
	var look func()
	look = func() {
		if !answered {
			had.see(r.replicas(call.Region))
			r.world.After(lookEvery, look)
		}
	}
	look()
	return func(*history.Call) {
		answered = true
		had.see(r.replicas(call.Region))
		if link := call.Response.GetStatus().GetLink(); link != nil && len(r.errs) == 0 {
			r.checkLag(call, link.LagSeconds, had)
		}
		done(call)
	}
}

func (r *run) checkLag(call *history.Call, seconds float64, had inboxes) {
	claim := call.Start - time.Duration(seconds*float64(time.Second))
	if heard := r.truth.heard[call.Region]; claim > heard {
		r.failf("a lag of %.3f s, though the region last heard from the other at %v: %v", seconds, heard, call)
	}
	for id := range uint32(r.shards) {
		log := logName{call.Region.Other(), id}
		for _, w := range r.truth.written[log] {
			if claim > w.by.End && !had.has(id, w) && !r.mayOmit(call, claim, log, w) {
				r.failf("a lag of %.3f s in %v, though no copy there had %v", seconds, call, w.by)
				break
			}
		}
	}
}

// inboxes has, for each shard, every version of the other region's log that its replicas were seen with.
type inboxes map[uint32][]*ownership.Log

func (in inboxes) see(replicas []*shard.Shard) {
	for _, s := range replicas {
		in.add(s.ID, s.ShardState().Inbox)
	}
}

func (in inboxes) add(id uint32, log *ownership.Log) {
	covers := func(seen *ownership.Log) bool {
		return seen.Extends(log) && !slices.ContainsFunc(log.Strandings, func(s *ownership.Stranding) bool {
			return seen.StrandingOf(s.Incarnation, s.First) == nil || seen.StrandingOf(s.Incarnation, s.Last) == nil
		})
	}
	if !slices.ContainsFunc(in[id], covers) {
		in[id] = slices.Insert(in[id], 0, log.CloneVT())
	}
}

// has reports whether any of them has a write, in force or in the ledger.
func (in inboxes) has(id uint32, w *written) bool {
	return slices.ContainsFunc(in[id], func(log *ownership.Log) bool {
		return w.isIn(log) || log.StrandingOf(w.Incarnation, w.Offset) != nil
	})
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
