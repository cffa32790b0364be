package simulation

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// Under load, a refusal that makes more work can keep a cluster broken after its fault has gone. These
// runs look for that. Their machines are some hundred times slower than real ones, so that a few hundred
// requests a second are a real load: one region alone is about half busy.
const (
	eventCost   = 20 * time.Microsecond
	requestCost = 1500 * time.Microsecond // a read of a replica, or a proposal
	entryCost   = 1500 * time.Microsecond // applying one entry of either log

	// These are the mean times between the requests of one coast's buyers.
	plainReadGap = 4 * time.Millisecond
	marketGap    = 8 * time.Millisecond
	// readAttempts is how often a buyer tries a read, in its own region, before it counts as missed.
	readAttempts = 3
	// returnTime is how long after an outage reads may still be missed, while leaders are elected.
	returnTime = 5 * time.Second
)

// outages are taken in turn, by seed.
var outages = []faultKind{
	{"kill_region", (*fault).killRegion},
	{"pause_region", (*fault).pauseRegion},
	{"isolate_region", (*fault).isolateRegion},
	{"cut", (*fault).cut},
	{"lose_region_disks", (*fault).loseRegionDisks},
	{"lose_disk", (*fault).loseDisk},
}

// RunUnderLoad simulates one long outage of a busy cluster whose work takes processor time. With the
// load still on, lag must become normal, and no read may be missed once the outage is over.
func RunUnderLoad(seed uint64, logs slog.Handler) Result {
	r := newRun(seed, logs, func(plan *rand.Rand) setting {
		return setting{
			charged: true, nodesPerRegion: 3, shards: pick(plan, 2, 3), tenants: 40,
			replaceAfter: time.Hour, logRetention: time.Hour, logBudgetBytes: 1 << 30,
			duration: between(plan, 40*time.Second, 60*time.Second), kinds: []faultKind{outages[seed%uint64(len(outages))]},
		}
	})
	return r.through(r.sufferUnderLoad)
}

// processorOf charges a process for what its replicas do. Entries that come from its disk or with a snapshot
// are free, and they alone arrive so many at once.
func processorOf(p *process) *sim.Processor {
	const mostAtOnce = 1000
	var requests, entries, applied uint64
	return &sim.Processor{PerEvent: eventCost, Spent: func() time.Duration {
		if p.core != nil {
			had := entries
			requests, entries = 0, 0
			for s := range p.core.Replicas {
				requests, entries = requests+s.Requests(), entries+s.ShardState().Outbox.End+s.ShardState().Inbox.End
			}
			if entries-had <= mostAtOnce {
				applied += entries - had
			}
		}
		return time.Duration(requests)*requestCost + time.Duration(applied)*entryCost
	}}
}

// load is buyers who know nothing of readiness or routes. They use their own region whenever it runs.
type load struct {
	*run
	// judgedFrom is when the reads begin that must not be missed.
	judgedFrom time.Duration
	stopped    bool
}

func (r *run) sufferUnderLoad() {
	l := &load{run: r, judgedFrom: time.Hour}
	for _, region := range regions {
		for _, p := range r.nodes[region] {
			p.backUp(r.world.Now())
		}
		l.every(marketGap, func() { r.clients.buy(l.nearest(region)) })
		l.every(plainReadGap, func() { l.read(region) })
	}
	r.world.Run(3 * time.Second)

	f := &fault{run: r, kind: r.kinds[0].name, rand: r.plan, region: pick(r.plan, regions[:]...), lasts: r.duration}
	f.victim = pick(r.plan, r.leaders(f.region)...)
	r.kinds[0].inject(f)
	r.world.RunUntil(time.Hour, func() bool { return r.active == 0 })
	l.judgedFrom = r.world.Now() + returnTime
	r.world.Run(returnTime)
	if r.await("a short lag under load", r.caughtUp) && r.await("every node's readiness under load", r.allReady) {
		r.world.Run(returnTime)
	}
	l.stopped = true
}

func (l *load) every(gap time.Duration, send func()) {
	l.world.After(l.world.Between(0, 2*gap), func() {
		if !l.stopped {
			send()
			l.every(gap, send)
		}
	})
}

func (l *load) nearest(region pb.Region) pb.Region {
	if running := l.running(region); len(running) == 0 || running[0].pauses > 0 {
		return region.Other()
	}
	return region
}

// read is not recorded. The market's reads are, and give the checker enough to judge.
func (l *load) read(region pb.Region) {
	get := &pb.GetRequest{Tenant: fmt.Sprint("shop-", l.world.Rand.IntN(l.tenants)), Key: "order-0"}
	judged := l.world.Now() >= l.judgedFrom
	var try func(attempt int)
	try = func(attempt int) {
		l.clients.send(l.nearest(region), &pb.Request{Body: &pb.Request_Get{Get: get}}, func(call *history.Call) {
			switch {
			case call.OK() || call.Code() == pb.Code_CODE_NOT_FOUND:
			case attempt < readAttempts:
				l.world.After(50*time.Millisecond, func() { try(attempt + 1) })
			case judged && len(l.errs) == 0:
				l.failf("a read was missed after the outage: %v", call)
			}
		})
	}
	try(1)
}
