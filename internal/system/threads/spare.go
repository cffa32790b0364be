package threads

import (
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/system/cores"
)

const (
	// The kernel counts idle time in hundredths of a second, so a shorter period would be mostly rounding.
	sparePeriod = 100 * time.Millisecond
	// A process that uses less than quietCores has little to pace, and asks only once in quietPeriod.
	quietCores  = 0.05
	quietPeriod = time.Second
)

// taken is the bits of a float64: how many of the process's processors it has lately used itself, or could not have had.
var taken atomic.Uint64

// Spare returns how many more cores the process could have used in about the last fifth of a second: the lesser of what
// its limit leaves, and the idle time of the cores that it may run on. So other processes count, and the kernel, and a
// virtual machine's host. It is all of [Limit] unless [Govern] runs.
func Spare() float64 { return max(0, float64(Limit())-math.Float64frombits(taken.Load())) }

// gauge keeps Spare up to date.
type gauge struct {
	readAt time.Time
	used   time.Duration
	idle   map[int]float64 // seconds, by core
}

// observe takes the processor time that the process has used so far.
func (g *gauge) observe(now time.Time, used time.Duration) {
	took := now.Sub(g.readAt)
	own := float64(used-g.used) / float64(took)
	if took < sparePeriod || own < quietCores && took < quietPeriod {
		return
	}
	was := *g
	*g = gauge{now, used, idleSeconds()}
	if !was.readAt.IsZero() {
		limit := float64(Limit())
		spare := min(limit-own, idleCores(was.idle, g.idle, took))
		weight := min(1, float64(took)/float64(2*sparePeriod))
		taken.Store(math.Float64bits(limit - (weight*spare + (1-weight)*Spare())))
	}
}

// idleCores is infinite where the kernel does not tell.
func idleCores(before, after map[int]float64, took time.Duration) (idle float64) {
	if len(before) == 0 || len(before) != len(after) {
		return math.Inf(1)
	}
	for core, seconds := range after {
		if earlier, known := before[core]; known {
			idle += max(0, seconds-earlier) / took.Seconds()
		}
	}
	return idle
}

// idleSeconds returns for how long each core that the process may run on has been idle, or nil.
func idleSeconds() map[int]float64 {
	stat, _ := os.ReadFile("/proc/stat") // It then lists no core.
	allowed, _ := cores.Of(os.Getpid())
	return parseIdle(string(stat), allowed)
}

// parseIdle reads only the two columns that it needs. Package procfs took a fiftieth of a busy node to read them all.
func parseIdle(stat string, allowed cores.Set) map[int]float64 {
	const idleColumn, waitColumn, ticksPerSecond = 4, 5, 100
	idle := make(map[int]float64, len(allowed))
	for line := range strings.Lines(stat) {
		rest, isCore := strings.CutPrefix(line, "cpu")
		if !isCore {
			break
		}
		columns := strings.Split(rest, " ")
		if core, err := strconv.Atoi(columns[0]); err == nil && len(columns) > waitColumn && slices.Contains(allowed, core) {
			resting, _ := strconv.ParseUint(columns[idleColumn], 10, 64)
			waiting, _ := strconv.ParseUint(columns[waitColumn], 10, 64)
			idle[core] = float64(resting+waiting) / ticksPerSecond
		}
	}
	if len(idle) < len(allowed) {
		return nil
	}
	return idle
}
