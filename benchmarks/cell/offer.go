package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/bench"
	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/system/clock"
	sysmemory "tidewell.dev/homeport/internal/system/memory"
)

// phase returns a workload's phase, as JSON.
func (t traffic) phase(rate float64, seconds int) string {
	return fmt.Sprintf(`{%s "name": %q, "seconds": %d, "writes_per_s": %f, "reads_per_s": %f}`,
		t.fields, t.name, seconds, rate*t.writeShare, rate*(1-t.writeShare))
}

func workloadOf(phases ...string) (*workload.Workload, error) {
	return workload.Parse(fmt.Appendf(nil, `{"name": "cell", "tenants": %d, "records_per_tenant": %d, "phases": [%s]}`,
		*tenants, *records/max(*tenants, 1), strings.Join(phases, ",")))
}

// offer runs some phases. It calls meanwhile, unless that is nil, as the second begins.
func (c *cluster) offer(ctx context.Context, phases []string, meanwhile func()) (_ *results.Report, err error) {
	config := c.config
	config.Workload, err = workloadOf(phases...)
	if err != nil {
		return nil, err
	}
	var beside sync.WaitGroup
	defer beside.Wait()
	begin := sync.OnceFunc(func() {
		beside.Go(func() {
			if meanwhile != nil && clock.Sleep(ctx, config.Workload.Start(1)) {
				meanwhile()
			}
		})
	})
	config.Meter = func(ctx context.Context) (float64, uint64) {
		begin() // the meter is first read as the first phase begins
		return c.config.Meter(ctx)
	}
	running, ended := context.WithCancel(ctx)
	defer ended()
	// A collection here takes the servers' cores too, so it must be far rarer than the slowest percent of writes.
	go sysmemory.LeaveRoom(running, sysmemory.Share(8))
	raw, err := bench.Run(ctx, config)
	if err != nil {
		return nil, err
	}
	return raw.Report(), raw.Verdict.Err()
}

// measure offers a rate for the full time, and prints the report and what each node used.
func (c *cluster) measure(ctx context.Context, t traffic, rate float64) (results.Phase, error) {
	var nodes []nodeUsage
	var watchErr error
	phases := []string{t.phase(rate, max(*warmUp, 1+*seconds/4)), t.phase(rate, *seconds)}
	report, err := c.offer(ctx, phases, func() {
		nodes, watchErr = c.watchNodes(ctx, t.name, time.Duration(*seconds)*time.Second)
	})
	if report == nil {
		return results.Phase{}, err
	}
	report.Phases = report.Phases[1:]
	report.Summarize(os.Stdout)
	p := report.Phases[0]
	printUsage(nodes, p)
	c.costs = describeCosts(nodes, p.Seconds) + describeStages(nodes)
	return p, errors.Join(err, watchErr)
}

func served(p results.Phase) float64 { return p.WritesPerS + p.ReadsPerS }
