package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/machine"
)

// Cells have unequal backlogs. At one pace for all, the cell with the busiest tenant would take twice as long as the others,
// and until it is done a takeover strands more, or no failback can begin. So each backlog has a deadline, and a node tells
// its admission the even pace that would meet them all. A short backlog needs less than is assured anyway.
const (
	drainWithin = 130 * time.Second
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

// tellNeededPace runs at every heartbeat.
func (mr *Mirror) tellNeededPace(streams []*stream, now machine.Instant) {
	var entries float64
	for _, s := range streams {
		entries += s.entriesDuePerSecond(now)
	}
	mr.admission.SetNeededPace(entries * mr.entryCost.mean())
}

func (s *stream) entriesDuePerSecond(now machine.Instant) float64 {
	if s.lagProbes.drainBegan == 0 {
		return 0
	}
	within := drainWithin
	if s.shard.ShardState().ForkOpen() {
		within = rejoinWithin
	}
	left := max(within-s.lagProbes.draining(now), leastTimeLeft)
	return float64(s.missing()) / left.Seconds()
}
