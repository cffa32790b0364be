package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/bench"
	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/system/userfile"
)

type benchFlags struct {
	cluster, workload, part, startAt, via string
	scale                                 float64
	externalFaults, loadOnly              bool
	otherFaults                           cause.Faults
	timeout                               time.Duration
	output                                benchOutput
}

// benchOutput is the files that a run's results go to.
type benchOutput struct{ report, raw string }

func BenchCommand() *cobra.Command {
	var f benchFlags
	command := &cobra.Command{
		Use:   "bench --cluster FILE --workload FILE",
		Short: "Run a workload against a cluster, and check every answer",
		Long: `Bench loads whatever of a workload's data is missing, runs its phases open-loop, and then reads
back everything that it wrote. It exits non-zero if an answer was wrong, a write was lost, the
regions ended up different, or there was an alarm that no fault of the run explains.
docs/development/benchmark.md describes the workloads and the figures.`,
		Example: `  homeport bench --cluster .homeport/cluster.json --workload benchmarks/workloads/peak.json --scale 0.1

  # On each of four machines, with i from 0 to 3 and one time T for all:
  homeport bench --cluster cluster.json --workload peak.json --part $i/4 --load-only
  homeport bench --cluster cluster.json --workload peak.json --part $i/4 --start-at $T --raw part$i.json
  homeport bench merge part*.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	flags := command.Flags()
	flags.StringVar(&f.cluster, "cluster", "", "the cluster.json that says where the nodes are")
	flags.StringVar(&f.workload, "workload", "", "the workload file")
	flags.Float64Var(&f.scale, "scale", 1, "multiply tenants, rates, move counts and large tenants' records")
	// This lets a workload with faults run on real machines. Off, since bench makes them itself in a local cluster.
	// Turn it on when your own script cuts and kills. Gain not measured; no journal entry.
	flags.BoolVar(&f.externalFaults, "external-faults", false, "leave the events of links and processes to someone else")
	addOtherFaults(flags, &f.otherFaults)
	flags.StringVar(&f.via, "via", "nodes", "how buyers send: nodes (the Go client), gateways (the Go client, through those in the cluster.json) or http (plain HTTP, through them)")
	// This lets several generators all load before any starts. Off, since one alone need not wait. Give it before a run
	// with --start-at. Gain not measured; no journal entry.
	flags.BoolVar(&f.loadOnly, "load-only", false, "load the data and stop")
	flags.StringVar(&f.part, "part", "0/1", "be generator i, from 0, of n")
	flags.StringVar(&f.startAt, "start-at", "", "begin the first phase at this time, as Unix seconds or RFC 3339")
	flags.DurationVar(&f.timeout, "patience", 15*time.Minute, "how long the cluster may take to come to rest and be audited")
	f.output.addFlags(command)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("cluster"), command.MarkFlagRequired("workload")))
	command.AddCommand(benchMergeCommand(), benchPlotCommand())
	return command
}

func (f *benchFlags) run(command *cobra.Command) error {
	config, err := f.config()
	if err != nil {
		return err
	}
	config.Progress = command.ErrOrStderr()
	disconnect, err := config.Connect(f.cluster, f.externalFaults || f.loadOnly)
	if err != nil {
		return err
	}
	defer disconnect()
	if f.via != "nodes" {
		leave, err := config.UseGateways(f.cluster, f.via == "http")
		if err != nil {
			return err
		}
		defer leave()
	}
	go config.LeaveRoom(command.Context())
	if f.loadOnly {
		return bench.Load(command.Context(), config)
	}
	if f.via != "nodes" && config.Parts > 1 {
		shareMachine(config.HighestRate())
	}
	raw, err := bench.Run(command.Context(), config)
	if err != nil {
		return err
	}
	return f.output.deliver(command, raw)
}

// shareMachine suits a generator to running beside many others and their gateways. GOMAXPROCS, if set, prevails.
//
// Go would wake a spare thread for each request of a quiet part, only to have it spin.
func shareMachine(rate float64) {
	const leastThreads, ratePerThread = 2, 4000
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), leastThreads+int(rate/ratePerThread)))
	}
}

func (f *benchFlags) config() (bench.Config, error) {
	c := bench.Config{Timeout: f.timeout, OtherFaults: f.otherFaults}
	w, err := workload.Read(f.workload)
	if err != nil {
		return c, err
	}
	c.Workload, err = w.Scaled(f.scale)
	if err != nil {
		return c, err
	}
	_, _ = fmt.Sscanf(f.part, "%d/%d", &c.Part, &c.Parts) // The next line sees an error, and anything left over.
	if f.part != fmt.Sprintf("%d/%d", c.Part, c.Parts) || c.Part < 0 || c.Part >= c.Parts {
		return c, fmt.Errorf("--part is %q, but must be i/n with i from 0 to n-1", f.part)
	}
	if seconds, err := strconv.ParseInt(f.startAt, 10, 64); err == nil {
		c.StartAt = time.Unix(seconds, 0)
	} else if f.startAt != "" {
		c.StartAt, err = time.Parse(time.RFC3339, f.startAt)
		if err != nil {
			return c, fmt.Errorf("--start-at is %q, but must be Unix seconds or RFC 3339", f.startAt)
		}
	}
	if f.via != "nodes" && f.via != "gateways" && f.via != "http" {
		return c, fmt.Errorf("--via is %q, but must be nodes, gateways or http", f.via)
	}
	if c.Parts > 1 && !f.loadOnly && (f.startAt == "" || f.output.raw == "") {
		return c, errors.New("a part of a run needs --start-at, the same for all parts, and --raw for its results")
	}
	return c, f.output.check()
}

// check refuses, before a long run, paths that could not take its results.
func (o *benchOutput) check() error {
	if userfile.Same(o.report, o.raw) {
		return errors.New("--json and --raw name the same file")
	}
	for _, path := range []string{o.report, o.raw} {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return fmt.Errorf("the results could not be saved: %w", err)
		}
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			return fmt.Errorf("the results could not be saved: %s is a folder", path)
		}
	}
	return nil
}

func (o *benchOutput) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.report, "json", "", "write the report to this file")
	command.Flags().StringVar(&o.raw, "raw", "",
		"write the raw results, for merge and plot, to this file (compressed if it ends in .gz)")
}

func (o *benchOutput) deliver(command *cobra.Command, raw *results.Raw) error {
	var errs []error
	if o.raw != "" {
		errs = append(errs, raw.Save(o.raw))
	}
	report := raw.Report()
	if o.report != "" {
		errs = append(errs, userfile.Write(o.report, 0o644, func(file io.Writer) error {
			encoder := json.NewEncoder(file)
			encoder.SetIndent("", "  ")
			return encoder.Encode(report)
		}))
	}
	report.Summarize(session.OutBeside(command, o.report, o.raw))
	return errors.Join(append(errs, raw.Verdict.Err())...)
}

func benchMergeCommand() *cobra.Command {
	var output benchOutput
	command := &cobra.Command{
		Use:     "merge RAW...",
		Short:   "Add up the parts of a run, and report on it",
		Example: "  homeport bench merge part*.json --json report.json --raw run.json.gz",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if err := output.check(); err != nil {
				return err
			}
			raw, err := mergeRaw(paths)
			if err != nil {
				return err
			}
			return output.deliver(command, raw)
		},
	}
	output.addFlags(command)
	return command
}

func benchPlotCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "plot RAW...",
		Short:   "Draw a run's latency, lag and traffic as SVG",
		Example: "  homeport bench plot run.json.gz > run.svg",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			raw, err := mergeRaw(paths)
			if err != nil {
				return err
			}
			_, err = command.OutOrStdout().Write(raw.Plot())
			return err
		},
	}
}

func mergeRaw(paths []string) (*results.Raw, error) {
	var parts []*results.Raw
	for _, path := range paths {
		raw, err := results.Load(path)
		if err != nil {
			return nil, err
		}
		parts = append(parts, raw)
	}
	return results.Merge(parts)
}
