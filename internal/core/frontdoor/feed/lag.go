package feed

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A page's lag rests on no entry's date, since that is of another machine's calendar. Each time that a replica is read,
// it knows an instant by which nothing was acknowledged beyond its logs' ends. It keeps some of these sightings. A place
// that has passed a sighting's ends has all that was acknowledged by its instant. The cursor carries the result for
// the shards that the next page does not ask.

// sightingsKept of a shard are enough to overstate no lag by more than about a third, up to a day's.
const sightingsKept = 64

type sighting struct {
	by   machine.Instant
	ends *pb.LogOffsets
}

// Sightings are those of one node's replicas, by shard and oldest first. The zero value is ready.
type Sightings struct{ of map[uint32][]sighting }

// Date gives a replica's answer its lag. Before it was read, the replica had all that either region had acknowledged
// by an instant, which is zero if it cannot tell.
func (s *Sightings) Date(shard uint32, part *pb.ShardChanges, by, now machine.Instant) {
	ends := part.GetEnds()
	if ends == nil {
		return
	}
	part.Ends = nil
	if by != 0 {
		s.add(shard, sighting{by, ends}, now)
	}
	if p := part.Place; p.AwaitsWalk() || p.Walk != nil {
		return
	}
	for _, seen := range slices.Backward(s.of[shard]) {
		if part.Place.At.Covers(seen.ends) {
			age := now.Sub(seen.by)
			part.LagMs = new(uint64((age + age/99).Milliseconds() + 1)) // The clock may be 1% slow.
			return
		}
	}
}

// add makes room by dropping the sighting whose loss would overstate a lag by the least share.
func (s *Sightings) add(shard uint32, next sighting, now machine.Instant) {
	kept := s.of[shard]
	if len(kept) > 0 && next.by <= kept[len(kept)-1].by {
		return
	}
	kept = append(kept, next)
	if len(kept) > sightingsKept {
		cost := func(i int) float64 {
			return float64(kept[i+1].by.Sub(kept[i-1].by)) / float64(now.Sub(kept[i+1].by)+time.Second/10)
		}
		cheapest := 1
		for i := 2; i < len(kept)-1; i++ {
			if cost(i) < cost(cheapest) {
				cheapest = i
			}
		}
		kept = slices.Delete(kept, cheapest, cheapest+1)
	}
	if s.of == nil {
		s.of = map[uint32][]sighting{}
	}
	s.of[shard] = kept
}

// skewToleranceMs is how far a cursor's date may lie ahead of the calendar of the node that reads it.
const skewToleranceMs = 500

// doubtTimes forgets a cursor's times if they are plainly of a calendar that is ahead of this one, which would
// understate the lag. Each shard gives its time again when it is next asked.
func (c *feedCursor) doubtTimes(nowMs int64) {
	if c.dated > nowMs+skewToleranceMs {
		clear(c.through)
	}
}

// lagSeconds returns that of a consumer who has had each shard's writes through these times.
func lagSeconds(through []int64, nowMs int64) float64 {
	earliest := slices.Min(through)
	if earliest == 0 {
		return pb.UnknownLag.Seconds()
	}
	return float64(max(nowMs-earliest, 0)) / 1000
}
