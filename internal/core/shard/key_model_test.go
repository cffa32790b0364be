package shard

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// In these stories hours pass, with the link up or down, and clients use their idempotency keys again. The model adds:
//
//   - A key is not used again within an hour of the write that has it.
//   - For an hour, a retry leaves its write in force, though it was discarded, and whatever older use of its key a region has.

// pass has both regions count some time. If they are linked, each receives and acknowledges the other's log meanwhile.
func (s *ledgerStory) pass(total time.Duration, linked bool) {
	const step = 4 * time.Minute
	linked = linked && !s.away
	s.tell("%v pass; linked: %v", total, linked)
	for ; total > 0; total, s.clock = total-step, s.clock+step {
		for _, pair := range [][2]*lone{{s.owner, s.peer}, {s.peer, s.owner}} {
			from, to := pair[0], pair[1]
			tick := &shardpb.Tick{Term: from.ShardState().Term, ElapsedMs: uint64(step.Milliseconds()), RetentionMs: 1 << 40}
			if linked {
				from.deliver(to, from.ShardState().Outbox.End)
				tick.Delivered = to.ShardState().Inbox.End
			}
			from.do(from.Tick(tick, 1))
		}
	}
}

// useAgain sends a new write under the key of one that is in force, with the same documents or with others. If the key
// has not expired, that is only a repeat, or is refused.
func (s *ledgerStory) useAgain() {
	if len(s.inForce) == 0 {
		return
	}
	older := s.inForce[s.random.IntN(len(s.inForce))].intent
	if older.key == "" || older.nextUse != nil {
		return
	}
	in := &intent{number: len(s.intents) + 1, key: older.key, documents: older.documents, first: s.now + 1, firstTerm: s.term, sentAt: s.clock}
	if s.random.IntN(3) == 0 {
		in.documents = map[string]string{"a": fmt.Sprint(in.number)}
	}
	s.tell("write %d: %q under %q, as write %d was", in.number, in.documents, in.key, older.number)
	if !s.send(in) {
		s.tell("which writes nothing")
		return
	}
	s.require(s.clock-older.sentAt >= time.Hour, "the key of write %d has expired within an hour", older.number)
	s.intents, older.nextUse = append(s.intents, in), in
}

// retryInTime repeats one of the writes of the last hour.
func (s *ledgerStory) retryInTime() {
	recent := slices.DeleteFunc(slices.Clone(s.intents), func(in *intent) bool { return in.key == "" || s.clock-in.sentAt >= time.Hour })
	if len(recent) == 0 {
		return
	}
	in := recent[s.random.IntN(len(recent))]
	s.tell("retry %d", in.number)
	if s.send(in) {
		if s.inForce[len(s.inForce)-1].retriedAt = s.now; in.discarded { // It is then a new write.
			in.discarded, in.firstTerm = false, s.term
		}
	}
	s.require(s.isInForce(in), "the retry of write %d wrote nothing", in.number)
}

// repeatedByLaterUse reports whether a later write has the same key and documents. If that is sent after this
// was stranded, nothing tells it from a retry of this, and it closes the item.
func (s *ledgerStory) repeatedByLaterUse(in *intent) bool {
	for later := in.nextUse; later != nil; later = later.nextUse {
		if maps.Equal(later.documents, in.documents) && (later.last > later.first || later.firstTerm > in.firstTerm) {
			return true
		}
	}
	return false
}

func TestRandomStoriesOfKeysThatExpireAgreeWithTheModelOfTheLedger(t *testing.T) {
	seeds := []uint64{10417, 20239, 20398, 20960, 30421, 100314, 200135, 200142, 200988} // Each has shown a bug.
	for seed := range *ledgerStories {
		seeds = append(seeds, *firstStory+seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newLedgerStory(t, seed)
			for range 50 {
				switch n := s.random.IntN(25); {
				case n < 2:
					s.write()
				case n < 7:
					s.useAgain()
				case n < 11:
					s.retryInTime()
				case n < 14:
					s.pass(time.Duration([]int{4, 20, 64, 80, 80}[s.random.IntN(5)])*time.Minute, s.random.IntN(3) == 0)
				case n < 16:
					s.replaySome()
				case n < 17:
					s.discard()
				case n < 18:
					s.replayAny(s.random.IntN(2) == 0)
				case s.away && n < 20:
					s.reseed()
				case s.away:
					s.rejoin()
				case n < 22:
					s.deliver(false)
				default:
					s.takeOver()
				}
			}
			if s.away {
				s.rejoin()
			}
			s.pass(160*time.Minute, true) // An item's conflict may be its key, which expires in one region before the other.
			s.compare()
			for _, item := range s.openItems() {
				s.replay(item, false)
			}
			s.compare()
		})
	}
}
