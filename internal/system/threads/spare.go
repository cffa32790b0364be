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
	// A host's other guests come and go in bursts, so Withheld is an average over this long.
	withheldPeriod = 2 * time.Second
)

// taken is the bits of a float64: how many of the process's processors it has lately used itself, or could not have had.
var taken atomic.Uint64

// Spare returns how many more cores the process could have used in about the last fifth of a second: the lesser of what
// its limit or quota leaves, and the idle time of the cores that it may run on. So other processes count, and the kernel, and a
// virtual machine's host. It is all of [Limit] unless [Govern] runs.
func Spare() float64 { return max(0, float64(Limit())-math.Float64frombits(taken.Load())) }

// withheld is the bits of a float64.
var withheld atomic.Uint64

// Withheld returns the share of their time for which the process's cores have lately been ready to run, and a virtual
// machine's host has not run them. It is zero unless [Govern] runs.
func Withheld() float64 { return math.Float64frombits(withheld.Load()) }

// coreTime is how many seconds a core has spent so far.
type coreTime struct{ idle, stolen float64 }

// gauge keeps Spare and Withheld up to date.
type gauge struct {
	readAt time.Time
	used   time.Duration
	cores  map[int]coreTime
	// quota returns the cgroup's, in cores. Limit will not do, since Go rounds a quota up, and to at least two.
	quota func() float64
	// allowed is what quota returned at allowedAt.
	allowed   float64
	allowedAt time.Time
}

// observe takes the processor time that the process has used so far.
func (g *gauge) observe(now time.Time, used time.Duration) {
	took := now.Sub(g.readAt)
	own := float64(used-g.used) / float64(took)
	if took < sparePeriod || own < quietCores && took < quietPeriod {
		return
	}
	was := *g
	g.readAt, g.used, g.cores = now, used, coreTimes()
	if now.Sub(g.allowedAt) >= limitPeriod {
		g.allowed, g.allowedAt = g.quota(), now
	}
	if was.readAt.IsZero() {
		return
	}
	idle, stolen := coresSince(was.cores, g.cores, took)
	limit := float64(Limit())
	spare := min(limit-own, g.allowed-own, idle)
	weight := min(1, float64(took)/float64(2*sparePeriod))
	taken.Store(math.Float64bits(limit - (weight*spare + (1-weight)*Spare())))
	weight = min(0.5, float64(took)/float64(withheldPeriod))
	withheld.Store(math.Float64bits(weight*stolen + (1-weight)*Withheld()))
}

// coresSince returns how many cores were idle between two readings, and what share of the cores' time was stolen.
// Where the kernel does not tell, no end of them were idle.
func coresSince(before, after map[int]coreTime, took time.Duration) (idle, stolen float64) {
	if len(before) == 0 || len(before) != len(after) {
		return math.Inf(1), 0
	}
	for core, spent := range after {
		if earlier, known := before[core]; known {
			idle += max(0, spent.idle-earlier.idle) / took.Seconds()
			stolen += max(0, spent.stolen-earlier.stolen) / took.Seconds()
		}
	}
	return idle, min(1, stolen/float64(len(after)))
}

// coreTimes returns the time of each core that the process may run on, or nil.
func coreTimes() map[int]coreTime {
	stat, _ := os.ReadFile("/proc/stat") // It then lists no core.
	allowed, _ := cores.Of(os.Getpid())
	return parseCoreTimes(string(stat), allowed)
}

// parseCoreTimes reads only the columns that it needs. Package procfs took a fiftieth of a busy node to read them all.
func parseCoreTimes(stat string, allowed cores.Set) map[int]coreTime {
	const idleColumn, waitColumn, stealColumn, ticksPerSecond = 4, 5, 8, 100
	times := make(map[int]coreTime, len(allowed))
	for line := range strings.Lines(stat) {
		rest, isCore := strings.CutPrefix(line, "cpu")
		if !isCore {
			break
		}
		columns := strings.Split(rest, " ")
		if core, err := strconv.Atoi(columns[0]); err == nil && len(columns) > stealColumn && slices.Contains(allowed, core) {
			resting, _ := strconv.ParseUint(columns[idleColumn], 10, 64)
			waiting, _ := strconv.ParseUint(columns[waitColumn], 10, 64)
			stolen, _ := strconv.ParseUint(columns[stealColumn], 10, 64)
			times[core] = coreTime{idle: float64(resting+waiting) / ticksPerSecond, stolen: float64(stolen) / ticksPerSecond}
		}
	}
	if len(times) < len(allowed) {
		return nil
	}
	return times
}
