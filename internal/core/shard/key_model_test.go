package shard

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// In these stories hours pass, with the link up or down, and clients use their idempotency keys again. The model adds:
//
//   - A key is not used again within an hour of the write that has it.
//   - For an hour, a retry leaves its write in force, though it was discarded, and whatever older use of its key a region has.
//   - Or else it is refused, but only by a survivor that has not met the other region since, and that has been down since the key was used
//     or has a use of it that is an hour old.

// pass has both regions count some time. If they are linked, each receives and acknowledges the other's log meanwhile.
// A region that is down counts none, and afterwards cannot tell how much it has missed.
func (s *ledgerStory) pass(total time.Duration, linked bool, down *lone) {
	const step = 4 * time.Minute
	linked = linked && !s.away && down == nil
	s.tell("%v pass; linked: %v; the peer is down: %v", total, linked, down != nil)
	for ; total > 0; total, s.clock = total-step, s.clock+step {
		for _, pair := range [][2]*lone{{s.owner, s.peer}, {s.peer, s.owner}} {
			from, to := pair[0], pair[1]
			if from == down {
				continue
			}
			tick := &shardpb.Tick{Term: from.ShardState().Term, ElapsedMs: uint64(step.Milliseconds()), RetentionMs: 1 << 40}
			if linked {
				from.deliver(to, from.ShardState().Outbox.End)
				tick.Delivered = to.ShardState().Inbox.End
			}
			from.clock.told = from.clock.told.Add(-step)
			from.do(from.Tick(tick))
		}
	}
	if down != nil {
		down.clock, s.wasDown[down] = clockKeeper{}, s.now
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
	if s.refusal.GetCode() == pb.Code_CODE_UNAVAILABLE {
		s.tell("which is refused")
		s.require(s.mayRefuse && s.away && s.mayDoubt(in.key), "the retry of write %d was refused for no reason", in.number)
		s.require(s.refusal.OutcomeUnknown, "the refusal says that write %d was not made", in.number)
		return
	}
	s.require(s.isInForce(in), "the retry of write %d wrote nothing", in.number)
}

// mayDoubt reports whether the owner has a use of a key that it cannot know to be under an hour old.
func (s *ledgerStory) mayDoubt(key string) bool {
	return slices.ContainsFunc(s.inForce, func(m made) bool {
		return m.key == key && (s.clock-m.sentAt >= time.Hour || m.first < s.wasDown[s.owner])
	})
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
	seeds := []uint64{1179, 10417, 20239, 20398, 20960, 30421, 100314, 200135, 200142, 200988} // Each has shown a bug.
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
					s.pass(time.Duration([]int{4, 20, 64, 80, 80}[s.random.IntN(5)])*time.Minute, s.random.IntN(3) == 0, nil)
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
			s.pass(160*time.Minute, true, nil) // An item's conflict may be its key, which expires in one region before the other.
			s.compare()
			for _, item := range s.openItems() {
				s.replay(item, false)
			}
			s.compare()
		})
	}
}

// In these stories a region may also be down while time passes, and the two may take over in turn without meeting.
func TestRandomStoriesOfSurvivorsThatWereDownAndOfRivalsAgreeWithTheModelOfTheLedger(t *testing.T) {
	seeds := []uint64{53, 127} // Each has shown a bug.
	for seed := range *ledgerStories {
		seeds = append(seeds, *firstStory+seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newLedgerStory(t, seed)
			s.mayRefuse = true
			var peerHas []made
			for range 50 {
				switch n := s.random.IntN(25); {
				case n < 2:
					s.write()
				case n < 7:
					s.useAgain()
				case n < 12:
					s.retryInTime()
				case n < 16:
					down := []*lone{nil, s.peer}[s.random.IntN(2)]
					s.pass(time.Duration([]int{4, 20, 64, 80}[s.random.IntN(4)])*time.Minute, s.random.IntN(3) == 0, down)
				case s.away && n < 21:
					ownerHas := s.inForce
					s.takeBack(peerHas)
					peerHas = ownerHas
				case s.away && n < 22:
					s.reseed()
				case s.away:
					s.rejoin()
				case n < 21:
					s.deliver(n < 19)
				default:
					peerHas = slices.Clone(s.inForce)
					s.takeOver()
				}
			}
			if s.away {
				s.rejoin()
			}
			s.pass(160*time.Minute, true, nil)
			s.compare()
		})
	}
}

