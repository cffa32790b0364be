package bench

import (
	"context"
	"time"

	"tidewell.dev/homeport/internal/bench/results"
)

const meterGap = time.Second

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
