package main

import (
	"cmp"
	"fmt"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/system/usage"
)

// tally counts requests, or a command's records.
type tally struct {
	served, refused int64
	// took is set by work that times itself, to leave out its preparations.
	took time.Duration
}

func printHeading(binary string) {
	fmt.Printf("\n%s\n%-36s %10s %8s   CPU for each, in µs:\n", binary, "", "", "")
	fmt.Printf("%-36s %10s %8s %9s %9s %9s\n", "", "a second", "refused", "servers", "gateway", "caller")
}

// row times some work, and prints its rate and its costs.
func (c *cluster) row(name string, work func() (tally, error)) error {
	before, began := c.cpu(), time.Now()
	done, err := work()
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	served := float64(done.served)
	took := cmp.Or(done.took, time.Since(began))
	fmt.Printf("%-36s %10.0f %8d", name, served/took.Seconds(), done.refused)
	for i, after := range c.cpu() {
		fmt.Printf(" %9.1f", 1e6*(after-before[i])/served)
	}
	fmt.Println()
	return nil
}

// cpu returns the seconds that have been used by all servers, by East's gateway, and by this program and its commands.
func (c *cluster) cpu() [3]float64 {
	var commands syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_CHILDREN, &commands) // It fails only for a bad argument.
	callers := usage.CPU() + time.Duration(commands.Utime.Nano()+commands.Stime.Nano())
	return [3]float64{cpuOf(c.Servers()...), cpuOf(c.Gateways["east"]), callers.Seconds()}
}

// cpuOf counts nothing for a process that has ended. Its row then shows a negative cost.
func cpuOf(processes ...clusterfile.Node) (seconds float64) {
	for _, node := range processes {
		if process, err := procfs.NewProc(node.PID); err == nil {
			stat, _ := process.Stat()
			seconds += stat.CPUTime()
		}
	}
	return seconds
}
