package main

import (
	"context"
	"fmt"
)

// A trial returns what it found, in a line.
var trials = map[string]func(context.Context) (string, error){
	"peak":    holdPeak,
	"write":   updates.cost,
	"get":     gets.cost,
	"list":    lists.cost,
	"threads": scaleThreads,

	"orders":   wayToOrder(orderByAdds).trial,
	"rewrites": wayToOrder(orderByRewrites).trial,
}

// traffic is a kind of request, or a mix of them.
type traffic struct {
	name       string
	writeShare float64
	// fields are those of a workload's phase that differ from the peak's.
	fields string
	// lowRate is where the search for the highest rate begins.
	lowRate float64
}

const peakRate = 325000

var (
	peak    = traffic{name: "peak", writeShare: 25000.0 / peakRate}
	updates = traffic{"write", 1, `"write_mix": {"update": 1}, "remote_write_share": 0,`, 20000}
	gets    = traffic{"get", 0, `"read_mix": {"get": 1},`, 200000}
	lists   = traffic{"list", 0, `"read_mix": {"list": 1},`, 20000}
)

const (
	stepSeconds = 3
	stepFactor  = 1.4
	// A rate is held if this share of it is served.
	heldShare = 0.97
	// Costs are measured at this share of the highest rate, where nothing is spent on refusals.
	saturatedShare = 0.8
	overloadFactor = 4
)

func holdPeak(ctx context.Context) (finding string, err error) {
	err = withCluster(ctx, *threads, func(c *cluster) error {
		p, err := c.measure(ctx, peak, *scale*peakRate)
		finding = fmt.Sprintf("write p50 %.2f ms, write p99 %.2f ms, read p99 %.2f ms, missed %.4f%%, %.2f server cores",
			p.WriteMs.P50, p.WriteMs.P99, p.ReadMs.P99, 100*p.FailedShare, p.ServerCoresBusy)
		return err
	})
	return finding, err
}

func (t traffic) cost(ctx context.Context) (finding string, err error) {
	err = withCluster(ctx, *threads, func(c *cluster) error {
		offered := *rate
		if offered == 0 {
			most, err := c.highestRate(ctx, t)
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
			most, err := c.highestRate(ctx, updates)
			if err != nil {
				return err
			}
			overloaded, err := c.step(ctx, updates, overloadFactor*most)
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

// highestRate offers more and more until some is not served, and returns the most that was.
func (c *cluster) highestRate(ctx context.Context, t traffic) (float64, error) {
	most := 0.0
	for offered := t.lowRate; ; offered *= stepFactor {
		got, err := c.step(ctx, t, offered)
		most = max(most, got)
		if err != nil || got < heldShare*offered {
			return most, err
		}
	}
}

// step offers a rate briefly, and returns the rate that was served.
func (c *cluster) step(ctx context.Context, t traffic, offered float64) (float64, error) {
	report, err := c.offer(ctx, t, offered, stepSeconds, nil)
	if err != nil {
		return 0, err
	}
	p := report.Phases[0]
	fmt.Printf("%s: %.0f of %.0f a second, p99 %.1f ms, %.1f us each, %.1f server cores, %.1f of the generator\n",
		t.name, served(p), offered, max(p.WriteMs.P99, p.ReadMs.P99, p.ListMs.P99),
		p.ServerMicrosPerOp, p.ServerCoresBusy, p.GeneratorCoresBusy)
	return served(p), nil
}
