package shard

import (
	"fmt"
	"slices"
	"testing"
)

// reseed has the peer come back by a snapshot, and not by undoing its stranded writes.
func (s *ledgerStory) reseed() {
	s.tell("%s is re-seeded", s.peer.Region.Name())
	s.wasDown[s.peer] = s.wasDown[s.owner] // It takes the survivor's dates with its keys.
	s.peer.beginSalvage(s.owner)
	s.peer.salvageTo(s.owner)
	s.peer.stage(s.owner.pieces())
	s.rejoin()
}

// takeBack has the peer take over as a rival, without having heard that it was deposed. What it had in force then stands.
func (s *ledgerStory) takeBack(inForce []made) {
	s.tell("%s takes over as a rival", s.peer.Region.Name())
	s.owner, s.peer, s.inForce, s.term = s.peer, s.owner, inForce, s.term+1
	s.owner.takeOverIn(uint64(s.term) + 1)
}

func TestRandomStoriesOfRivalsAndReseedsAgreeWithTheModelOfTheLedger(t *testing.T) {
	for seed := range *ledgerStories {
		seed += *firstStory
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newLedgerStory(t, seed)
			var peerHas []made
			for range 40 {
				switch n := s.random.IntN(20); {
				case n < 5:
					s.write()
				case n < 7:
					s.retry()
				case n < 10:
					s.replaySome()
				case n < 11:
					s.discard()
				case n < 13:
					s.replayAny(n == 12)
				case s.away && n < 15:
					ownerHas := s.inForce
					s.takeBack(peerHas)
					peerHas = ownerHas
				case s.away && n < 17:
					s.reseed()
				case s.away:
					s.rejoin()
				case n < 15:
					s.deliver(false)
				default:
					peerHas = slices.Clone(s.inForce)
					s.takeOver()
				}
			}
			s.compare()
			for _, item := range s.openItems() {
				s.replay(item, false)
			}
			s.compare()
		})
	}
}
