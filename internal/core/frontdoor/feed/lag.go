package feed

import (
	"slices"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A page's lag rests on no entry's date, since that is of another machine's calendar. Each time that a replica is read,
// it knows an instant by which nothing was acknowledged beyond its logs' ends. It keeps some of these sightings. A place
// that has passed a sighting's ends has all that was acknowledged by its instant. A cursor carries no such time, since
// no two nodes share a clock. So each page asks every shard, even those that it has no room for.

// sightingsKept of a shard are enough to overstate no lag by more than about a third, up to a day's.
const sightingsKept = 64

type sighting struct {
	by   machine.Instant
	ends *pb.LogOffsets
}

// Sightings are those of one node's replicas, by shard and oldest first. The zero value is ready.
type Sightings struct {
	of    map[uint32][]sighting
	terms map[uint32]cache.Terms
}

// Follow takes the terms under which a replica was read. A sighting holds only under its own: a survivor counts
// nothing that its rival acknowledges, and may yet lose to it.
func (s *Sightings) Follow(shard uint32, terms cache.Terms) {
	if s.terms == nil {
		s.terms = map[uint32]cache.Terms{}
	}
	if s.terms[shard] != terms {
		s.terms[shard] = terms
		delete(s.of, shard)
	}
}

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

// noteLag keeps what a shard's answer says of the consumer's place. Its lag is as of no earlier than the question.
func (p *feedPage) noteLag(place int, askedAt machine.Instant, response *pb.Response) {
	if part := response.GetShardChanges(); part != nil && part.LagMs != nil && !response.Unconfirmed {
		p.through[place] = askedAt.Add(-time.Duration(*part.LagMs) * time.Millisecond)
	} else {
		delete(p.through, place)
	}
}

// dateTheRest asks the shards whose turn has not come for their lag alone. It calls done once they have answered, or
// the page may be held no longer.
func (p *feedPage) dateTheRest(done func()) {
	var undated []int
	for _, turn := range p.queue {
		if _, dated := p.through[turn.place]; !dated {
			undated = append(undated, turn.place)
		}
	}
	left, patience := len(undated), feedPatience-p.m.Now().Sub(p.roundBegan)
	mayBeKnown := len(p.through)+left == len(p.cursor.places) && !slices.ContainsFunc(p.cursor.places, resets)
	if left == 0 || !mayBeKnown || patience <= 0 || p.spareBytes < 0 {
		done()
		return
	}
	done = sync.OnceFunc(done)
	p.m.After(patience, done)
	for _, place := range undated {
		q, askedAt := p.question(place, feedRoom{items: 1}), p.m.Now() // No item fits in no bytes.
		p.AskHere(p.actor, p.requestOf(q), func(response *pb.Response) {
			p.noteLag(place, askedAt, response)
			if left--; left == 0 {
				done()
			}
		})
	}
}

// lagSeconds is that of the shard which the consumer is furthest behind in.
func (p *feedPage) lagSeconds() float64 {
	if len(p.through) < len(p.cursor.places) {
		return pb.UnknownLag.Seconds()
	}
	now := p.m.Now()
	earliest := now
	for _, through := range p.through {
		earliest = min(earliest, through)
	}
	return float64(now.Sub(earliest).Milliseconds()+1) / 1000
}
