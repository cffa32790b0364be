package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// A run lasts a few minutes, and much of the product only begins later: journal/decisions/old-clusters.md has a list.
// So some seeds first take their cluster past those counts and ages.
//
// An idle hour would cost more than all the rest of a run. Instead the clocks of all machines leap ahead together, as
// if all had been paused. The history's clock leaves the leap out.

// agedSeeds is added to a seed of any range, to have its cluster grow old.
const agedSeeds = 10_000_000

func isAged(seed uint64) bool { return seed/agedSeeds%10 == 1 }

const (
	// generationLeap ends a generation of idempotency keys, even on a slow clock.
	generationLeap = 16 * time.Minute
	// dayLeap has closed items of the ledger emptied.
	dayLeap = 25 * time.Hour
	// untilTheNextTick is how long a shard takes to notice a leap.
	untilTheNextTick = 11 * time.Second
)

// configureAging has ticks count the leaps, and gives each region nodes whose filters take different times to rebuild.
func (r *run) configureAging(p *process, c *core.Config) {
	c.LongestTick = 2 * dayLeap
	switch {
	case strings.HasSuffix(p.name, "-0"):
		c.FilterDelay = 5 * time.Second
	case strings.HasSuffix(p.name, "-1"):
		c.FilterDelay = 100 * dayLeap
	}
}

// withAge puts the years of a cluster before the ordeals of its seed.
func (r *run) withAge(ordeals []func()) []func() {
	plan := rand.New(rand.NewPCG(r.seed, 1301))
	past := []func(){
		func() { r.outliveCounts(plan) },
		func() { r.reopen(); r.sufferLongOutage(plan) },
		func() { r.reopen(); r.growOld(plan) },
		func() {
			r.reopen()
			ordeals[0]()
		},
	}
	return append(past, ordeals[1:]...)
}

// leap moves every clock ahead, and lets the shards notice. No client may be at work.
func (r *run) leap(d time.Duration) {
	r.world.Run(2 * time.Second) // for the last answers
	r.clients.market.ForgetWrites()
	f := &fault{run: r, lasts: untilTheNextTick}
	for _, region := range regions {
		f.note("pause_region", region.Name(), "leap", d)
	}
	r.leapt += d
	if !r.world.Calendar.IsZero() {
		r.world.Calendar = r.world.Calendar.Add(d)
	}
	for _, p := range r.processes {
		if p.machine != nil {
			p.machine.LoseTime(-d)
		}
	}
	r.world.Run(untilTheNextTick)
}

// refillEmptied gives closed items the operations that they were last listed with, since the checker knows a write by
// those. Only age or a full disk may empty an item, and never an open one. Any other is left for the checker to find.
func (c *clients) refillEmptied(items []*pb.StrandedWrite) {
	fillsDisk := func(f *history.Fault) bool { return f.Kind == "full_disk" || f.Kind == "no_room" }
	mayBeEmptied := func() bool { return isAged(c.r.seed) || slices.ContainsFunc(c.r.history.Faults, fillsDisk) }
	for i, item := range items {
		// What a write overwrote may be kept only in an earlier item.
		emptiedNeighbour := func(earlier *pb.StrandedWrite) bool { return earlier.Emptied && earlier.Tenant == item.Tenant }
		beforeEmptied := item.BeforeOmitted && slices.ContainsFunc(items[:i], emptiedNeighbour)
		switch closed := item.State != pb.StrandedState_STRANDED_STATE_OPEN; {
		case beforeEmptied && closed && len(c.listed[item.Id].GetOps()) == len(item.Ops):
			for j, op := range item.Ops {
				op.Before = c.listed[item.Id].Ops[j].Before
			}
		case item.Emptied && closed && mayBeEmptied():
			item.Ops, item.Asked = c.listed[item.Id].GetOps(), c.listed[item.Id].GetAsked()
		case len(item.Ops) > 0:
			c.listed[item.Id] = item
		}
	}
}

// trade has the clients work for a moment.
func (r *run) trade() {
	r.clients.start()
	r.world.Run(2 * time.Second)
	r.clients.stop()
}

// passGenerations gives each of them some keys.
func (r *run) passGenerations(count int) {
	for range count {
		r.trade()
		r.leap(generationLeap)
	}
}

// growOld leaves the cluster with two generations of keys, with all five, or with some that have expired.
func (r *run) growOld(plan *rand.Rand) {
	if plan.IntN(3) == 0 {
		r.leap(dayLeap)
	}
	r.passGenerations(pick(plan, 1, 4, 7))
	r.trade()
}

// sufferLongOutage has a region write through a cut and be taken over, with keys growing old at each stage.
func (r *run) sufferLongOutage(plan *rand.Rand) {
	r.passGenerations(pick(plan, 0, 1, 2))
	f := &fault{run: r, kind: "cut", rand: plan, region: pick(plan, regions[:]...)}
	inTheCut, whileDown := pick(plan, 0, 0, 1, 6), pick(plan, 0, 1, 6)
	const perGeneration = untilTheNextTick + 4*time.Second
	f.lasts = time.Duration(inTheCut)*perGeneration + 3*time.Second
	f.cut()
	r.passGenerations(inTheCut)
	r.trade()

	machines := f.machines(f.region)
	for _, p := range machines {
		r.kill(p, false)
	}
	down := f.note("kill_region", f.region.Name())
	r.world.Run(2 * time.Second)
	f.confirmDown(func(*history.Call) {})
	r.world.Run(15 * time.Second)
	r.passGenerations(whileDown)
	r.trade()
	down.End = r.world.Now()
	for _, p := range machines {
		r.revive(p)
	}
	r.calmDown()
}

// outliveCounts repeats, in some runs each, what the cluster remembers only so many of.
func (r *run) outliveCounts(plan *rand.Rand) {
	const tenant = "shop-0"
	// A tenant shows 32 epochs, and a shard remembers 64 orders.
	for i := range pick(plan, 0, 0, 40, 40, 70, 70, 70, limits.KeptOperations+10) {
		move := &pb.MoveRequest{To: pb.West - pb.Region(i%2), Tenants: []string{tenant}}
		r.clients.record(r.clients.ask(move.To.Other(), &pb.Request{Body: &pb.Request_Move{Move: move}}))
		r.world.Run(150 * time.Millisecond)
	}
	// A tenant remembers 32 quotas.
	for i := range pick[uint64](plan, 0, 40) {
		key := fmt.Sprint("quota-", i)
		quota := &pb.SetQuotaRequest{Tenant: tenant, MaxBytes: new(1<<40 + i), IdempotencyKey: &key}
		r.clients.ask(pb.East, &pb.Request{Body: &pb.Request_SetQuota{SetQuota: quota}})
	}
	// A replica remembers the ends of 32 terms of Raft.
	f := &fault{run: r, kind: "pause_node", rand: plan, lasts: 1500 * time.Millisecond}
	for range pick(plan, 0, 0, 0, 35) {
		for _, region := range regions {
			if leaders := r.leaders(region); len(leaders) > 0 {
				f.region, f.victim = region, leaders[0]
				f.pauseNode()
			}
		}
		r.world.Run(2 * f.lasts)
	}
	r.calmDown()
}
