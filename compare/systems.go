package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"

	"tidewell.dev/homeport/compare/postgres"
	"tidewell.dev/homeport/internal/bench"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/clusterfile"
)

// system starts a fresh cluster at a site, and points a run at it.
type system struct {
	name  string
	start func(context.Context, site, *bench.Config) (stop func() error, err error)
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

// homeport is a local cluster of some build. Only the build's own commands act on it, since they are
// what all versions have in common.
func homeport(name, binary string) system {
	return system{name, func(_ context.Context, at site, c *bench.Config) (func() error, error) {
		command := func(verb string) error { return execute(binary, "local", verb, "--dir", at.dir) }
		err := execute("taskset", "-c", at.cpus, binary, "local", "up", "--dir", at.dir, "--base-port", strconv.Itoa(at.basePort), "--tls", "--detach")
		if err != nil {
			return nil, err
		}
		clusterFile := filepath.Join(at.dir, "cluster.json")
		layout, err := clusterfile.Read(clusterFile)
		if err == nil {
			err = execute("taskset", "-a", "-p", "-c", at.otherCPUs, strconv.Itoa(layout.Link.PID))
		}
		var disconnect func()
		if err == nil {
			disconnect, err = c.Connect(clusterFile, true)
		}
		if err != nil {
			return nil, errors.Join(err, command("down"))
		}
		c.ExternalFaults, c.Inflict = false, func(e workload.Event) error { return command(e.Do) }
		return func() error {
			disconnect()
			return command("down")
		}, nil
	}}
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
	}}
}

func execute(program string, args ...string) error {
	if output, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w\n%s", program, args, err, output)
	}
	return nil
}
