package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	backlog = flag.Int("backlog", 800000, "the writes of both regions in the cut of drain and return")
	cutRate = flag.Float64("cut-rate", 40000, "how many of those are made a second")
)

const (
	steadySeconds, takeoverSeconds = 5, 8
	shardsAskedEvery               = 250 * time.Millisecond
)

// outage is the phases that follow a steady one and a cut. The last begins with the link's return, or soon after.
type outage struct {
	name   string
	phases []string
	// done reports whether a shard has caught up, by its leader in West.
	done func(*pb.ShardStatus) bool
}

func peakWith(name string, seconds int, events string) string {
	t := traffic{name: name, writeShare: peak.writeShare, fields: `"events": [` + events + `],`}
	return t.phase(*scale*peakRate, seconds)
}

// drain heals a cut under the peak.
func drain(ctx context.Context) (string, error) {
	o := outage{
		name:   "drain",
		phases: []string{peakWith("drain", 1+*seconds, `{"at_s": 1, "do": "heal"}`)},
		done:   func(s *pb.ShardStatus) bool { return s.Linked && s.LagSeconds < 2 },
	}
	report, costs, err := o.run(ctx)
	if err != nil || len(report.Drains) == 0 {
		return "", errors.Join(err, errors.New("no backlog was drained"))
	}
	d, steady := report.Drains[0], report.Phases[1]
	return fmt.Sprintf("%d events at %.0f a second; write %s; read p99 %.1f (%.1f); missed %.4f%%\n%s",
		d.Backlog, d.EventsPerS, besideSteady(d.WriteMs, steady), d.ReadMs.P99, steady.ReadMs.P99,
		100*report.Phases[3].FailedShare, costs), nil
}

// staleReturn has East die in a cut, and return under the peak.
func staleReturn(ctx context.Context) (string, error) {
	o := outage{
		name: "return",
		phases: []string{
			peakWith("calm", 1, ""),
			peakWith("takeover", takeoverSeconds, `{"at_s": 0, "do": "kill_region", "region": "east"}`),
			peakWith("return", *seconds, `{"at_s": 0, "do": "heal"}, {"at_s": 0, "do": "start_region", "region": "east"}`),
		},
		done: func(s *pb.ShardStatus) bool { return s.StrandedComplete },
	}
	report, costs, err := o.run(ctx)
	if err != nil || len(report.Takeovers) == 0 {
		return "", errors.Join(err, errors.New("no takeover was seen"))
	}
	steady, takeover, back := report.Phases[1], report.Phases[4], report.Phases[5]
	return fmt.Sprintf("takeover: write %s, missed %.4f%%\n  %d stranded writes in both ledgers after %.1f s; write %s, missed %.4f%%\n%s",
		besideSteady(takeover.WriteMs, steady), 100*takeover.FailedShare, report.Stranded, report.Takeovers[0].LedgerAfterS,
		besideSteady(back.WriteMs, steady), 100*back.FailedShare, costs), nil
}

func besideSteady(ms results.Percentiles, steady results.Phase) string {
	return fmt.Sprintf("p50 %.1f ms (steady %.1f), p99 %.1f (%.1f)", ms.P50, steady.WriteMs.P50, ms.P99, steady.WriteMs.P99)
}

// run also returns when the shards caught up, and what the nodes used until then.
func (o outage) run(ctx context.Context) (report *results.Report, costs string, err error) {
	cut := traffic{name: "cut", writeShare: 0.9, fields: `"remote_write_share": 0, "events": [{"at_s": 0, "do": "cut"}],`}
	phases := append([]string{
		peakWith("warm-up", 2, ""), peakWith("steady", steadySeconds, ""),
		cut.phase(*cutRate/cut.writeShare, int(float64(*backlog) / *cutRate)),
	}, o.phases...)
	err = withCluster(ctx, *threads, func(c *cluster) error {
		admin, err := c.newClient()
		if err != nil {
			return err
		}
		defer admin.Close()
		var watchers errgroup.Group
		eastIsDown := false
		c.config.ExternalFaults = false
		c.config.Inflict = func(e workload.Event) error {
			err := c.inflict(e)
			eastIsDown = e.Do == workload.KillRegion || eastIsDown && e.Do != workload.StartRegion
			if err == nil && e.Rejoins() && !eastIsDown {
				watchers.Go(func() (err error) {
					costs, err = o.watch(ctx, c, admin.In(pb.West))
					return err
				})
			}
			return err
		}
		var steady []nodeUsage
		var steadyErr error
		report, err = c.offer(ctx, phases, func() { steady, steadyErr = c.watchNodes(ctx, "steady", steadySeconds*time.Second) })
		if report != nil {
			report.Summarize(os.Stdout)
		}
		err = errors.Join(err, steadyErr, watchers.Wait())
		costs += "\n  steady:" + describeStages(steady)
		return err
	})
	return report, costs, err
}

func (c *cluster) inflict(e workload.Event) error {
	switch e.Do {
	case workload.StartRegion:
		return c.startEast()
	case workload.KillRegion:
		return execute(exec.Command(*binary, "local", "kill", e.Region, "--dir", c.dir))
	default:
		return execute(exec.Command(*binary, "local", e.Do, "--dir", c.dir))
	}
}

// watch lasts until West's shards have caught up.
func (o outage) watch(ctx context.Context, c *cluster, west *client.Client) (string, error) {
	began := time.Now()
	var nodes []nodeUsage
	err := insist(ctx, func() (_ any, err error) { // East may only just have been started.
		nodes, err = c.beginUsage(ctx)
		return nil, err
	})
	if err != nil {
		return "", err
	}
	var profilers errgroup.Group
	for _, u := range nodes {
		if length := time.Duration(*seconds) * time.Second; *profiles != "" {
			profilers.Go(func() error { return c.profile(ctx, u.node, "profile", length, o.name+"-"+u.node.Name+"-cpu.pprof") })
		}
	}
	measured, doneAfter := time.Now(), map[uint32]float64{}
	for all := -1; len(doneAfter) != all && clock.Sleep(ctx, shardsAskedEvery); {
		if status, err := west.Status(ctx, &pb.StatusRequest{Shards: true}); err == nil {
			all = int(status.ShardCount)
			for _, s := range status.Shards {
				if _, was := doneAfter[s.Shard]; !was && o.done(s) {
					doneAfter[s.Shard] = time.Since(began).Seconds()
				}
			}
		}
	}
	seconds := time.Since(measured).Seconds()
	if err := errors.Join(ctx.Err(), c.endUsage(ctx, nodes), profilers.Wait()); err != nil {
		return "", err
	}
	times := slices.Sorted(maps.Values(doneAfter))
	var text strings.Builder
	fmt.Fprintf(&text, "  half, 90%% and all of the shards after %.1f, %.1f and %.1f s; cores:",
		times[(len(times)-1)/2], times[(len(times)-1)*9/10], times[len(times)-1])
	for _, u := range nodes {
		fmt.Fprintf(&text, " %.2f", u.rise("process_cpu_seconds_total")/seconds)
	}
	return text.String() + describeStages(nodes), nil
}
