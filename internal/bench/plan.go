package bench

import (
	"context"
	"time"

	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/system/memory"
)

// plan is a phase as this part runs it.
type plan struct {
	workload.Phase
	index          int
	from, to       time.Duration
	rate           float64 // of arrivals
	kinds, tenants workload.Table
	keys           map[int]*workload.Ranks // by the records of a tenant
	hot            map[int]bool            // by rank
}

func (r *run) plan() []*plan {
	w := r.Workload
	keys := map[float64]map[int]*workload.Ranks{}
	var plans []*plan
	for i, phase := range w.Phases {
		p := &plan{Phase: phase, index: i, from: w.Start(i), to: w.Start(i + 1)}
		shares, hot := w.Shares(i)
		mine := make([]float64, len(r.tenants))
		for j, t := range r.tenants {
			mine[j] = shares[t.rank]
		}
		rates := append(spread(phase.WritesPerS, phase.WriteMix.Weights()),
			spread(phase.ReadsPerS, phase.ReadMix.Weights())...)
		// A conditional update starts with a get, which is one of the phase's gets.
		rates[get] = max(0, rates[get]-rates[conditionalUpdate])
		if keys[phase.KeyZipf] == nil {
			keys[phase.KeyZipf] = r.keyRanks(phase.KeyZipf)
		}
		p.rate = workload.Sum(rates) * workload.Sum(mine)
		if p.rate > 0 {
			p.kinds, p.tenants, p.keys, p.hot = workload.NewTable(rates), workload.NewTable(mine), keys[phase.KeyZipf], hot
		}
		plans = append(plans, p)
	}
	return plans
}

// keyRanks returns some for each size of tenant that this part has.
func (r *run) keyRanks(exponent float64) map[int]*workload.Ranks {
	ranks := map[int]*workload.Ranks{}
	for _, t := range r.tenants {
		if ranks[t.records] == nil {
			ranks[t.records] = workload.NewRanks(max(t.records, 1), exponent)
		}
	}
	return ranks
}

// spread divides a rate by weights.
func spread(rate float64, weights []float64) []float64 {
	if total := workload.Sum(weights); total > 0 {
		for i := range weights {
			weights[i] *= rate / total
		}
	}
	return weights
}

// HighestRate returns the operations a second that this part sends in its busiest phase.
func (c *Config) HighestRate() (highest float64) {
	ranks := c.Workload.Split(c.Part, max(c.Parts, 1))
	for i, phase := range c.Workload.Phases {
		shares, _ := c.Workload.Shares(i)
		mine := 0.0
		for _, rank := range ranks {
			mine += shares[rank]
		}
		highest = max(highest, mine*(phase.WritesPerS+phase.ReadsPerS))
	}
	return highest
}

// LeaveRoom has the process collect its garbage about every ten seconds, until ctx ends. While it collects,
// its requests leave late, and that counts against the servers.
func (c *Config) LeaveRoom(ctx context.Context) {
	const leastBytes, bytesPerRate = 64 << 20, 4 << 10
	memory.LeaveRoom(ctx, min(leastBytes+memory.Bytes(c.HighestRate()*bytesPerRate), memory.Share(8)))
}