// West lets a key that it doubted expire, which no expiry announces. East must learn of that from the takeover itself.
func TestARegionDoubtsTheKeysThatItsSurvivorDoubted(t *testing.T) {
	s := newLedgerStory(t, 0)
	east, west := s.owner, s.peer
	east.write("job")
	s.pass(8*time.Minute, true, nil)
	east.write("")
	s.deliver(true) // This batch shares the key.
	s.pass(4*time.Minute, false, west)
	west.takeOverIn(3) // It leaves a term out, for a rival.
	takeover := west.ShardState().Outbox.End
	s.pass(52*time.Minute, false, nil)
	west.do(west.Tick(&shardpb.Tick{Term: west.ShardState().Term, ElapsedMs: 240_000, RetentionMs: 1 << 40}))
	s.require(west.write("job") == 3, "West has not let the key expire")

	east.do(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: &shardpb.Reconcile{PeerShard: west.ShardState().CloneVT(), Echo: east.ShardState().Incarnation}}})
	east.do(UndoStep(0))
	west.deliver(east, takeover)
	east.takeOverIn(4)
	s.require(east.write("job") != 1, "East answered the retry of the second use from the first")
}

func TestARivalClosesTheRetryOfAWriteThatItMadeHoursBefore(t *testing.T) {
	s := newLedgerStory(t, 0)
	east, west := s.owner, s.peer
	east.write("held") // The generations around the first key that falls due in a cut are held, and no later ones.
	s.pass(100*time.Minute, false, nil)
	east.write("once")
	west.takeOverIn(2)
	west.write("once")
	s.pass(100*time.Minute, false, nil)
	east.takeOverIn(3)
	west.rejoin(east)
	state := east.ledger()[0].State
	s.require(state == ledger.Superseded, "the write is in force, and its item is %s", state.Name())
}

// East's writes fill five generations. It is taken over, and wins hours later, either as it first takes over or as a survivor.
func TestARivalClosesTheRetriesOfItsLastHourOfWrites(t *testing.T) {
	for _, wasSurvivor := range []bool{false, true} {
		s := newLedgerStory(t, 0)
		east, west, term := s.owner, s.peer, uint64(2)
		if wasSurvivor {
			east.takeOverIn(term)
			term++
		}
		east.write("held")
		s.pass(152*time.Minute, false, nil)
		var keys []string
		for i := range 15 {
			s.pass(4*time.Minute, false, nil)
			keys = append(keys, fmt.Sprint("key-", i))
			east.write(keys[i])
		}
		west.takeOverIn(term)
		for _, key := range keys {
			west.write(key)
		}
		s.pass(240*time.Minute, false, nil)
		east.takeOverIn(term + 1)
		s.pass(100*time.Minute, false, nil)
		west.rejoin(east)
		s.require(len(east.ledger()) == len(keys) && len(s.openItems()) == 0, "%d of %d items are open", len(s.openItems()), len(east.ledger()))
	}
}

func TestAKeyThatIsKeptForTheLedgerInACutStillExpires(t *testing.T) {
	for _, survivor := range []bool{false, true} {
		s := newLedgerStory(t, 0)
		if survivor {
			s.owner.takeOver()
		}
		s.owner.write("held")
		s.pass(100*time.Minute, false, nil)
		for range 3 {
			first := s.owner.write("job")
			s.pass(60*time.Minute, false, nil)
			s.require(s.owner.write("job") == first, "a repeat within the hour was made again")
			s.pass(24*time.Minute, false, nil)
			s.require(s.owner.write("job") > first, "the key has not expired")
			s.pass(84*time.Minute, false, nil)
		}
	}
}

// The generations are held by a tick, and a write may come between the takeover and that.
func TestARivalThatWritesAsSoonAsItTakesOverClosesTheRetriesOfItsLastHour(t *testing.T) {
	s := newLedgerStory(t, 0)
	east, west := s.owner, s.peer
	east.write("held")
	s.pass(152*time.Minute, false, nil)
	var keys []string
	for i := range 15 {
		s.pass(4*time.Minute, false, nil)
		keys = append(keys, fmt.Sprint("key-", i))
		east.write(keys[i])
	}
	west.takeOverIn(2)
	for _, key := range keys {
		west.write(key)
	}
	s.pass(240*time.Minute, false, nil)
	east.takeOverIn(3)
	east.write("at once")
	s.pass(4*time.Minute, false, nil)
	west.rejoin(east)
	s.require(len(east.ledger()) == len(keys) && len(s.openItems()) == 0, "%d of %d items are open", len(s.openItems()), len(east.ledger()))
}
