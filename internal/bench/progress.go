package bench

import (
	"fmt"
	"time"

	"tidewell.dev/homeport/internal/bench/results"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// progressGap is how often a run says how it is going.
const progressGap = 5 * time.Second

func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Progress, format+"\n", args...)
}

func (r *run) describeRegions() string {
	describe := func(region pb.Region) string {
		s := r.statuses[region].Load()
		switch {
		case s == nil:
			return region.Name() + " silent"
		case s.State != "serving":
			return region.Name() + " " + s.State
		case s.Link.GetLagUnknown():
			return region.Name() + " lag unknown"
		}
		return fmt.Sprintf("%s lag %.2f s backlog %d", region.Name(), s.Link.GetLagSeconds(), s.Link.GetBacklogEvents())
	}
	return describe(pb.East) + ", " + describe(pb.West)
}

// tell sums up some seconds in one line.
func (r *run) tell(seconds []results.Second, length time.Duration) {
	var writes, reads, refusals uint64
	write, read := results.NewHistogram(), results.NewHistogram()
	for _, s := range seconds {
		writes, reads = writes+s.Writes, reads+s.Reads
		write.Add(s.Latency[results.Write])
		read.Add(s.Latency[results.Read])
		refusals += s.Refused()
	}
	last := seconds[len(seconds)-1]
	r.say("%s %5.0f s  %6.0f writes/s p99 %6.1f ms  %7.0f reads/s p99 %6.1f ms  %d refused  %s",
		r.Workload.Phases[last.Phase].Name, last.At+1, float64(writes)/length.Seconds(), write.Milliseconds(99),
		float64(reads)/length.Seconds(), read.Milliseconds(99), refusals, r.describeRegions())
}
