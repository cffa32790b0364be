package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/bench"
	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/system/clock"
)

// workload has two phases: a warm-up, and the one that is measured.
func (t traffic) workload(rate float64, seconds int) (*workload.Workload, error) {
	phase := func(name string, seconds int) string {
		return fmt.Sprintf(`{%s "name": %q, "seconds": %d, "writes_per_s": %f, "reads_per_s": %f}`,
			t.fields, name, seconds, rate*t.writeShare, rate*(1-t.writeShare))
	}
	return workload.Parse(fmt.Appendf(nil, `{"name": %q, "tenants": %d, "records_per_tenant": %d, "phases": [%s, %s]}`,
		t.name, *tenants, *records/max(*tenants, 1), phase("warm-up", 1+seconds/4), phase(t.name, seconds)))
}

// offer returns the report of the measured phase. It calls meanwhile, unless that is nil, as the phase begins.
func (c *cluster) offer(
	ctx context.Context, t traffic, rate float64, seconds int, meanwhile func(),
) (_ *results.Report, err error) {
	config := c.config
	config.Workload, err = t.workload(rate, seconds)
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
		begin() // the meter is first read as the warm-up begins
		return c.config.Meter(ctx)
	}
	raw, err := bench.Run(ctx, config)
	if err != nil {
		return nil, err
	}
	report := raw.Report()
	report.Phases = report.Phases[1:]
	return report, raw.Verdict.Err()
}

// measure offers a rate for the full time, and prints the report and what each node used.
func (c *cluster) measure(ctx context.Context, t traffic, rate float64) (results.Phase, error) {
	var nodes []nodeUsage
	var watchErr error
	report, err := c.offer(ctx, t, rate, *seconds, func() {
		nodes, watchErr = c.watchNodes(ctx, t.name, time.Duration(*seconds)*time.Second)
	})
	if report == nil {
		return results.Phase{}, err
	}
	report.Summarize(os.Stdout)
	p := report.Phases[0]
	printUsage(nodes, p)
	return p, errors.Join(err, watchErr)
}

func served(p results.Phase) float64 { return p.WritesPerS + p.ReadsPerS }
