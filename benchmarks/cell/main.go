// Cell measures one cell a region on this machine: the peak, the CPU for each kind of request, and how writes
// scale with threads. The servers may be any build. The generator is this tree's, and checks every answer.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
)

const usage = `Usage: benchmarks/cell/run [flags] TRIAL...

  peak      the whole peak: latencies, misses and server cores
  parts     the same, and then for its writes alone, and for its reads; peak-writes and peak-reads are each alone
  write     the CPU for an update on all six copies, just under the highest rate that is served
  get       the same for a get
  list      the same for a list of 20
  feed      the peak without and with a consumer of the change feed, in turn: server cores, and its delay
  drain     a cut heals under the peak: the rate of the drain, and the write latency beside the steady one
  return    East dies in a cut, and returns: the write latency in the takeover, and the time until both ledgers are whole
  replay    a bulk replay of stranded writes under the peak: its rate, and the write latency beside the usual
  threads   the most writes a second with 2 threads a node and with 8, and what is served in an overload
  idle      server cores with no requests, and then the waits at a twentieth of the peak; compare counts of -shards
  orders    orders of 40 lines from both coasts to one merchant, each one commit of adds
  rewrites  the same orders, each of which reads its stock and writes it back

`

var (
	binary   = flag.String("homeport", "bin/homeport", "the build that the servers run")
	tenants  = flag.Int("tenants", 40000, "the tenants")
	records  = flag.Int("records", 3000000, "the records of all tenants together")
	scale    = flag.Float64("scale", 1, "the share of the peak's rates to offer")
	rate     = flag.Float64("rate", 0, "the requests a second of write, get and list (default: find the most)")
	seconds  = flag.Int("seconds", 20, "how long to measure, after a warm-up")
	warmUp   = flag.Int("warm-up", 0, "the least seconds of warm-up; a disk may stall for ten after a large load")
	threads  = flag.Int("threads", 0, "the most threads of a node (default: as homeport local chooses)")
	shards   = flag.Int("shards", 0, "the shards (default: as homeport local chooses)")
	cores    = flag.String("cores", "", "the cores of each of the six nodes, such as \"0-1 2-3 4-5 6-7 8-9 10-11\"")
	memory   = flag.String("memory", "", "each node's memory budget (default: as homeport local chooses)")
	profiles = flag.String("profiles", "", "a folder for the profiles of a leader, a follower and the generator")
	basePort = flag.Int("base-port", 8100, "the first of the 1,000 ports that it may use")
)

func main() {
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	flag.Parse()
	if flag.NArg() == 0 {
		flag.Usage()
		os.Exit(2)
	}
	debug.SetGCPercent(300) // as `homeport bench` does
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runTrials(ctx, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "cell:", err)
		os.Exit(1)
	}
}

// runTrials prints the finding of each trial last, in a line.
func runTrials(ctx context.Context, names []string) error {
	for _, name := range names {
		if trials[name] == nil {
			return fmt.Errorf("there is no trial %q; flags go before the trials", name)
		}
	}
	findings := "\n"
	defer func() { fmt.Print(findings) }()
	for _, name := range names {
		finding, err := trials[name](ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		findings += fmt.Sprintf("%s: %s\n", name, finding)
	}
	return nil
}
