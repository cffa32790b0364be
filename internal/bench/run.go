// Package bench is the load generator: it loads a workload's data, runs its phases, checks every
// answer and records what it measured.
//
// Arrivals are open-loop. Each operation has an intended time that no answer can delay, and is
// timed from then to its last answer, so a stall of the servers or of the generator counts in full.
//
// Several generators can share a run without talking to each other. Each drives its own tenants,
// and so knows every write that its checks depend on. Part 0 also carries out the events and
// records what is about the cluster as a whole.
//
// Operations run on callbacks and not on goroutines. All that they share is in a tenant, under its
// lock, or goes to the recorder.
//
// A run goes through the files in this order: load.go puts the data in place; plan.go and pacer.go
// choose each operation; read.go, write.go and sending.go carry it out and tell package oracle its
// answer; recorder.go times it for package results; and audit.go reads everything back. Meanwhile
// events.go makes the faults, and watch.go, alarms.go, lag.go and meter.go observe the cluster.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/system/clock"
	"tidewell.dev/homeport/internal/system/usage"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Target is the system under test. A [client.Client] is one.
type Target interface{ Send(client.Call) }

// Config describes a run.
type Config struct {
	Workload *workload.Workload
	Target   Target
	// Buyers, if set, takes the phases' reads and writes. Target still loads, watches and audits.
	Buyers Target
	// GatewayMeter, if set, returns the CPU time that each gateway of this generator has used, by its name.
	GatewayMeter func(context.Context) map[string]float64
	// TwoSites says that the cluster has no witness.
	TwoSites bool
	// Inflict carries out the events of links and processes, unless they are left to someone else.
	Inflict        func(workload.Event) error
	ExternalFaults bool
	// OtherFaults are those that somebody else makes, beyond the outages that ExternalFaults allows.
	OtherFaults cause.Faults
	// Meter returns the CPU time that all the servers have used, and the memory of the largest.
	Meter func(context.Context) (cpuSeconds float64, memoryBytes uint64)
	// This generator is number Part, from 0, of Parts.
	Part, Parts int
	// StartAt is when the first phase begins. Zero means once the data is loaded.
	StartAt time.Time
	// Timeout is how long the cluster may take to come to rest after the last phase.
	Timeout  time.Duration
	Progress io.Writer
}

type run struct {
	Config
	id      uint32 // in its documents and idempotency keys
	tenants []*tenant
	zero    time.Time // the start of the first phase

	recorder *recorder
	alarms   cause.Watch
	statuses [pb.West + 1]atomic.Pointer[pb.StatusResponse] // nil while a region does not answer
	// fresh hands new acknowledgements to whichever lag probe is idle.
	fresh      chan freshWrite
	unanswered atomic.Int64

	mu  sync.Mutex
	raw results.Raw
}

func newRun(c Config) *run {
	c.Parts = max(c.Parts, 1)
	if c.Buyers == nil {
		c.Buyers = c.Target
	}
	return &run{
		Config: c, id: cmp.Or(rand.Uint32(), 1), fresh: make(chan freshWrite),
		raw: results.Raw{Workload: c.Workload, Parts: c.Parts, ExternalFaults: c.ExternalFaults},
	}
}

// Load puts the workload's data in place, so that later runs can start at once.
func Load(ctx context.Context, c Config) error { return newRun(c).load(ctx) }

// Run loads whatever data is missing, runs the phases, undoes any fault that is left, and audits the
// data. Wrong answers are reported in the results. An error means that there are no results.
func Run(ctx context.Context, c Config) (*results.Raw, error) {
	r := newRun(c)
	began := time.Now()
	if err := r.load(ctx); err != nil {
		return nil, err
	}
	fmt.Printf("STALE STARTS %d, read in %v\n", staleStarts.Load(), time.Since(began))
	printAges()
	if os.Getenv("ONLY_IF_STALE") != "" {
		return nil, io.EOF
	}
	plans := r.plan()
	if r.Part == 0 {
		r.expectAlarms(ctx)
	}
	if err := r.setClock(); err != nil {
		return nil, err
	}
	r.recorder = newRecorder(c.Workload)
	watching, stopWatching := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stopWatching()
	watchers.Go(func() { r.collect(watching) })
	watchers.Go(func() { r.watch(watching, pb.East) })
	watchers.Go(func() { r.watch(watching, pb.West) })
	if r.Part == 0 {
		watchers.Go(func() { r.meter(watching) })
	}

	if err := r.drive(ctx, plans); err != nil {
		return nil, err
	}
	stopWatching()
	watchers.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	raw := r.raw
	raw.Verdict.UnexplainedAlarms = r.alarms.Unexplained()
	raw.Seconds = r.recorder.close()
	return &raw, nil
}

// drive runs the phases and their events, and then the audit.
func (r *run) drive(ctx context.Context, plans []*plan) error {
	traffic, stopTraffic := context.WithCancelCause(ctx)
	defer stopTraffic(nil)
	ending, giveUp := context.WithDeadline(traffic, r.zero.Add(r.Workload.Length()+r.Timeout))
	var followers sync.WaitGroup
	defer followers.Wait()
	defer giveUp()
	followers.Go(func() {
		if err := r.direct(ending); err != nil {
			stopTraffic(err)
		}
	})
	for probe := r.Part; probe < lagProbes; probe += r.Parts {
		followers.Go(func() { r.probeLag(ending) })
	}

	generator := results.Generator{Part: r.Part, Cores: runtime.GOMAXPROCS(0)}
	if r.GatewayMeter != nil {
		followers.Go(func() { generator.Gateways = r.meterGateways(ending, plans) })
	}
	for _, p := range plans {
		r.sleepUntil(traffic, p.from)
		before := usage.CPU()
		if err := r.offer(traffic, p); err != nil {
			return err
		}
		generator.CoresBusy = append(generator.CoresBusy, (usage.CPU()-before).Seconds()/p.Seconds)
	}
	followers.Wait()
	if traffic.Err() != nil {
		return context.Cause(traffic)
	}
	if err := r.audit(ending); err != nil {
		r.note(func(v *results.Verdict) { v.Evidence = append(v.Evidence, "the audit did not finish: "+err.Error()) })
	}
	generator.PeakMemoryBytes = usage.PeakMemoryBytes()
	r.raw.Generators = []results.Generator{generator}
	return ctx.Err()
}

// setClock fixes the start of the first phase.
func (r *run) setClock() error {
	const headStart = 300 * time.Millisecond // for the first samples of status and usage
	now := time.Now()
	r.raw.Started = cmp.Or(r.StartAt, now.Add(headStart))
	wait := r.raw.Started.Sub(now)
	if wait < 0 {
		return fmt.Errorf("the data was ready %v after the time to start; it is loaded now, so run again",
			-wait.Round(time.Millisecond))
	}
	r.zero = now.Add(wait) // on the monotonic clock
	return nil
}

func (r *run) now() time.Duration { return time.Since(r.zero) }

// sleepUntil reports whether that time of the run came before the context ended.
func (r *run) sleepUntil(ctx context.Context, at time.Duration) bool {
	return clock.Sleep(ctx, at-r.now())
}
