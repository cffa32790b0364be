// Package usage says what this process has used of its machine.
package usage

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// CPU returns the processor time that all its threads have taken so far.
func CPU() time.Duration {
	u := read()
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// PeakMemoryBytes returns the most memory that it has had resident.
func PeakMemoryBytes() uint64 {
	peak := uint64(read().Maxrss)
	if runtime.GOOS == "darwin" {
		return peak
	}
	return peak << 10 // Linux counts in KiB
}

func read() (u unix.Rusage) {
	_ = unix.Getrusage(unix.RUSAGE_SELF, &u) // fails only for a bad argument
	return u
}
