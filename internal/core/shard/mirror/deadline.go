package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/machine"
)

// Cells have unequal backlogs, and a drain rests while its leader is busy (admission/backlog.go). But until the last cell is done,
// a takeover strands more, or no failback can begin. So each backlog has a deadline, and a node tells its admission the even
// pace that would meet them all.
const (
	drainWithin = 280 * time.Second
	// rejoinWithin is for stranded writes. It is shorter, since the deposed region cannot take over until they are filed.
	rejoinWithin = 45 * time.Second
	// leastTimeLeft is what a backlog has from just before its deadline on.
	leastTimeLeft = 3 * time.Second
)

// entryCost is what an entry of a backlog has lately cost. Both sums forget a little with each batch.
type entryCost struct{ cost, entries float64 }

func (e *entryCost) add(cost admission.Cost, entries int) {
	const kept = 0.99
	e.cost = kept*e.cost + float64(cost)
	e.entries = kept*e.entries + float64(entries)
}

func (e *entryCost) mean() float64 { return max(1, e.cost/max(1, e.entries)) }

// tellBacklog runs at every heartbeat.
func (mr *Mirror) tellBacklog(streams []*stream, now machine.Instant) {
	var backlog admission.Backlog
	for _, s := range streams {
		if s.lagProbes.drainBegan == 0 {
			continue
		}
		within := drainWithin
		if s.shard.ShardState().ForkOpen() {
			within, backlog.Stranded = rejoinWithin, true
		}
		backlog.NeededPace += mr.entryCost.mean() * evenPace(s.missing(), within-s.lagProbes.draining(now))
	}
	mr.admission.SetBacklog(backlog)
}

// evenPace is in entries a second.
func evenPace(entries uint64, timeLeft time.Duration) float64 {
	return float64(entries) / max(timeLeft, leastTimeLeft).Seconds()
}
