package bench

import (
	"context"
	"time"

	"tidewell.dev/homeport/internal/bench/results"
)

const meterGap = time.Second

// meterGateways returns the cores that each gateway kept busy in each phase. Every part asks its own gateways, so
// it asks only as a phase ends, and the parts take turns over the last tenth of it.
func (r *run) meterGateways(ctx context.Context, plans []*plan) map[string][]float64 {
	cores := map[string][]float64{}
	ahead := func(p *plan) time.Duration {
		return (p.to - p.from) / 10 * time.Duration(r.Part) / time.Duration(r.Parts)
	}
	r.sleepUntil(ctx, 0)
	before := r.GatewayMeter(ctx)
	since := r.now() // A busy gateway is slow to answer, and reads its meter only then.
	for _, p := range plans {
		r.sleepUntil(ctx, p.to-ahead(p))
		used := r.GatewayMeter(ctx)
		now := r.now()
		for name := range used {
			cores[name] = append(cores[name], (used[name]-before[name])/(now-since).Seconds())
		}
		since, before = now, used
	}
	return cores
}

// meter samples what the servers use, on the second.
func (r *run) meter(ctx context.Context) {
	var before float64
	for due := time.Duration(0); r.sleepUntil(ctx, due); due = r.now().Truncate(meterGap) + meterGap {
		at := r.now()
		cpu, memory := r.Meter(ctx)
		if due == 0 {
			before = cpu
		}
		r.mu.Lock()
		r.raw.Usage = append(r.raw.Usage, results.Usage{At: at.Seconds(), CPUSeconds: cpu - before, MemoryBytes: memory})
		r.mu.Unlock()
	}
}
