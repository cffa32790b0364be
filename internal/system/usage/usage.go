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

// PerCore returns a function that divides CPU by the cores that the process may use. It must be called
// before anything changes GOMAXPROCS.
func PerCore() func() time.Duration {
	cores := time.Duration(runtime.GOMAXPROCS(0))
	return func() time.Duration { return CPU() / cores }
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
