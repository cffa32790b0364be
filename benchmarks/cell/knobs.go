package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/knob"
	"tidewell.dev/homeport/internal/machine"
)

func init() {
	trials["knobs"] = func(ctx context.Context) (finding string, err error) {
		settings := strings.Fields(os.Getenv("SET"))
		turns, _ := strconv.Atoi(os.Getenv("TURNS"))
		t := peak
		if os.Getenv("WRITES") != "" {
			t = peakWrites
		}
		set := func(s string) {
			for k := byte('A'); k <= 'z'; k++ {
				knob.Set(k, 0)
			}
			for part := range strings.SplitSeq(s, ",") {
				v, err := strconv.Atoi(part[1:])
				if err != nil {
					v = 1
				}
				knob.Set(part[0], v)
			}
		}
		set("_")
		err = withCluster(ctx, *threads, func(c *cluster) error {
			phases := []string{t.phase(*scale*t.lowRate, 4)}
			for range turns * len(settings) {
				phases = append(phases, t.phase(*scale*t.lowRate, 1), t.phase(*scale*t.lowRate, *seconds))
			}
			usages := make([][]nodeUsage, len(settings))
			report, err := c.offer(ctx, phases, func() {
				began, span := time.Now(), time.Duration(1+*seconds)*time.Second
				for i := range turns * len(settings) {
					set(settings[i%len(settings)])
					time.Sleep(time.Until(began.Add(time.Duration(i)*span + 900*time.Millisecond)))
					nodes, _ := c.beginUsage(ctx)
					time.Sleep(time.Until(began.Add(time.Duration(i+1)*span + 20*time.Millisecond)))
					_ = c.endUsage(ctx, nodes)
					usages[i%len(settings)] = append(usages[i%len(settings)], nodes...)
				}
			})
			if report == nil {
				return err
			}
			for s, name := range settings {
				var p50, p99, cores, r99 []float64
				for i := range turns {
					p := report.Phases[2+2*(i*len(settings)+s)]
					p50, p99, cores, r99 = append(p50, p.WriteMs.P50), append(p99, p.WriteMs.P99), append(cores, p.ServerCoresBusy), append(r99, p.ReadMs.P99)
				}
				mid := func(v []float64) float64 { slices.Sort(v); return (v[len(v)/2] + v[(len(v)-1)/2]) / 2 }
				finding += fmt.Sprintf("\n@%s: p50 %.2f p99 %.1f r99 %.1f cores %.2f", name, mid(p50), p99, mid(r99), mid(cores))
				for _, role := range []string{"leader", "follower"} {
					finding += " " + role[:1]
					for _, m := range []string{"process_cpu_seconds_total", "homeport_loop_turn_seconds_sum", `homeport_write_stage_seconds_count{stage="sync"}`} {
						var sum, n float64
						for _, u := range usages[s] {
							if u.role() == role {
								sum, n = sum+u.rise(m), n+1
							}
						}
						finding += fmt.Sprintf(" %.3g", sum/n/(float64(*seconds)+0.12))
					}
				}
				classes := writeClasses(usages[s])
				for _, q := range [][2]float64{{.4, .6}, {.99, 1}} {
					w := between(classes, q[0], q[1])
					finding += "\n@ "
					for stage := range machine.Stages {
						finding += fmt.Sprintf(" %.2f", 1000*w.seconds[stage]/w.writes)
					}
				}
			}
			return err
		})
		return finding, err
	}
}
