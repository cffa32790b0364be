package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"tidewell.dev/homeport/benchmarks/compare/postgres"
	"tidewell.dev/homeport/benchmarks/compare/valkey"
	"tidewell.dev/homeport/internal/bench"
	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/clusterfile"
)

// system starts a fresh cluster at a site, and points a run at it.
type system struct {
	name  string
	start func(context.Context, site, *bench.Config) (stop func() error, err error)
	// measure runs the workload, and fails if an answer was wrong.
	measure func(context.Context, site, bench.Config) (*results.Report, error)
}

// site is where a cluster runs. Every system gets the same.
type site struct {
	dir      string
	basePort int
	cores    int
	cpus     string // as taskset takes them
	// otherCPUs is for the relay that plays the link, which is no server.
	otherCPUs string
}

func (at site) clusterFile() string { return filepath.Join(at.dir, "cluster.json") }

// measure runs a workload with this version's generator.
func measure(ctx context.Context, _ site, c bench.Config) (*results.Report, error) {
	raw, err := bench.Run(ctx, c)
	if err != nil {
		return nil, err
	}
	report := raw.Report()
	report.Summarize(os.Stderr)
	return report, raw.Verdict.Err()
}

// keptUp is the share of a step's writes that a system must make within the step, to be offered the next.
const keptUp = 0.8

// climb runs a workload's phases one at a time, each on new tenants, and ends with the first that the system does not
// keep up with. Higher rates would only pile up writes, which the generator must see through before it can end.
func (s system) climb(ctx context.Context, at site, c bench.Config) (*results.Report, error) {
	steps, all := c.Workload.Phases, &results.Report{Workload: c.Workload.Name}
	for i := range steps {
		step := *c.Workload
		step.Seed, step.Phases = step.Seed+1, steps[i:i+1]
		c.Workload = &step
		report, err := s.measure(ctx, at, c)
		if err != nil {
			return nil, err
		}
		if all.Phases = append(all.Phases, last(report)); last(report).WritesPerS < keptUp*steps[i].WritesPerS {
			break
		}
	}
	return all, nil
}

// homeport is a local cluster of this version.
func homeport(binary string) system {
	return system{"Homeport", func(_ context.Context, at site, c *bench.Config) (func() error, error) {
		down, err := localCluster(binary, at)
		if err != nil {
			return nil, err
		}
		disconnect, err := c.Connect(at.clusterFile(), true)
		if err != nil {
			return nil, errors.Join(err, down())
		}
		c.ExternalFaults, c.Inflict = false, func(e workload.Event) error { return execute(binary, "local", e.Do, "--dir", at.dir) }
		return func() error {
			disconnect()
			return down()
		}, nil
	}, measure}
}

// earlierHomeport is a local cluster of another build. That build's own generator drives it, because an
// older node does not speak the protocol of a newer client, and the client's batching is part of what is compared.
func earlierHomeport(name, binary string) system {
	start := func(_ context.Context, at site, _ *bench.Config) (func() error, error) {
		return localCluster(binary, at)
	}
	return system{name, start, func(ctx context.Context, at site, c bench.Config) (*results.Report, error) {
		workloadFile, reportFile := filepath.Join(at.dir, "workload.json"), filepath.Join(at.dir, "report.json")
		if err := writeJSON(workloadFile, c.Workload); err != nil {
			return nil, err
		}
		generator := exec.CommandContext(ctx, binary, "bench", "--cluster", at.clusterFile(), "--workload", workloadFile, "--json", reportFile)
		generator.Stdout, generator.Stderr = os.Stderr, os.Stderr
		if err := generator.Run(); err != nil {
			return nil, fmt.Errorf("its generator: %w", err)
		}
		content, err := os.ReadFile(reportFile)
		if err != nil {
			return nil, err
		}
		report := &results.Report{}
		return report, json.Unmarshal(content, report)
	}}
}

func writeJSON(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

// localCluster starts a cluster by the build's own commands, which are what all versions have in common.
func localCluster(binary string, at site) (down func() error, err error) {
	err = execute("taskset", "-c", at.cpus, binary, "local", "up", "--dir", at.dir, "--base-port", strconv.Itoa(at.basePort), "--tls", "--detach")
	if err != nil {
		return nil, err
	}
	down = func() error { return execute(binary, "local", "down", "--dir", at.dir) }
	layout, err := clusterfile.Read(at.clusterFile())
	if err == nil {
		err = execute("taskset", "-a", "-p", "-c", at.otherCPUs, strconv.Itoa(layout.Link.PID))
	}
	if err != nil {
		return nil, errors.Join(err, down())
	}
	return down, nil
}

// postgresql has one subscription a region, which costs least, unless there is a backlog to drain.
func postgresql(name string, grouped bool) system {
	return system{name, func(ctx context.Context, at site, c *bench.Config) (func() error, error) {
		options := postgres.Options{Dir: at.dir, BasePort: at.basePort, CPUs: at.cpus, Subscriptions: 1}
		if len(c.Workload.Schedule()) > 0 {
			options.Subscriptions = max(at.cores/2, 1)
		}
		cluster, err := postgres.Start(ctx, options)
		if err != nil {
			return nil, err
		}
		connected, disconnect := context.WithCancel(ctx)
		stop := func() error {
			disconnect()
			return cluster.Stop()
		}
		if c.Target, err = cluster.Connect(connected, grouped); err != nil {
			return nil, errors.Join(err, stop())
		}
		c.Meter, c.Inflict = cluster.Meter, cluster.Inflict
		return stop, nil
	}, measure}
}

// limit is Valkey, which does much less than Homeport must.
func limit() system {
	return system{"Valkey", func(ctx context.Context, at site, c *bench.Config) (func() error, error) {
		cluster, err := valkey.Start(ctx, valkey.Options{Dir: at.dir, BasePort: at.basePort, CPUs: at.cpus})
		if err != nil {
			return nil, err
		}
		c.Target = cluster.Target
		c.Meter, c.Inflict = cluster.Meter, cluster.Inflict
		return cluster.Stop, nil
	}, measure}
}

func execute(program string, args ...string) error {
	if output, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w\n%s", program, args, err, output)
	}
	return nil
}
