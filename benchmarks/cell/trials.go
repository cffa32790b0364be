package main

import (
	"context"
	"fmt"
	"math"
	"strings"

	"tidewell.dev/homeport/internal/bench/results"
)

// A trial returns what it found, in a line.
var trials = map[string]func(context.Context) (string, error){
	"peak":    hold(peak),
	"write":   updates.cost,
	"get":     gets.cost,
	"list":    lists.cost,
	"threads": scaleThreads,
	"idle":    idle,

	"parts":       hold(peak, peakWrites, peakReads),
	"peak-writes": hold(peakWrites),
	"peak-reads":  hold(peakReads),

	"drain":    drain,
	"return":   staleReturn,
	"feed":     followPeak,
	"orders":   wayToOrder(orderByAdds).trial,
	"replay":   replayInBulk,
	"rewrites": wayToOrder(orderByRewrites).trial,
}

// traffic is a kind of request, or a mix of them.
type traffic struct {
	name       string
	writeShare float64
	// fields are those of a workload's phase that differ from the peak's.
	fields string
	// lowRate is where a ramp begins, or the rate of a part of the peak.
	lowRate float64
}

const peakRate, peakWriteRate = 325000, 25000.0

var (
	peak       = traffic{"peak", peakWriteRate / peakRate, "", peakRate}
	peakWrites = traffic{"peak-writes", 1, "", peakWriteRate}
	peakReads  = traffic{"peak-reads", 0, "", peakRate - peakWriteRate}

	updates = traffic{"write", 1, `"write_mix": {"update": 1}, "remote_write_share": 0,`, 40000}
	gets    = traffic{"get", 0, `"read_mix": {"get": 1},`, 200000}
	lists   = traffic{"list", 0, `"read_mix": {"list": 1},`, 20000}
)

const (
	// A ramp ends at ten times the rate that it begins with.
	rampSteps   = 8
	stepFactor  = 1.4
	stepSeconds = 3
	// Costs are measured at this share of the highest rate, where nothing is spent on refusals.
	saturatedShare = 0.8
)

// hold returns a trial that offers some parts of the peak in turn.
func hold(parts ...traffic) func(context.Context) (string, error) {
	return func(ctx context.Context) (string, error) {
		var findings []string
		err := withCluster(ctx, *threads, func(c *cluster) error {
			for _, part := range parts {
				p, err := c.measure(ctx, part, *scale*part.lowRate)
				if err != nil {
					return err
				}
				findings = append(findings, describeWaits(p)+c.costs)
			}
			return nil
		})
		return strings.Join(findings, "\n"), err
	}
}

func describeWaits(p results.Phase) string {
	return fmt.Sprintf("write p50 %.2f ms, write p99 %.2f ms, read p99 %.2f ms, missed %.4f%%, %.2f server cores",
		p.WriteMs.P50, p.WriteMs.P99, p.ReadMs.P99, 100*p.FailedShare, p.ServerCoresBusy)
}

func (t traffic) cost(ctx context.Context) (finding string, err error) {
	err = withCluster(ctx, *threads, func(c *cluster) error {
		offered := *rate
		if offered == 0 {
			most, _, err := c.ramp(ctx, t)
			if err != nil {
				return err
			}
			offered = saturatedShare * most
		}
		p, err := c.measure(ctx, t, offered)
		finding = fmt.Sprintf("%.0f a second, missed %.4f%%, %.1f us of server CPU each",
			served(p), 100*p.FailedShare, p.ServerMicrosPerOp)
		return err
	})
	return finding, err
}

func scaleThreads(ctx context.Context) (finding string, err error) {
	var rates []float64
	for _, threads := range []int{2, 8} {
		err := withCluster(ctx, threads, func(c *cluster) error {
			most, overloaded, err := c.ramp(ctx, updates)
			rates = append(rates, most)
			finding += fmt.Sprintf("%d serve %.0f writes a second, and %.0f in overload; ", threads, most, overloaded)
			return err
		})
		if err != nil {
			return "", err
		}
	}
	return finding + fmt.Sprintf("ratio %.2f", rates[1]/rates[0]), nil
}

// ramp offers more and more. It returns the highest rate that was served, and that of the last step.
func (c *cluster) ramp(ctx context.Context, t traffic) (most, last float64, err error) {
	var phases []string
	for step := range rampSteps {
		phases = append(phases, t.phase(t.lowRate*math.Pow(stepFactor, float64(step)), stepSeconds))
	}
	report, err := c.offer(ctx, phases, nil)
	if err != nil {
		return 0, 0, err
	}
	for _, p := range report.Phases {
		last = served(p)
		most = max(most, last)
		fmt.Printf("%.0f of %.0f a second, p99 %.1f ms, %.1f us each, %.1f server cores, %.1f of the generator\n",
			last, p.OfferedWritesPerS+p.OfferedReadsPerS, max(p.WriteMs.P99, p.ReadMs.P99, p.ListMs.P99),
			p.ServerMicrosPerOp, p.ServerCoresBusy, p.GeneratorCoresBusy)
	}
	return most, last, nil
}
