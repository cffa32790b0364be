// Compare measures Homeport beside its own earlier versions and beside PostgreSQL and Valkey: the same workloads,
// the same checks and the same cores for each. The script `run` gets what it needs and starts it.
package main

import (
	"context"
	"embed"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/bench"
	"tidewell.dev/homeport/internal/bench/workload"
)

//go:embed trials
var trialFiles embed.FS

var (
	binary   = flag.String("homeport", "", "the build to measure")
	rounds   = flag.Int("rounds", 1, "how often to run each system, in turn")
	only     = flag.String("trials", "traffic,heavy,one-tenant,drain,http", "the trials to run")
	scale    = flag.Float64("scale", 1, "the share of each trial's tenants and rates to use, for a quick try whose figures mean little")
	cores    = flag.Int("cores", 8, "the cores of each system's servers; at most half the machine's")
	basePort = flag.Int("base-port", 8100, "the first of the 1,000 ports that it may use")

	withValkey = flag.Bool("valkey", true, "also measure Valkey, whose valkey-server must be on the path")
)

func main() {
	var earlier []system
	flag.Func("earlier", "`NAME=PATH` of another build to measure; may be repeated", func(value string) error {
		name, path, ok := strings.Cut(value, "=")
		if !ok {
			return errors.New("give it as NAME=PATH")
		}
		earlier = append(earlier, earlierHomeport(name, path))
		return nil
	})
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := compare(ctx, earlier)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

func compare(ctx context.Context, earlier []system) error {
	at, err := chooseCores()
	if err != nil {
		return err
	}
	systems := []system{homeport(*binary), postgresql("PostgreSQL", false), postgresql("PostgreSQL, grouped", true)}
	if *withValkey {
		systems = append(systems, limit())
	}
	systems = slices.Insert(systems, 1, earlier...)
	found, overHTTP := findings{}, ""
	for range *rounds {
		for trial := range strings.SplitSeq(*only, ",") {
			if trial == "http" {
				err = withCluster(ctx, systems[0], at, "traffic", func(at site, c bench.Config) error {
					lines, err := plainHTTP(ctx, at, c)
					overHTTP += lines
					return err
				})
			} else {
				err = runTrial(ctx, trial, systems, at, found)
			}
			if err != nil {
				return err
			}
		}
	}
	fmt.Printf("\nEach system's servers had %d cores.\n\n", at.cores)
	found.print(os.Stdout, systems)
	if overHTTP != "" {
		fmt.Print("\nHomeport over plain HTTP, with 128 connections of wrk to one node:\n", overHTTP)
	}
	return nil
}

func runTrial(ctx context.Context, trial string, systems []system, at site, found findings) error {
	for _, s := range systems {
		if err := withCluster(ctx, s, at, trial, func(at site, c bench.Config) error {
			measure := s.measure
			if trial == "one-tenant" {
				measure = s.climb
			}
			report, err := measure(ctx, at, c)
			if err == nil {
				found.add(s, report)
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// withCluster calls use with a fresh cluster and a trial's workload, and leaves nothing behind.
func withCluster(ctx context.Context, s system, at site, trial string, use func(site, bench.Config) error) error {
	fmt.Fprintf(os.Stderr, "\n== %s: %s\n", trial, s.name)
	content, err := trialFiles.ReadFile("trials/" + trial + ".json")
	if err != nil {
		return fmt.Errorf("there is no trial %q", trial)
	}
	c := bench.Config{Timeout: 10 * time.Minute, Progress: os.Stderr}
	if c.Workload, err = workload.Parse(content); err != nil {
		return err
	}
	if c.Workload, err = c.Workload.Scaled(*scale); err != nil {
		return err
	}
	if at.dir, err = os.MkdirTemp("", "homeport-compare-"); err != nil {
		return err
	}
	defer os.RemoveAll(at.dir)
	stop, err := s.start(ctx, at, &c)
	if err == nil {
		err = errors.Join(use(at, c), stop())
	}
	if err != nil {
		return fmt.Errorf("%s, %s: %w", trial, s.name, err)
	}
	return nil
}

// chooseCores gives the servers the last of the cores that this process may use.
func chooseCores() (site, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return site{}, err
	}
	var cpus []string
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	n := min(*cores, len(cpus)/2)
	if n < 1 {
		return site{}, errors.New("it takes a core for the servers and one for the generator")
	}
	others := len(cpus) - n
	return site{basePort: *basePort, cores: n, cpus: strings.Join(cpus[others:], ","), otherCPUs: strings.Join(cpus[:others], ",")}, nil
}
