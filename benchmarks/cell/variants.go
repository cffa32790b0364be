package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/bench/results"
)

var (
	variants = flag.String("variants", "", "the settings of the switches to compare")
	cells    = flag.Int("cells", 1, "the cells of a region")
	cycles   = flag.Int("cycles", 5, "how often each variant has its turn")
)

// compare gives each variant a phase in turn, with a second before each for it to settle.
func (t traffic) compare(ctx context.Context) (finding string, err error) {
	file, list := fmt.Sprintf("%s/switches-%d", os.TempDir(), os.Getpid()), strings.Fields(*variants)
	_ = os.Setenv("HOMEPORT_SWITCHES", file)
	defer os.Remove(file)
	err = withCluster(ctx, *threads, func(c *cluster) error {
		rate := *scale * t.lowRate
		phases := []string{t.phase(rate, 8)}
		for range *cycles * len(list) {
			phases = append(phases, t.phase(rate, 1), t.phase(rate, *seconds))
		}
		report, err := c.offer(ctx, phases, func() {
			tick := time.Tick(time.Duration(1+*seconds) * time.Second)
			for i := range *cycles * len(list) {
				_ = os.WriteFile(file, []byte(list[i%len(list)]), 0o600)
				<-tick
			}
		})
		if report == nil {
			return err
		}
		for v, name := range list {
			spread := func(of func(results.Phase) float64) string {
				var all []float64
				for i := v; i < *cycles*len(list); i += len(list) {
					all = append(all, of(report.Phases[2+2*i]))
				}
				slices.Sort(all)
				return fmt.Sprintf("%.2f (%.2f-%.2f)", all[len(all)/2], all[0], all[len(all)-1])
			}
			finding += fmt.Sprintf("\n%s: cores %s, p50 %s, p99 %s, read p99 %s", name,
				spread(func(p results.Phase) float64 { return p.ServerCoresBusy }),
				spread(func(p results.Phase) float64 { return p.WriteMs.P50 }),
				spread(func(p results.Phase) float64 { return p.WriteMs.P99 }),
				spread(func(p results.Phase) float64 { return p.ReadMs.P99 }))
		}
		return err
	})
	return finding, err
}
