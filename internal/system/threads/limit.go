package threads

import (
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/system/cores"
)

// limitPeriod is how often a busy process asks for its limit. Go stops the world for a moment to answer.
const limitPeriod = 2 * time.Second

var limit atomic.Int64

func init() { limit.Store(int64(runtime.GOMAXPROCS(0))) }

// Limit returns how many processors the process may use: the variable GOMAXPROCS if that is set, and otherwise what its
// cgroup's quota and its affinity allow. It changes only while [Govern] runs.
func Limit() int { return int(limit.Load()) }

// refreshLimit reports whether the limit has changed. It may leave GOMAXPROCS at the limit.
func refreshLimit() bool {
	if os.Getenv("GOMAXPROCS") != "" {
		return false
	}
	runtime.SetDefaultGOMAXPROCS()
	now := int64(runtime.GOMAXPROCS(0))
	return limit.Swap(now) != now
}

// countCores returns how many cores the process may run on now. runtime.NumCPU knows only those that it began with.
func countCores() int {
	allowed, _ := cores.Of(os.Getpid()) // A process may always ask about itself.
	return len(allowed)
}
