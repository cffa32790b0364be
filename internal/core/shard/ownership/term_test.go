package ownership

import (
	"testing"

	"pgregory.net/rapid"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestNoEpochHasTwoWriters(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		after := rapid.Uint64Max(1<<62).Draw(t, "after")
		east, west := NextEpoch(after, pb.East), NextEpoch(after, pb.West)
		if east%2 != 1 || west%2 != 0 || min(east, west) != after+1 || max(east, west) != after+2 {
			t.Fatalf("after %d come %d for east and %d for west", after, east, west)
		}
	})
}

func TestTermsOrderAllTakeovers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number, survivor := rapid.Uint64Range(2, 1<<30).Draw(t, "number"), regions.Draw(t, "survivor")
		term, outranking := TermOf(number, survivor), TermOf(number+1, pb.West)
		if survivor == pb.West {
			outranking = TermOf(number, pb.East) // East wins a tie
		}
		before := FirstTerm
		for _, next := range append(rapid.SliceOf(regions).Draw(t, "rounds"), survivor) {
			if term <= before || term >= outranking || term.Number() != number || term.Survivor() != survivor {
				t.Fatalf("%s's term %v comes after %v and must yield to %v", survivor.Name(), term, before, outranking)
			}
			before, term, survivor = term, term.NextRound(next), next
		}
	})
}

func TestATermToleratesOnlyDepositionsThatDoNotOutrankIt(t *testing.T) {
	terms := []Term{FirstTerm, TermOf(2, pb.East), TermOf(2, pb.West), TermOf(3, pb.West)}
	for _, term := range terms {
		terms = append(terms, term.NextRound(pb.East), term.NextRound(pb.West))
	}
	for _, term := range terms {
		for _, region := range []pb.Region{pb.East, pb.West} {
			for deposedIn := uint64(2); deposedIn <= 4; deposedIn++ {
				if got, want := term.Tolerates(region) >= deposedIn, term >= TermOf(deposedIn, region.Other()); got != want {
					t.Errorf("%s, deposed in term %d, may acknowledge under %v: %v, want %v", region.Name(), deposedIn, term, got, want)
				}
			}
		}
	}
}
