package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

var (
	switches = flag.String("switches", "-", "settings to take in turn")
	turns    = flag.Int("turns", 1, "how often")
	show     = flag.String("show", "", "counters to print, or all")
)

func init() {
	trials["labpeak"] = func(ctx context.Context) (string, error) { return lab(ctx, peak, *scale*peakRate) }
	trials["labwrite"] = func(ctx context.Context) (string, error) { return lab(ctx, updates, *rate) }
}

func lab(ctx context.Context, t traffic, rate float64) (text string, err error) {
	file := fmt.Sprintf("%s/lab%d", os.TempDir(), *basePort)
	os.Setenv("LAB", file)
	os.WriteFile(file, []byte(os.Getenv("LAB0")), 0o600)
	settings := slices.Repeat(strings.Fields(*switches), *turns)
	turnsOf := map[string][]string{}
	defer func() {
		if *turns > 1 {
			text = ""
			for _, s := range strings.Fields(*switches) {
				text += fmt.Sprintf("\n%s %s", s, strings.Join(turnsOf[s], " "))
			}
		}
	}()
	var arms string
	err = withCluster(ctx, *threads, func(c *cluster) error {
		phases := []string{t.phase(rate, 2)}
		for range settings {
			phases = append(phases, t.phase(rate, 1), t.phase(rate, *seconds))
		}
		usages := make([][]nodeUsage, len(settings))
		report, err := c.offer(ctx, phases, func() {
			at := time.Now()
			defer func(began time.Time) {
				os.WriteFile(file+".span", fmt.Appendln(nil, began.UnixMilli()/50+20, time.Now().UnixMilli()/50), 0o600)
			}(at)
			for i, s := range settings {
				os.WriteFile(file, []byte(s), 0o600)
				arms += fmt.Sprintln(time.Now().UnixMilli()/50+3, s)
				os.WriteFile(file+".arms", []byte(arms), 0o600)
				at = at.Add(time.Second)
				time.Sleep(time.Until(at) - 100*time.Millisecond)
				at = at.Add(time.Duration(*seconds) * time.Second)
				if *profiles != "" {
					usages[i], _ = c.watchNodes(ctx, s, time.Duration(*seconds)*time.Second)
				} else {
					usages[i], _ = c.beginUsage(ctx)
					time.Sleep(time.Until(at))
					c.endUsage(ctx, usages[i])
				}
			}
		})
		if report == nil {
			return err
		}
		for i, s := range settings {
			p := report.Phases[2+2*i]
			text += fmt.Sprintf("\n%s w%.1f/%.1f r%.1f c%.1f", s, p.WriteMs.P50, p.WriteMs.P99, p.ReadMs.P99, p.ServerCoresBusy)
			turnsOf[s] = append(turnsOf[s], fmt.Sprintf("%.1f/%.0f/%.0f/%.1f", p.WriteMs.P50, p.WriteMs.P99, p.ReadMs.P99, p.ServerCoresBusy))
			if p.FailedShare > 0 {
				text += fmt.Sprintf(" MISS%.1f %.0fk", 100*p.FailedShare, served(p)/1000)
			}
			slow := between(writeClasses(usages[i]), 0.99, 1)
			text += " ["
			for stage := range machine.Stages {
				text += fmt.Sprintf("%.1f ", 1000*slow.seconds[stage]/slow.writes)
			}
			text += "]"
			sums := map[string]*[2]float64{}
			for _, u := range usages[i] {
				for metric := range u.after {
					name, is := strings.CutPrefix(metric, `lab{n="`)
					name = strings.TrimSuffix(name, `"}`)
					if metric == "homeport_loop_turn_seconds_sum" {
						name, is = "loop", true
					}
					if !is || *show != "all" && !slices.Contains(strings.Fields(*show), name) {
						continue
					}
					if sums[name] == nil {
						sums[name] = new([2]float64)
					}
					v := u.rise(metric) / float64(*seconds)
					if name == "loop" {
						v *= 100
					}
					if u.leads() {
						sums[name][0] += v / 2
					} else {
						sums[name][1] += v / 4
					}
				}
			}
			var parts []string
			for name, v := range sums {
				if v[0]+v[1] >= 0.5 {
					parts = append(parts, fmt.Sprintf("%s:%.0f/%.0f", name, v[0], v[1]))
				}
			}
			slices.Sort(parts)
			text += strings.Join(parts, " ")
		}
		return err
	})
	return text, err
}
