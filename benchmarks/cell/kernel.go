package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/prometheus/procfs"
)

// addKernelCounts adds what the kernel has counted of a process to its metrics.
func addKernelCounts(metrics map[string]float64, pid int) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	stat, statErr := process.Stat()
	transfers, ioErr := process.IO()
	threads, threadsErr := procfs.AllThreads(pid)
	const ticksPerSecond = 100
	metrics["kernel_seconds"] = float64(stat.STime) / ticksPerSecond
	metrics["reads_and_writes"] = float64(transfers.SyscR + transfers.SyscW)
	metrics["disk_megabytes"] = float64(transfers.WriteBytes) / 1e6
	for _, thread := range threads {
		if status, err := thread.NewStatus(); err == nil { // or it has just ended
			metrics["switches"] += float64(status.TotalCtxtSwitches())
		}
	}
	return errors.Join(statErr, ioErr, threadsErr)
}

// costs are what a small machine pays for, beside the requests themselves.
var costs = []struct{ metric, format string }{
	{"process_cpu_seconds_total", "%.2f cores"},
	{"kernel_seconds", "%.2f in the kernel"},
	{"homeport_loop_turn_seconds_sum", "%.2f on the loop"},
	{"switches", "%.0f switches"},
	{"reads_and_writes", "%.0f I/O calls"},
	{"homeport_peer_writes_total", "%.0f packets to peers"},
	{`homeport_write_stage_seconds_count{stage="sync"}`, "%.0f syncs"},
	{"disk_megabytes", "%.1f MB to disk"},
}

// describeCosts gives those of a second, for the mean node of each role.
func describeCosts(nodes []nodeUsage, seconds float64) (text string) {
	for _, role := range []string{"leader", "follower"} {
		var figures []string
		for _, cost := range costs {
			var sum, count float64
			for _, u := range nodes {
				if u.role() == role {
					sum += u.rise(cost.metric)
					count++
				}
			}
			figures = append(figures, fmt.Sprintf(cost.format, sum/count/seconds))
		}
		text += fmt.Sprintf("\n  %s: %s", role, strings.Join(figures, ", "))
	}
	return text
}
